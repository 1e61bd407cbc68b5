package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/wire"
)

// d misses its drain, and cannot reach the system bucket when a placer with an old view starts a move to it.
func TestCutOffDrainedNodeCompletesNoMove(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.blockDirectoryFeed("d", "e")
		s.cutOffFromDirectory("d")
		s.requireDrained("d")
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender(systemNames...)) // The placer cannot abort it.
		s.beginMove("a", "d")
		s.waitForCondition("the move has ended", func() bool { return !s.getConfig().IsMoving() })
		knownbug.AllowFailure(s.t, "A drained node can still receive a copy", func(t require.TestingT) { require.Equal(t, "abc", formatSources(s.getConfig())) })
	})
}

// A release that did not fence creations has left a bucket on nodes whose records say that they are removed.
func TestBucketOnRemovedNodesIsNotHealthy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("a", "b")
		for _, name := range []string{"a", "b"} {
			require.NoError(s.t, s.getMachine("f").getNode().Directory.Nodes.Update(s.t.Context(), name, func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
				record.IsRemoved = true
				return record, nil
			}))
		}
		time.Sleep(2 * observationTime)
		s.requireReadRefused()
		bucket, err := s.newAdminVia("d").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
		require.NoError(s.t, err)
		status, err := s.newAdminVia("d").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(s.t, err)
		knownbug.ExpectFailure(s.t, "A bucket on removed nodes shows as healthy", func(t require.TestingT) {
			require.Equal(t, []adminapi.Health{adminapi.HealthWaiting, adminapi.HealthWaiting}, []adminapi.Health{bucket.Health, status.Health})
		})
	})
}
