package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/node"
	"github.com/reelhouse/reelstore/internal/wire"
)

// lookupRevokedKeyAfterRecovery restores the survivor h from a backup that lacks a revocation and the records of all nodes that
// hold it. h starts with seeds, and those nodes need 4 s to write their entries back.
func lookupRevokedKeyAfterRecovery(t *testing.T, seeds ...string) (key *directory.AccessKey) {
	runScenario(t, func(s *scenario) {
		holders := []string{"a", "b", "c", "d", "e"}
		s.waitForRegistration()
		revokedKey := s.createCopiedKey("h")
		s.crashMachines(holders...)
		for _, name := range holders {
			require.NoError(s.t, s.runCommand("h", func(ctx context.Context, running *node.Node) error {
				return running.Directory.Nodes.Update(ctx, name, func(*directory.NodeRecord) (*directory.NodeRecord, error) { return nil, nil })
			}))
		}
		time.Sleep(time.Second)
		restore := s.takeFileBackups("h")
		s.startMachines(holders...)
		s.waitForRegistration()
		s.updateAccessKey("f", revokedKey, nil)
		s.loseDirectoryWrites(func() {
			s.seeds = seeds
			restore("h")
		})
		scans := s.network.rejectMessages(matchRequests(wire.MethodScan), matchSender(holders...))
		s.forceSystemRecovery()
		time.AfterFunc(4*time.Second, scans.releaseMessages)
		s.waitForCheck(func() (err error) {
			key, err = s.getMachine("h").getNode().Directory.LookupAccessKey(s.t.Context(), revokedKey)
			return err
		})
	})
	return key
}

func TestCollectionIncludesUnregisteredSeeds(t *testing.T) {
	require.Nil(t, lookupRevokedKeyAfterRecovery(t, "a", "h"))
}

func TestCollectionIncludesUnregisteredNodesThatAreNoSeeds(t *testing.T) {
	key := lookupRevokedKeyAfterRecovery(t, "h")
	knownbug.AllowFailure(t, "A revoked key can work just after a forced recovery of the system bucket", func(t require.TestingT) { require.Nil(t, key) })
}
