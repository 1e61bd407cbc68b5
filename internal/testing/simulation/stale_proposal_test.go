package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R11: a proposal from before confirm-disk must not name both copied sources as lost, which no confirmation could undo.
func TestConfirmDiskDuringProposalEndsTheWait(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		written := s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		s.takeFileBackups("a", "b")("a", "b")
		s.startMachines("a", "b")
		time.Sleep(observationTime)
		phases := s.network.holdMessages(matchRequests(wire.MethodConfigPaxos), matchBucket(s.partitionID))
		for deadline := time.Now().Add(observationTime); !phases.hasCaptured() && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, s.confirmDisk("a"))
		phases.releaseMessages()
		s.healCluster()
		s.requireRead(written)
	})
}
