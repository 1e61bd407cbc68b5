package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	stepDuration = time.Millisecond
	hotFlow      = 0
	flowCount    = 200
)

// modelNode is a fair queue, a Policy and one processor, with callers that obey suspensions. It advances in steps.
type modelNode struct {
	*Policy
	now           time.Time
	capacity      float64 // Requests per second.
	refusalCost   float64 // In requests.
	roundTrip     time.Duration
	isPaused      func(time.Time) bool
	random        *rand.Rand
	connections   []modelConnection
	unread        []modelRequest
	flows         map[uint64][]modelRequest
	rotation      []uint64
	length        int
	availableWork float64
}

type modelConnection struct {
	credit    Credit
	scope     Scope
	learnedAt time.Time // When the caller learns of the suspension.
}

type modelRequest struct {
	connection *modelConnection
	flow       uint64
	sentAt     time.Time
	enqueuedAt time.Time
}

// modelResult counts the requests for hotFlow at index 0, and the others at index 1.
type modelResult struct {
	offeredCounts, servedCounts [2]int
	latencies                   []time.Duration
}

func (r *modelResult) getMedianLatency() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)/2]
}

func newModelNode(capacity float64, connectionCount int, roundTrip time.Duration) *modelNode {
	n := &modelNode{now: time.Unix(0, 0), capacity: capacity, refusalCost: 0.03, roundTrip: roundTrip, isPaused: func(time.Time) bool { return false },
		random: rand.New(rand.NewPCG(1, 2)), connections: make([]modelConnection, connectionCount), flows: map[uint64][]modelRequest{}}
	n.Policy = NewPolicy(n)
	return n
}

func (n *modelNode) GetLength() int                { return n.length }
func (n *modelNode) GetFlowCount() int             { return len(n.rotation) }
func (n *modelNode) GetFlowLength(flow uint64) int { return len(n.flows[flow]) }

// runLoad offers commonLoad times the capacity to all flows, and hotLoad times to hotFlow.
func (n *modelNode) runLoad(duration time.Duration, commonLoad, hotLoad float64) *modelResult {
	result, rate := new(modelResult), n.capacity*(commonLoad+hotLoad)
	nextArrival := n.random.ExpFloat64() / rate
	for elapsed := time.Duration(0); elapsed < duration; elapsed, n.now = elapsed+stepDuration, n.now.Add(stepDuration) {
		for ; nextArrival < (elapsed + stepDuration).Seconds(); nextArrival += n.random.ExpFloat64() / rate {
			request := modelRequest{connection: &n.connections[n.random.IntN(len(n.connections))], sentAt: n.now}
			if n.random.Float64()*(commonLoad+hotLoad) >= hotLoad {
				request.flow = 1 + n.random.Uint64N(flowCount)
			}
			if result.offeredCounts[min(request.flow, 1)]++; !n.isSuspended(&request) || n.now.Before(request.connection.learnedAt) {
				n.unread = append(n.unread, request)
			}
		}
		if n.isPaused(n.now) {
			continue
		}
		n.availableWork = min(n.availableWork, 1) + n.capacity*stepDuration.Seconds()
		n.readRequests()
		n.serveRequests(result)
		if elapsed%WindowDuration == 0 {
			n.ReturnCredits(n.now)
		}
	}
	return result
}

func (n *modelNode) isSuspended(request *modelRequest) bool {
	return n.now.Before(request.connection.credit.GetReturnTime()) && (request.connection.scope == ScopeAllFlows || request.flow == hotFlow)
}

func (n *modelNode) readRequests() {
	for _, request := range n.unread {
		inputWait := n.now.Sub(request.sentAt)
		n.RecordInput(request.flow, inputWait)
		n.ObserveQueue(n.now)
		outcome := Decision{IsRefused: true}
		if !n.isSuspended(&request) {
			outcome = n.DecideRequest(&Request{Flow: request.flow, ReceivedAt: n.now, InputWait: inputWait})
		}
		if outcome.Scope != ScopeNone {
			n.SuspendCredit(&request.connection.credit, request.flow, n.now)
			request.connection.scope, request.connection.learnedAt = outcome.Scope, n.now.Add(n.roundTrip)
		}
		if outcome.IsRefused {
			n.availableWork -= n.refusalCost
			continue
		}
		if len(n.flows[request.flow]) == 0 {
			n.rotation = append(n.rotation, request.flow)
		}
		request.enqueuedAt = n.now
		n.flows[request.flow], n.length = append(n.flows[request.flow], request), n.length+1
	}
	n.unread = n.unread[:0]
}

