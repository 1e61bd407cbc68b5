package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// a holds a write damaged when its recovery begins. Its fingerprint equals those of its peers all the same.
func TestRecoveryDoesNotEndWithRepairableDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b", "c")
		fetches := s.network.rejectMessages(matchRequests(wire.MethodBackfill, wire.MethodFetch), matchBucket(s.partitionID))
		s.corruptBody("a", written.body)
		require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
		s.getMachine("a").cutPower()
		s.startMachines("a")
		time.Sleep(20 * time.Second)
		require.False(s.t, s.getReplica("a").IsVoter())
		fetches.releaseMessages()
		s.waitForVoter("a")
		s.requireHolder("a", written)
	})
}

// The repair of a chunk fails, and the recovery then replaces the chunk before the repair is repeated.
func TestHealthIsOKOnceRecoveryHasReplacedDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		put := s.newPut(testKey)
		put.isChunked = true
		s.writeOn(put, "a", "b", "c")
		s.healCluster()
		fetches := s.network.rejectMessages(matchRequests(wire.MethodBackfillChunk, wire.MethodFetchChunk), matchSender("a"))
		s.corruptBody("a", put.content.splitBody()[0])
		require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
		s.getMachine("a").cutPower()
		s.startMachines("a")
		time.Sleep(time.Second)
		fetches.releaseMessages()
		s.waitForVoter("a")
		s.waitForCondition("the health is ok", func() bool {
			shown, err := s.newAdminVia("e").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
			return err == nil && shown.Health == adminapi.HealthOK
		})
	})
}
