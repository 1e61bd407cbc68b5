package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// testConnection is the transport between one caller and a Controller.
type testConnection struct {
	controller     *Controller
	gateState      any
	throttledUntil atomic.Int64
}

func (c *testConnection) Resume() { c.throttledUntil.Store(0) }

func (c *testConnection) isThrottled() bool { return time.Now().UnixNano() < c.throttledUntil.Load() }

func (c *testConnection) filterRequest(preview rpc.Preview) rpc.Verdict {
	preview.ReceivedAt, preview.GateState, preview.Connection = time.Now(), c.gateState, c
	verdict := c.controller.FilterCall(&preview)
	if c.gateState = preview.GateState; verdict.Throttle > 0 && !verdict.IsRetryOnly {
		c.throttledUntil.Store(time.Now().Add(verdict.Throttle).UnixNano())
	}
	return verdict
}

func previewGet(bucket int, isRetry bool) rpc.Preview {
	return rpc.Preview{Method: wire.MethodGet, HeaderPrefix: encodeHeader(bucket), IsRetry: isRetry}
}

// runUnderOverload runs test while hotBucket draws ten times the capacity and many connections are throttled.
func runUnderOverload(t *testing.T, test func(*testing.T, *testConnection)) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		go offerLoad(3*time.Second, func(millisecond int) {
			if sendMany(t, controller, 20, wire.MethodGet, hotBucket, new(outcomes)); millisecond%4 == 0 {
				(&testConnection{controller: controller}).filterRequest(previewGet(hotBucket, false))
			}
		})
		time.Sleep(time.Second + time.Microsecond)
		defer time.Sleep(2 * time.Second)
		test(t, &testConnection{controller: controller})
	})
}

func TestOverloadRefusesRetriesWithoutThrottlingFirstAttempts(t *testing.T) {
	runUnderOverload(t, func(t *testing.T, connection *testConnection) {
		require.True(t, connection.filterRequest(previewGet(2, true)).IsRetryOnly)
		require.Positive(t, connection.filterRequest(previewGet(2, true)).Delay)
		require.Nil(t, connection.filterRequest(previewGet(2, false)).Refusal)
		require.Nil(t, connection.filterRequest(rpc.Preview{Method: wire.MethodPut, HeaderPrefix: encodeHeader(hotBucket)}).Refusal)
	})
}

func TestRefusalThrottlesOneBucketAndPausesOnlyCallersThatIgnoreIt(t *testing.T) {
	runUnderOverload(t, func(t *testing.T, connection *testConnection) {
		verdict := connection.filterRequest(previewGet(hotBucket, false))
		for ; verdict.Throttle < time.Second || verdict.IsAdmitted; verdict = connection.filterRequest(previewGet(hotBucket, false)) {
			sendMany(t, connection.controller, 1, wire.MethodGet, hotBucket, new(outcomes))
			connection = &testConnection{controller: connection.controller} // Each has another position in the rotation.
		}
		scope := encodeHeader(hotBucket)[:verdict.ScopeSize]
		require.NotEqual(t, scope, encodeHeader(hotBucket + 1)[:len(scope)])
		for range 10 { // These may have been in flight.
			verdict = connection.filterRequest(previewGet(hotBucket, false))
			require.True(t, verdict.Refusal != nil && !verdict.IsSilent && verdict.Pause == 0)
		}
		time.Sleep(2 * throttleGrace)
		for range violationLateCount {
			require.False(t, verdict.IsSilent)
			verdict = connection.filterRequest(previewGet(hotBucket, false))
		}
		require.True(t, verdict.IsSilent)
		require.True(t, verdict.Pause > 0 && verdict.Pause <= maxPause)
		other := previewGet(2, false)
		other.Backlog = maxPause
		require.Nil(t, connection.filterRequest(other).Refusal)
	})
}

