package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestSplitSettlesDuringScheduledMove(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		_, block := s.stopSplitBefore(routing.SplitNone)
		_, err := s.startMove("e", s.partitionID, "a", "d", time.Hour)
		require.NoError(s.t, err)
		time.Sleep(observationTime) // The attempts to settle the previous version end.
		block.releaseMessages()
		s.waitForCondition("the split has settled", func() bool { return s.getConfig().GetSplitStep() == routing.SplitNone })
		require.True(s.t, s.getConfig().IsMoving())
		s.requireRead(written)
	})
}
