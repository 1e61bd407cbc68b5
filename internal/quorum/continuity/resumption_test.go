package continuity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// sessionPair is a node and its partner. The partner's clock is the real time.
type sessionPair struct {
	node, partner           State
	nodeClock, partnerClock time.Duration
}

func openSessionPair(t *testing.T) *sessionPair {
	p := &sessionPair{node: new(State).clone(), partner: new(State).clone(), partnerClock: 100 * time.Hour}
	p.partner.PartnerSessions[7] = PartnerSession{ReceivedAt: time.Unix(0, int64(p.partnerClock))}
	p.node.openSession(routing.Destination{NodeID: "partner"}, 7, true)
	require.True(t, p.exchangeHeartbeat(0, 0))
	return p
}

func (p *sessionPair) runFor(duration time.Duration) {
	for ; duration > 0; duration -= clockReadInterval {
		step := min(duration, clockReadInterval)
		p.nodeClock, p.partnerClock = p.nodeClock+step, p.partnerClock+step
		p.node.Clock.advanceTo(p.nodeClock)
	}
}

// exchangeHeartbeat reports whether the heartbeat is a proof.
func (p *sessionPair) exchangeHeartbeat(requestDelay, replyDelay time.Duration) bool {
	sentAt := p.node.Clock.advanceTo(p.nodeClock)
	request := Heartbeat{SessionID: 7, Number: p.node.Sessions["partner"].AcknowledgedNumber + 1, Clock: p.node.predictClock("partner", 7, sentAt)}
	p.runFor(requestDelay)
	reply, _ := p.partner.receiveRequest(request, time.Unix(0, int64(p.partnerClock)), p.partnerClock)
	p.runFor(replyDelay)
	return p.node.receiveClock("partner", 7, &reply, sentAt, p.node.Clock.RunningTime) == nil && p.node.receiveReply("partner", request, &reply) == verdictContinuous
}

func TestExpiredSessionResumesOnlyIfNodeHasRunThroughout(t *testing.T) {
	const snapshotAge = maxClockStep + maxClockError + time.Millisecond
	for name, test := range map[string]struct {
		nodeStep, partnerStep, outage time.Duration
		isResumed                     bool
	}{
		"no rollback":                        {0, 0, resumptionTimeout / 2, true},
		"a stall of maxClockStep":            {maxClockStep, maxClockStep, 2 * SessionTimeout, true},
		"a rollback, and the clock jumps":    {snapshotAge, snapshotAge, 2 * SessionTimeout, false},
		"a rollback, and the clock resumes":  {0, snapshotAge, 2 * SessionTimeout, false},
		"the partner's clock has stood":      {0, -snapshotAge, 2 * SessionTimeout, false},
		"an outage beyond resumptionTimeout": {0, 0, resumptionTimeout + time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := openSessionPair(t)
			p.nodeClock, p.partnerClock = p.nodeClock+test.nodeStep, p.partnerClock+test.partnerStep
			p.node.Clock.advanceTo(p.nodeClock)
			p.runFor(test.outage)
			require.Equal(t, test.isResumed, p.exchangeHeartbeat(0, 0))
			require.Equal(t, test.isResumed, p.node.hasTrustedSession())
		})
	}
}

func TestDelayedHeartbeatsDoNotEndSession(t *testing.T) {
	p := openSessionPair(t)
	require.True(t, p.exchangeHeartbeat(10*time.Second, 10*time.Second))
	p.runFor(2 * SessionTimeout)
	require.False(t, p.exchangeHeartbeat(10*time.Second, 0))
	require.True(t, p.exchangeHeartbeat(0, 0))
}

// The node would otherwise wait for resumptionTimeout, without a proof and without a restart.
func TestRefusalOverSlowLinkEndsSessionOfPausedNode(t *testing.T) {
	for name, partnerStep := range map[string]time.Duration{"the node was paused": SessionTimeout, "the partner's clock stopped": -SessionTimeout / 2} {
		t.Run(name, func(t *testing.T) {
			p := openSessionPair(t)
			p.partnerClock += partnerStep
			p.runFor(2 * SessionTimeout)
			require.False(t, p.exchangeHeartbeat(maxSampleRoundTrip, maxSampleRoundTrip))
			require.False(t, p.node.hasTrustedSession())
		})
	}
}

// The partner's number is one ahead of the snapshot's, which is no evidence of a rollback.
func TestResumptionDoesNotRenewSessionForEarlierSnapshot(t *testing.T) {
	p := openSessionPair(t)
	for range 3 {
		snapshot := p.node.clone()
		p.runFor(2 * SessionTimeout)
		require.True(t, p.exchangeHeartbeat(0, 0))
		restored := &sessionPair{snapshot, p.partner.clone(), p.nodeClock, p.partnerClock}
		require.False(t, restored.exchangeHeartbeat(0, 0))
	}
	require.True(t, p.exchangeHeartbeat(0, 0))
	require.False(t, p.partner.PartnerSessions[7].IsExpired(time.Unix(0, int64(p.partnerClock))))
}
