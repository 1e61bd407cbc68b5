package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// checkBuildIsAccepted returns an error if the seeds and system sources that answer all require a later build. The data
// directory does not show that if it is empty, or older than the finalization of the upgrade.
func (s *server) checkBuildIsAccepted(ctx context.Context) (refusal error) {
	addresses := slices.Clone(s.config.Seeds)
	if config := s.node.Directory.GetSystemConfig(); config != nil {
		for _, source := range config.Sources {
			addresses = append(addresses, source.Address)
		}
	}
	for _, address := range slices.DeleteFunc(addresses, func(address string) bool { return address == s.config.Address }) {
		err := adminapi.Send(ctx, s.unprovenPool, address, seedPingTimeout, adminapi.Envelope{Operation: adminapi.OperationPing}, nil, nil)
		if mismatch, isMismatch := errors.AsType[*rpc.VersionError](err); isMismatch && mismatch.IsLocalOutdated() {
			refusal = fmt.Errorf("the node at %s requires cluster version %s, and this build supports version %s. "+
				"A node cannot roll back after `reelstore cluster upgrade finalize`: start the newer build", address, mismatch.Remote, mismatch.Local)
		} else if err == nil {
			return nil
		}
	}
	return refusal
}
