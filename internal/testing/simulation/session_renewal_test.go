package simulation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// matchOpenings matches the requests that open a heartbeat session.
func matchOpenings() filter {
	return matchAll(matchRequests(wire.MethodHeartbeat), func(m *message) bool {
		var heartbeat continuity.Heartbeat
		_, err := heartbeat.UnmarshalMsg(m.request.Header)
		return err == nil && heartbeat.SessionID == 0
	})
}

func (s *scenario) getSession(name, partner string) continuity.Session {
	return s.getMachine(name).getSessions().Sessions[routing.NodeID(partner)]
}

func (s *scenario) waitForSessions() {
	s.waitForRegistration()
	s.waitForCheck(s.checkSessionsOpen)
	time.Sleep(observationTime)
}

// R18: a has rebooted, and d's dial to it still waits when d's other partners stop. d has no peer to ping.
func TestOfferedSessionOutlastsStopOfOtherPartners(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		running := s.getMachine("d").getNode()
		dials := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d"), matchReceiver("a"))
		s.crashMachines("a")
		s.startMachines("a")
		s.waitForCondition("a has a session with d", func() bool { return s.getSession("a", "d").IsTrusted })
		others := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d"), matchReceiver("b", "c", "e", "f", "g", "h"))
		dials.releaseMessages()
		require.NoError(t, s.proveContinuity("d", stepTimeout))
		others.releaseMessages()
		require.Same(t, running, s.getMachine("d").getNode(), "d has restarted")
	})
}

// R18: only the offer of c, which has restarted since the snapshot, reaches a.
func TestRolledBackNodeAdoptsNoOfferedSession(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockBackgroundEvidence()
		acknowledged := s.undoAcknowledgedWrite(observationTime)
		s.crashMachines("c")
		s.startMachines("c")
		s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"), matchReceiver("d", "e", "f", "g", "h"))
		s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d", "e", "f", "g", "h"), matchReceiver("a"))
		s.resumeMachines("a")
		require.ErrorIs(t, s.proveContinuity("a", 2*stepTimeout), context.DeadlineExceeded)
		require.False(t, s.getSession("a", "c").IsTrusted)
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// R18: the session of e with d expires, so e opens another, and d replaces its intact session by the offered one.
func TestOfferInvalidatesReplacedSessionAndIsAdoptedOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		expiry := s.network.rejectMessages(matchRequests(wire.MethodHeartbeat), matchSender("e"), matchReceiver("d"))
		time.Sleep(continuity.SessionTimeout + time.Second)
		var opening atomic.Pointer[message]
		openings := s.network.holdMessages(matchOpenings(), matchSender("e"), matchReceiver("d"), func(m *message) bool {
			opening.Store(m)
			return true
		})
		expiry.releaseMessages()
		s.waitForCapture(openings)
		replaced := s.getSession("d", "e")
		openings.releaseMessages()
		time.Sleep(observationTime)
		adopted := s.getSession("d", "e")
		require.NotEqual(t, replaced.ID, adopted.ID)
		remembered := s.getMachine("e").getSessions().PartnerSessions[replaced.ID]
		require.Greater(t, remembered.HighestNumber, replaced.AcknowledgedNumber+1, "a snapshot could continue the replaced session")

		duplicate := opening.Load()
		s.getMachine("e").process.Load().endpoint.Send(duplicate.address, *duplicate.request, func(rpc.Response, error) {})
		time.Sleep(observationTime)
		require.Equal(t, adopted.ID, s.getSession("d", "e").ID)
		require.Greater(t, s.getSession("d", "e").AcknowledgedNumber, adopted.AcknowledgedNumber)

		// The next process of d cannot recognize the duplicate, and must not report a rollback.
		s.crashMachines("d")
		s.startMachines("d")
		s.waitForSessions()
		running := s.getMachine("d").getNode()
		s.getMachine("e").process.Load().endpoint.Send(duplicate.address, *duplicate.request, func(rpc.Response, error) {})
		time.Sleep(observationTime)
		require.Same(t, running, s.getMachine("d").getNode(), "d has restarted")
	})
}

// R18: connections wait for a proof throughout an outage that is shorter than the sessions of d.
func TestNodeWaitsForSilentPartners(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		outage := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d"))
		require.ErrorIs(t, s.proveContinuity("d", continuity.SessionTimeout-stepTimeout), context.DeadlineExceeded)
		outage.releaseMessages()
		require.NoError(t, s.proveContinuity("d", stepTimeout))
	})
}

// R18: an overload delays every reply to d beyond the timeout of a heartbeat.
func TestLateRepliesKeepSessions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		overload := s.network.dropMessages(matchHeartbeats(), matchReceiver("d"), func(m *message) bool {
			if m.response != nil {
				time.AfterFunc(10*time.Second, func() { m.finish(*m.response, nil) })
			}
			return m.response != nil
		})
		require.ErrorIs(t, s.proveContinuity("d", 2*continuity.SessionTimeout), context.DeadlineExceeded)
		overload.releaseMessages()
		require.NoError(t, s.proveContinuity("d", stepTimeout))
	})
}

// R18: all sessions of a expire, but its connections to b and c stay open, although their pings time out at first.
func TestOpenPeerConnectionOutlastsSessions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		s.putOn("a", "b", "c")
		openings := s.network.dropMessages(matchOpenings(), matchCrossing("a"))
		pings := s.network.dropMessages(matchRequests(wire.MethodPing), matchSender("a"))
		heartbeats := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"))
		require.ErrorIs(t, s.proveContinuity("a", continuity.SessionTimeout+stepTimeout), context.DeadlineExceeded)
		heartbeats.releaseMessages()
		s.waitForCondition("a has no session", func() bool { return len(s.getMachine("a").getSessions().Sessions) == 0 })
		pings.releaseMessages()
		require.NoError(t, s.proveContinuity("a", stepTimeout))
		openings.releaseMessages()
	})
}

// R18: a and b are cut off from the other nodes, and their connection carries no ping.
func TestSourcesOfBucketAreHeartbeatPartners(t *testing.T) {
	runUncheckedScenario(t, 24, func(s *scenario) {
		s.waitForSessions()
		for _, name := range []string{"a", "b", "c"} {
			for _, partner := range []string{"a", "b", "c"} {
				require.Equal(t, name != partner, s.getSession(name, partner).IsTrusted, "session of %s with %s", name, partner)
			}
		}
		s.isolateMachines("a", "b")
		s.network.dropMessages(matchRequests(wire.MethodPing))
		time.Sleep(continuity.SessionTimeout + stepTimeout)
		for _, name := range []string{"a", "b"} {
			require.NoError(t, s.proveContinuity(name, stepTimeout))
		}
	})
}

// R18: d's only answering partner has missed heartbeats, so the proof waits until the others count as silent.
func TestProofIsPromptWhenOnePartnerReturnsAsOthersFallSilent(t *testing.T) {
	var err error
	runScenario(t, func(s *scenario) {
		s.waitForSessions()
		isolation := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d"), matchReceiver("e"))
		time.Sleep(observationTime)
		silence := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("d"), matchReceiver("a", "b", "c", "f", "g", "h"))
		isolation.releaseMessages()
		err = s.proveContinuity("d", 3*time.Second)
		require.NoError(t, s.proveContinuity("d", stepTimeout))
		silence.releaseMessages()
	})
	knownbug.ExpectFailure(t, "Requests can fail for 5 s if one node returns as another falls silent", func(t require.TestingT) { require.NoError(t, err) })
}
