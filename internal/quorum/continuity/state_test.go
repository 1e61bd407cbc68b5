package continuity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestHeartbeatVerdicts(t *testing.T) {
	now := time.Unix(0, 0)
	node, partner := new(State).clone(), new(State).clone()
	partner.PartnerSessions[7] = PartnerSession{ReceivedAt: now}
	node.openSession(routing.Destination{NodeID: "partner"}, 7, true)
	exchange := func(node, partner *State, isReplyLost bool) (own, partners verdict) {
		request := Heartbeat{SessionID: 7, Number: node.Sessions["partner"].AcknowledgedNumber + 1}
		reply, partners := partner.receiveRequest(request, now)
		if isReplyLost {
			return node.receiveReply("partner", request, nil), partners
		}
		return node.receiveReply("partner", request, &reply), partners
	}
	nodeSnapshot, partnerSnapshot := node.clone(), partner.clone()
	for range 3 {
		exchange(&node, &partner, true)
		own, _ := exchange(&node, &partner, false)
		require.Equal(t, verdictContinuous, own, "a lost reply is no rollback")
	}
	for range 5 {
		exchange(&nodeSnapshot, &partner, true)
	}
	own, _ := exchange(&nodeSnapshot, &partner, false)
	require.Equal(t, verdictRolledBack, own, "unanswered heartbeats must not erase the evidence")
	_, partners := exchange(new(node.clone()), &partnerSnapshot, false)
	require.Equal(t, verdictRolledBack, partners)

	now = now.Add(SessionTimeout + 1)
	own, _ = exchange(&node, &partner, false)
	require.Equal(t, verdictNone, own)
	require.False(t, node.hasTrustedSession())

	node.openSession(routing.Destination{NodeID: "partner"}, 7, false)
	partner.PartnerSessions[7] = PartnerSession{ReceivedAt: now}
	own, _ = exchange(&node, &partner, false)
	require.Equal(t, verdictNone, own, "a session that was opened without a proof proves nothing")
}

// The node's number does not advance while the replies are lost, so a snapshot of any age continues this session.
func TestRepeatedHeartbeatDoesNotExtendSession(t *testing.T) {
	openedAt, partner := time.Unix(0, 0), new(State).clone()
	partner.PartnerSessions[7] = PartnerSession{ReceivedAt: openedAt}
	for elapsed := time.Duration(0); elapsed <= SessionTimeout; elapsed += heartbeatInterval {
		reply, _ := partner.receiveRequest(Heartbeat{SessionID: 7, Number: 1}, openedAt.Add(elapsed))
		require.EqualValues(t, 7, reply.SessionID)
	}
	reply, _ := partner.receiveRequest(Heartbeat{SessionID: 7, Number: 1}, openedAt.Add(SessionTimeout+heartbeatInterval))
	require.Zero(t, reply.SessionID)
}