func (n *modelNode) serveRequests(result *modelResult) {
	for n.ObserveQueue(n.now); n.availableWork >= 1 && n.length > 0; n.ObserveQueue(n.now) {
		flow := n.rotation[0]
		request := n.flows[flow][0]
		if n.rotation, n.flows[flow], n.length = n.rotation[1:], n.flows[flow][1:], n.length-1; len(n.flows[flow]) > 0 {
			n.rotation = append(n.rotation, flow)
		}
		if n.IsTooLate(flow, n.now.Sub(request.enqueuedAt), false) {
			n.availableWork -= n.refusalCost
			continue
		}
		n.availableWork--
		n.RecordStart(n.now.Sub(request.enqueuedAt), false)
		n.RecordEnd()
		result.servedCounts[min(flow, 1)]++
		result.latencies = append(result.latencies, n.now.Sub(request.sentAt)+n.roundTrip)
	}
}

// forEachNode runs test on slow and fast nodes, with few and many connections, on short and long paths.
func forEachNode(t *testing.T, test func(*testing.T, *modelNode)) {
	for _, capacity := range []float64{400, 10_000} {
		for _, connectionCount := range []int{100, 10_000} {
			for _, roundTrip := range []time.Duration{0, 20 * time.Millisecond} {
				t.Run(fmt.Sprintf("capacity %v, %d connections, round trip %v", capacity, connectionCount, roundTrip), func(t *testing.T) {
					node := newModelNode(capacity, connectionCount, roundTrip)
					node.runLoad(time.Second, 0.5, 0)
					test(t, node)
				})
			}
		}
	}
}

func requireRecovery(t *testing.T, node *modelNode) {
	node.runLoad(time.Second, 0.5, 0)
	require.False(t, node.HasSuspensions())
	after := node.runLoad(time.Second, 0.5, 0)
	require.InDelta(t, after.offeredCounts[1], after.servedCounts[1], 5) // The last ones are queued.
	require.False(t, node.IsOverloaded())
}

func TestTenfoldOverloadKeepsGoodputAndLatencyAndEndsWithinASecond(t *testing.T) {
	forEachNode(t, func(t *testing.T, node *modelNode) {
		const secondCount = 20
		totalCount := 0
		for second := range secondCount {
			result := node.runLoad(time.Second, 10, 0)
			totalCount += len(result.latencies)
			require.Greater(t, float64(len(result.latencies)), 0.7*node.capacity, "second %d", second)
			if second > 0 {
				require.Less(t, result.getMedianLatency(), 100*time.Millisecond, "second %d", second)
			}
		}
		require.Greater(t, float64(totalCount), 0.9*secondCount*node.capacity)
		requireRecovery(t, node)
	})
}

func TestOverloadedFlowCostsTheOthersNothing(t *testing.T) {
	forEachNode(t, func(t *testing.T, node *modelNode) {
		result := node.runLoad(10*time.Second, 0.5, 9.5)
		require.Greater(t, result.servedCounts[1], result.offeredCounts[1]*99/100)
		require.Greater(t, float64(result.servedCounts[0]), 0.3*10*node.capacity)
		requireRecovery(t, node)
	})
}

func TestPausesOfAHalfBusyNodeAreNoOverload(t *testing.T) {
	forEachNode(t, func(t *testing.T, node *modelNode) {
		node.isPaused = func(now time.Time) bool { return now.UnixMilli()%300 < 110 }
		for range 100 {
			node.runLoad(100*time.Millisecond, 0.4, 0.1)
			require.False(t, node.IsOverloaded())
		}
	})
}

func TestSuspensionIsInProportionToTheLastTurn(t *testing.T) {
	node := newModelNode(1000, 1000, 0)
	node.runLoad(5*time.Second, 10, 0)
	busy, quiet := Credit{returnsAt: node.now.Add(-100 * time.Millisecond)}, Credit{returnsAt: node.now.Add(-time.Second)}
	node.SuspendCredit(&busy, 1, node.now)
	node.SuspendCredit(&quiet, 1, node.now)
	require.InEpsilon(t, 10*busy.GetReturnTime().Sub(node.now), quiet.GetReturnTime().Sub(node.now), 0.1)
}

func TestSlowNodeRefusesOnlyTheLateInputThatWaitedInTheNetwork(t *testing.T) {
	const arrivalInterval = 5 * time.Millisecond // A window has fewer than minLateInputCount.
	for networkWait, isRefusalExpected := range map[time.Duration]bool{0: false, time.Second: true} {
		node := newModelNode(200, 1, 0)
		var outcome Decision
		for flow := range uint64(time.Second / arrivalInterval) {
			node.now = node.now.Add(arrivalInterval)
			node.RecordInput(flow, time.Second)
			node.ObserveQueue(node.now)
			outcome = node.DecideRequest(&Request{Flow: flow, ReceivedAt: node.now, InputWait: time.Second, NetworkWait: networkWait})
		}
		require.Equal(t, Decision{IsRefused: isRefusalExpected, Scope: ScopeAllFlows}, outcome)
	}
}
