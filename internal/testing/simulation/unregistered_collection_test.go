package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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
	require.Nil(t, lookupRevokedKeyAfterRecovery(t, "h"))
}

// e is empty, unregistered and without seeds, and the sources of the rebuilt system bucket list it as a seed.
func TestCollectionDoesNotJoinSeedOutsideCluster(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.getMachine("e").wipeDisk()
		require.NoError(s.t, s.runCommand("h", func(ctx context.Context, running *node.Node) error {
			return running.Directory.Nodes.Update(ctx, "e", func(*directory.NodeRecord) (*directory.NodeRecord, error) { return nil, nil })
		}))
		time.Sleep(nameChangeDelay)
		seeds := []string{"e", "h"}
		s.seeds = seeds
		s.loseDirectoryWrites(func() {})
		s.seeds = nil
		s.startMachines("e")
		s.seeds = seeds
		requests := s.network.holdMessages(matchRequests(wire.MethodRestoreDirectory), matchReceiver("e"))
		s.forceSystemRecovery()
		s.waitForCapture(requests)
		requests.releaseMessages()
		s.waitForCheck(func() error { return s.getMachine("h").getNode().Directory.Refresh(s.t.Context()) })
		require.Nil(s.t, s.getMachine("e").getNode().Directory.GetSystemConfig())
		s.crashMachines("e") // It joins with the current seeds.
	})
}
