package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R18: the heartbeats of d are lost, as if its partners had restarted on new addresses. Their openings still reach d.
func TestOpeningsOfSilentPartnersEndWaitForProof(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		partners := []string{"a", "b", "c", "e", "f", "g", "h"}
		silence := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d"))
		s.crashMachines(partners...)
		s.startMachines(partners...)
		require.ErrorIs(t, s.proveContinuity("d", continuity.SessionTimeout/2), continuity.ErrBroken)
		silence.releaseMessages()
	})
}
