package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/node"
)

func TestNodesThatBothMissedRevocationRefuseKey(t *testing.T) {
	var accepted *directory.AccessKey
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
		time.Sleep(time.Second) // The key reaches c and d.
		s.isolateMachines("c", "d")
		require.ErrorContains(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey), "[c d]")
		time.Sleep(observationTime)
		_ = s.runCommand("d", func(ctx context.Context, running *node.Node) (err error) { // An error refuses the key too.
			accepted, err = running.Directory.LookupAccessKey(ctx, accessKey)
			return err
		})
	})
	knownbug.AllowFailure(t, "A cut-off group of nodes accepts a revoked key", func(t require.TestingT) {
		require.True(t, accepted == nil, "node d accepts the revoked key")
	})
}
