package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/wire"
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