func TestPeerIsRefusedAtOnceAndThrottledBriefly(t *testing.T) {
	runUnderOverload(t, func(t *testing.T, connection *testConnection) {
		preview := previewGet(hotBucket, true)
		preview.IsPeer = true
		for range 100 {
			verdict := connection.filterRequest(preview)
			require.True(t, verdict.Refusal != nil && !verdict.IsSilent && verdict.Delay == 0 && verdict.Throttle <= peerThrottle)
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// population is a set of connections whose callers obey throttles.
type population struct {
	t            *testing.T
	controller   *Controller
	connections  []testConnection
	servedCounts []int // By connection.
	random       *rand.Rand
}

func newPopulation(t *testing.T, connectionCount int) *population {
	controller, _ := newBottleneckController(t, serviceTime, false)
	return &population{t, controller, make([]testConnection, connectionCount), make([]int, connectionCount), rand.New(rand.NewPCG(1, 1))}
}

// offerRequests spreads rate requests a second over all connections. The refusals are those that reached the node.
func (p *population) offerRequests(duration time.Duration, rate int) *outcomes {
	results := new(outcomes)
	offerLoad(duration, func(millisecond int) {
		for range (millisecond+1)*rate/1000 - millisecond*rate/1000 {
			index, bucket := p.random.IntN(len(p.connections)), 1+p.random.IntN(500)
			connection := &p.connections[index]
			if connection.controller = p.controller; connection.isThrottled() {
				continue
			}
			call := newCall(p.t, wire.MethodGet, bucket, results)
			if verdict := connection.filterRequest(previewGet(bucket, false)); verdict.Refusal != nil && !verdict.IsAdmitted {
				call.Respond(rpc.Response{Header: verdict.Refusal})
				continue
			}
			p.servedCounts[index]++
			call.HasPassedGate = true
			p.controller.HandleCall(call)
		}
	})
	return results
}

func TestThrottlesConvergeOnTheCapacityAndAllEndAfterTheOverload(t *testing.T) {
	const capacity = int(time.Second / serviceTime)
	for _, connectionCount := range []int{4, 100, 5000} {
		for _, rate := range []int{capacity * 11 / 10, 2 * capacity, 10 * capacity} {
			t.Run(fmt.Sprintf("%d connections at %d", connectionCount, rate), func(t *testing.T) {
				bubble.Run(t, func(t *testing.T) {
					callers := newPopulation(t, connectionCount)
					callers.offerRequests(3*time.Second, rate)
					results := callers.offerRequests(5*time.Second, rate)
					servedCount, refusedCount := results.getCounts()
					require.Greater(t, servedCount, 5*capacity*95/100)
					require.Less(t, refusedCount, servedCount/5)
					require.Less(t, results.getMaxLatency(), 300*time.Millisecond)
					callers.offerRequests(1500*time.Millisecond, capacity/2)
					for index := range callers.connections {
						require.False(t, callers.connections[index].isThrottled())
					}
				})
			})
		}
	}
}

func TestConnectionsGetEqualTurns(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		callers := newPopulation(t, 50)
		callers.offerRequests(10*time.Second, 10_000)
		require.Less(t, slices.Max(callers.servedCounts), 2*slices.Min(callers.servedCounts))
	})
}

func TestDelaysGrowWithTheirCountUpToALimit(t *testing.T) {
	var schedule delaySchedule
	now := time.Now()
	first := schedule.reserveDelay(now, time.Millisecond, maxPause)
	require.Equal(t, 2*first, schedule.reserveDelay(now, time.Millisecond, maxPause))
	for range 80_000 {
		require.LessOrEqual(t, schedule.reserveDelay(now, time.Millisecond, maxPause), maxPause)
	}
}

func TestLateInputThrottlesConnectionsAlthoughTheQueueIsEmpty(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		throttleCount := 0
		sendLateRequest := func(millisecond int) {
			preview := previewGet(1+millisecond, false)
			preview.ReadyWait = time.Second
			if (&testConnection{controller: controller}).filterRequest(preview).Throttle > 0 {
				throttleCount++
			}
		}
		offerLoad(100*time.Millisecond, sendLateRequest)
		require.Zero(t, throttleCount)
		offerLoad(400*time.Millisecond, sendLateRequest)
		require.Greater(t, throttleCount, 100)
	})
}

func TestOnlyARequestSentLongAfterItsThrottleMayCloseTheConnection(t *testing.T) {
	controller, start := NewController(Options{}), time.Now()
	defer controller.Close()
	throttle := &connectionThrottle{beganAt: start, endsAt: start.Add(overload.MaxSuspension), coversAllFlows: true, violatedAt: start}
	enforceThrottle := func(age, backlog time.Duration) rpc.Verdict {
		return controller.enforceThrottle(throttle, &rpc.Preview{ReceivedAt: start.Add(age), Backlog: backlog}, true)
	}
	verdict := enforceThrottle(time.Second, 0)
	require.False(t, verdict.MayClose)
	require.Equal(t, maxThrottleTransit-time.Second, verdict.Pause)
	require.False(t, enforceThrottle(4*time.Second, 2*time.Second).MayClose)
	verdict = enforceThrottle(4*time.Second, 0)
	require.True(t, verdict.MayClose)
	require.Equal(t, overload.MaxSuspension-4*time.Second, verdict.Pause)
}

func TestHangingBucketWithFewArrivalsThrottlesNoOtherBucket(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller := NewController(Options{Serve: func(call *rpc.Call) {
			if slices.Equal(call.Header, encodeHeader(hotBucket)) {
				time.Sleep(200 * time.Millisecond)
			}
			respondOK(call)
		}})
		defer controller.Close()
		connections := make([]testConnection, 101)
		offerLoad(10*time.Second, func(millisecond int) {
			connection, bucket := &connections[millisecond%len(connections)], 2+millisecond
			if connection.controller = controller; millisecond%5 == 0 {
				bucket = hotBucket
			}
			if connection.isThrottled() && bucket == hotBucket {
				return
			}
			if verdict := connection.filterRequest(previewGet(bucket, false)); verdict.Refusal != nil {
				require.Equal(t, hotBucket, bucket)
				return
			}
			call := newCall(t, wire.MethodGet, bucket, new(outcomes))
			call.HasPassedGate = true
			controller.HandleCall(call)
		})
		require.Positive(t, controller.GetStatistics().Classes[ClassNew].RefusedCount)
	})
}

func TestTransitDelayCountsOnlyWhileTheCPUIsSaturated(t *testing.T) {
	for utilization, isThrottleExpected := range map[float64]bool{0.5: false, 1: true} {
		bubble.Run(t, func(t *testing.T) {
			controller, _ := newBottleneckController(t, serviceTime, false)
			controller.SetUtilization(utilization)
			offerLoad(time.Second, func(millisecond int) {
				preview := previewGet(1+millisecond, false)
				preview.TransitDelay = time.Second
				(&testConnection{controller: controller}).filterRequest(preview)
			})
			require.Equal(t, isThrottleExpected, controller.IsLimitingClients())
		})
	}
}
