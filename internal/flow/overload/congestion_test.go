package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionNeedsLateClientsAndLatePeers(t *testing.T) {
	for name, test := range map[string]struct {
		lateClientCount, latePeerCount int
		isExpected                     bool
	}{
		"all":                          {transitSampleCount, transitSampleCount, true},
		"half of the clients are new":  {transitSampleCount / 2, transitSampleCount, true},
		"all clients have slow links":  {transitSampleCount, 0, false},
		"all peers are slow":           {0, transitSampleCount, false},
		"slow peers, a stalled client": {2, transitSampleCount, false},
	} {
		t.Run(name, func(t *testing.T) {
			node := newModelNode(1000, 1, 0)
			for index := range transitSampleCount {
				node.RecordTransit(node.now, map[bool]time.Duration{true: time.Second}[index < test.lateClientCount], false)
				node.RecordTransit(node.now, map[bool]time.Duration{true: time.Second}[index < test.latePeerCount], true)
			}
			require.Equal(t, test.isExpected, node.GetCongestion() > 1)
			node.ObserveQueue(node.now.Add(transitSampleLifetime + 1))
			require.Zero(t, node.GetCongestion(), "the samples have expired")
		})
	}
}

// congestedNode has an empty queue. Each request is from a new connection.
type congestedNode struct{ *modelNode }

type congestionResult struct{ servedCount, suspendedCount, refusedCount, maxReturnCount int }

// offerRequests sends one request per interval, while the node's network has delay.
func (n congestedNode) offerRequests(duration, interval, delay time.Duration) (result congestionResult) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed, n.now = elapsed+interval, n.now.Add(interval) {
		n.RecordTransit(n.now, delay, true)
		n.RecordTransit(n.now, delay, false)
		if n.ObserveQueue(n.now) {
			result.maxReturnCount = max(result.maxReturnCount, len(n.ReturnCredits(n.now)))
		}
		flow := n.random.Uint64N(flowCount)
		outcome := n.DecideRequest(&Request{Flow: flow, ReceivedAt: n.now, InputWait: delay, NetworkWait: delay})
		if outcome.Scope != ScopeNone {
			n.SuspendCredit(new(Credit), flow, n.now)
			result.suspendedCount++
		}
		if outcome.IsRefused {
			result.refusedCount++
		} else {
			n.RecordEnd()
			result.servedCount++
		}
	}
	return result
}

func newCongestedNode() congestedNode {
	node := congestedNode{newModelNode(1000, 1, 0)}
	node.offerRequests(2*time.Second, time.Millisecond, 0)
	return node
}

func TestCongestionCostsCreditsBeforeItRefusesRequests(t *testing.T) {
	require.Zero(t, newCongestedNode().offerRequests(time.Second, time.Millisecond, TargetNetworkDelay).suspendedCount)

	node := newCongestedNode()
	result := node.offerRequests(time.Second, time.Millisecond, TargetNetworkDelay*3/2)
	require.Zero(t, result.refusedCount)
	require.InDelta(t, 450, result.suspendedCount, 50)
	require.True(t, node.DecideRequest(&Request{ReceivedAt: node.now, IsRetry: true}).IsRefused)
	var credit Credit
	node.SuspendCredit(&credit, 1, node.now)
	require.GreaterOrEqual(t, credit.GetReturnTime().Sub(node.now), minCongestionSuspension)

	node = newCongestedNode()
	node.offerRequests(4*WindowDuration, time.Millisecond, maxNetworkDelay)
	require.Equal(t, 50, node.offerRequests(WindowDuration, time.Millisecond, maxNetworkDelay).refusedCount)
}

func TestLateInputAfterAPauseIsNoCongestion(t *testing.T) {
	node := newCongestedNode()
	for range 20 {
		node.now = node.now.Add(100 * time.Millisecond)
		require.Zero(t, node.offerRequests(WindowDuration, time.Millisecond/2, 90*time.Millisecond).suspendedCount)
		require.Zero(t, node.offerRequests(4*WindowDuration, time.Millisecond, 0).suspendedCount)
	}
}

func TestCongestionThatSuspensionsDoNotEndLeavesHalfOfTheRate(t *testing.T) {
	node := newCongestedNode()
	result := node.offerRequests(10*time.Second, time.Millisecond, maxNetworkDelay)
	require.InDelta(t, 5000, result.servedCount, 500)
}

func TestCreditsReturnAfterCongestionNoFasterThanTheNodeServes(t *testing.T) {
	node := newCongestedNode()
	require.Zero(t, node.offerRequests(2*time.Second, time.Millisecond, time.Second).maxReturnCount)
	require.Less(t, node.offerRequests(recoveryDuration, 10*time.Millisecond, 0).maxReturnCount, 10)
	require.InDelta(t, 60, node.offerRequests(2*time.Second, 10*time.Millisecond, 0).maxReturnCount, 15)
	require.False(t, node.HasSuspensions())
}
