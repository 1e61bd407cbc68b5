package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// preventResumption hides the predicted clock of each heartbeat from its receiver, as if that ran the previous release.
func (s *scenario) preventResumption() {
	s.network.dropMessages(matchRequests(wire.MethodHeartbeat), func(m *message) bool {
		var heartbeat continuity.Heartbeat
		if _, err := heartbeat.UnmarshalMsg(m.request.Header); err == nil && heartbeat.Clock != 0 {
			heartbeat.Clock = 0
			m.request.Header = wire.Encode(&heartbeat)
		}
		return false
	})
}

// R18: c is down, and an overload lets no message between the others pass for longer than their sessions last. Its backlog
// then delays the heartbeats by more than a prediction of the clock tolerates.
func TestSessionsResumeAfterOverloadWithoutAnyHeartbeat(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		acknowledged := s.putOn("a", "b", "c")
		s.crashMachines("c")
		overload := s.network.dropMessages(matchSender(s.names...))
		time.Sleep(continuity.SessionTimeout + stepTimeout)
		for _, name := range s.names {
			if running := s.getMachine(name).process.Load(); running != nil {
				running.endpoint.connections.Clear()
			}
		}
		require.ErrorIs(t, s.proveContinuity("a", observationTime), context.DeadlineExceeded)
		backlog := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), func(m *message) bool {
			if sender := s.getMachine(m.from).process.Load(); sender != nil {
				time.AfterFunc(time.Second, func() { sender.endpoint.deliverRequest(m, false) })
			}
			return true
		})
		overload.releaseMessages()
		require.ErrorIs(t, s.proveContinuity("a", continuity.SessionTimeout), context.DeadlineExceeded)
		backlog.releaseMessages()
		for _, name := range []string{"a", "b"} {
			require.NoError(t, s.proveContinuity(name, stepTimeout))
		}
		s.requireRead(acknowledged, "a", "b")
		require.NotContains(t, s.trace.String(), continuity.ErrBroken.Error())
	})
}

// R18: a has run throughout the expiry of its sessions, except for the shortest rollback that the fault model covers.
func TestRolledBackNodeResumesNoExpiredSession(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		s.blockBackgroundEvidence()
		outage := s.network.rejectMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"), matchReceiver("c", "d", "e", "f", "g", "h"))
		s.network.rejectMessages(matchRequests(wire.MethodHeartbeat), matchSender("c", "d", "e", "f", "g", "h"), matchReceiver("a")) // Their numbers would be evidence.
		time.Sleep(continuity.SessionTimeout)
		acknowledged := s.undoAcknowledgedWrite(minCoveredAge)
		s.resumeMachines("a")
		restored := s.getMachine("a").process.Load().endpoint
		outage.releaseMessages()
		require.ErrorIs(t, s.proveContinuity("a", stepTimeout), continuity.ErrBroken)
		s.waitForNewIncarnation("a")
		s.requireReadRefused("a", "c")
		require.False(t, restored.hasPeerConnection.Load())
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// R18: connections reach d, but its partners never answer again.
func TestNodeWithResumableSessionsRestartsForWaitingConnections(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		outage := s.network.dropMessages(matchSender("d"))
		require.ErrorIs(t, s.proveContinuity("d", continuity.SessionTimeout+stepTimeout), continuity.ErrBroken)
		outage.releaseMessages()
	})
}
