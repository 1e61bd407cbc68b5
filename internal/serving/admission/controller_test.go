package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These tests run on the fake clock of testing/synctest, so their durations do not depend on the machine.

const serviceTime = 500 * time.Microsecond // 2,000 calls per second.

func sendMany(t *testing.T, controller *Controller, count int, method rpc.Method, bucket int, results *outcomes) {
	for range count {
		controller.HandleCall(newCall(t, method, bucket, results))
	}
}

func TestTenfoldOverloadKeepsGoodputLatencyAndFairnessAndThenEnds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		offerLoad(time.Second, func(int) { sendMany(t, controller, 20, wire.MethodGet, 1, new(outcomes)) })
		var hot, protected, after outcomes
		offerLoad(2*time.Second, func(millisecond int) {
			sendMany(t, controller, 20, wire.MethodGet, 1, &hot)
			if millisecond%20 == 0 {
				sendMany(t, controller, 1, wire.MethodGet, 2+millisecond, &protected)
				for _, method := range []rpc.Method{wire.MethodPut, wire.MethodReplicate, wire.MethodFeed} {
					sendMany(t, controller, 1, method, 1, &protected)
				}
			}
		})
		require.EqualValues(t, 255, controller.GetLoad())
		offerLoad(time.Second, func(int) { sendMany(t, controller, 1, wire.MethodGet, 1, &after) })

		servedCount, _ := hot.getCounts()
		require.Greater(t, servedCount, (4000-200)*95/100)
		require.Less(t, hot.getMaxLatency(), 100*time.Millisecond)
		servedCount, _ = protected.getCounts()
		require.Equal(t, 400, servedCount)
		require.Less(t, protected.getMaxLatency(), 25*time.Millisecond)
		_, refusedCount := after.getCounts()
		require.Zero(t, refusedCount)
		require.Zero(t, controller.GetLoad())
	})
}

func TestDisabledControllerLetsLatencyPassTheTimeout(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, true)
		var results outcomes
		offerLoad(400*time.Millisecond, func(int) { sendMany(t, controller, 20, wire.MethodGet, 1, &results) })
		controller.Close()
		require.Greater(t, results.getMaxLatency(), callTimeout)
	})
}

func TestBurstsAndStallsCauseNoRefusal(t *testing.T) {
	for name, disturb := range map[string]func(*testing.T, *Controller, chan struct{}, *outcomes){
		"burst": func(t *testing.T, controller *Controller, _ chan struct{}, results *outcomes) {
			sendMany(t, controller, 500, wire.MethodGet, 1, results)
		},
		"stall of the process": func(t *testing.T, controller *Controller, _ chan struct{}, results *outcomes) {
			time.Sleep(800 * time.Millisecond)
			sendMany(t, controller, 800, wire.MethodGet, 1, results)
		},
		"stall of the handlers": func(_ *testing.T, _ *Controller, resource chan struct{}, _ *outcomes) {
			resource <- struct{}{}
			time.AfterFunc(250*time.Millisecond, func() { <-resource })
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				controller, resource := newBottleneckController(t, serviceTime, false)
				var results outcomes
				offerLoad(3*time.Second, func(millisecond int) {
					if sendMany(t, controller, 1, wire.MethodGet, 1, &results); millisecond == 500 {
						disturb(t, controller, resource, &results)
					}
				})
				_, refusedCount := results.getCounts()
				require.Zero(t, refusedCount)
			})
		})
	}
}

func TestHangingBucketHoldsBoundedMemoryAndItsExpiredCallsNeverRun(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var hangingCount atomic.Int64
		controller := NewController(Options{Serve: func(call *rpc.Call) {
			if len(call.Body) > 0 {
				hangingCount.Add(1)
				time.Sleep(call.Timeout)
			}
			respondOK(call)
		}})
		defer controller.Close()
		var hanging, other outcomes
		body := make([]byte, 1<<20)
		for range 1000 {
			call := newCall(t, wire.MethodPutChunk, 1, &hanging)
			call.Body = body
			controller.HandleCall(call)
			synctest.Wait()
		}
		require.LessOrEqual(t, controller.GetStatistics().Classes[ClassNew].QueuedBytes, 49<<20)
		require.LessOrEqual(t, hangingCount.Load(), int64(32))
		preview := rpc.Preview{Method: wire.MethodPutChunk, HeaderPrefix: encodeHeader(1), Size: len(body), ReceivedAt: time.Now(),
			Connection: new(testConnection)}
		require.NotNil(t, controller.FilterCall(&preview).Refusal)
		sendMany(t, controller, 100, wire.MethodGet, 2, &other)
		time.Sleep(3 * callTimeout)
		require.Zero(t, other.getMaxLatency())
		require.LessOrEqual(t, hangingCount.Load(), int64(32))
		statistics := controller.GetStatistics().Classes[ClassNew]
		require.Positive(t, statistics.ExpiredCount)
		require.Zero(t, statistics.UsedSlots+statistics.QueueLength+statistics.QueuedBytes)
		servedCount, refusedCount := hanging.getCounts()
		require.Equal(t, 1000, servedCount+refusedCount)
	})
}

func TestClientCannotClaimPeerPriority(t *testing.T) {
	class, _ := classifyRequest(wire.MethodReplicate, nil, false)
	require.Equal(t, ClassNew, class)
}

func TestExternalRequestsHoldNoSlotAndAreRefusedAtTheirLimit(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		var release func()
		for range maxExternalRequests {
			var isAdmitted bool
			release, _, isAdmitted = controller.AdmitExternal("bucket")
			require.True(t, isAdmitted)
		}
		_, retryAfter, isAdmitted := controller.AdmitExternal("bucket")
		require.False(t, isAdmitted)
		require.Positive(t, retryAfter)
		release()
		var results outcomes
		sendMany(t, controller, 100, wire.MethodGet, 1, &results)
		_, _, isAdmitted = controller.AdmitExternal("bucket")
		require.True(t, isAdmitted)
		time.Sleep(time.Second)
		servedCount, _ := results.getCounts()
		require.Equal(t, 100, servedCount)
	})
}

func TestCloseAnswersEveryCall(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		var results outcomes
		sendMany(t, controller, 500, wire.MethodGet, 1, &results)
		synctest.Wait()
		controller.Close()
		sendMany(t, controller, 1, wire.MethodGet, 1, &results)
		servedCount, refusedCount := results.getCounts()
		require.Equal(t, 501, servedCount+refusedCount)
		require.Positive(t, servedCount)
		require.Zero(t, controller.GetStatistics().WorkerCount)
	})
}

func TestOverdueProbeHoldsClientsButNotPeersAndOrdersTheBacklog(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		started := make(chan rpc.Method, 100)
		controller := NewController(Options{Serve: func(call *rpc.Call) { started <- call.Method }})
		defer controller.Close()
		controller.processorCount = 0 // No worker is woken; the test runs the tasks.
		for ; !controller.round.IsExhausted(time.Now()); time.Sleep(time.Millisecond) {
			controller.round.RecordStart(time.Now(), 1, true)
		}
		for _, method := range []rpc.Method{wire.MethodFeed, wire.MethodGet, wire.MethodPut, wire.MethodVersions} {
			sendMany(t, controller, 4, method, 1, new(outcomes))
		}
		runTasks := func() (methods []rpc.Method) {
			controller.mutex.Lock()
			defer controller.mutex.Unlock()
			for controller.runTasks(); len(started) > 0; {
				methods = append(methods, <-started)
			}
			return methods
		}
		const feed, get, put, versions = wire.MethodFeed, wire.MethodGet, wire.MethodPut, wire.MethodVersions
		require.Equal(t, []rpc.Method{versions, versions, versions, versions}, runTasks())
		controller.round.End(time.Now())
		require.Equal(t, []rpc.Method{feed, put, put, put, get, put, get, get, get, feed, feed, feed}, runTasks())
	})
}

func TestPollProbeLosesNoCall(t *testing.T) {
	var served sync.WaitGroup
	controller := NewController(Options{Serve: func(*rpc.Call) { served.Done() }})
	require.NoError(t, controller.StartPollProbe())
	require.Error(t, controller.StartPollProbe())
	const batchCount, batchSize = 200, maxBypassedLength / 2
	for range batchCount {
		served.Add(batchSize)
		for range batchSize {
			call := newCall(t, wire.MethodGet, 1, new(outcomes))
			call.Timeout = time.Hour
			controller.HandleCall(call)
		}
		served.Wait()
	}
	assert.Eventually(t, func() bool {
		controller.mutex.Lock()
		defer controller.mutex.Unlock()
		return controller.round.GetMeanDuration() > 0
	}, time.Minute, time.Millisecond, "no probe has returned")
	controller.Close()
	assert.EqualValues(t, batchCount*batchSize, controller.GetStatistics().Classes[ClassNew].AdmittedCount)
}

func TestLongTimeoutsQueueInAClosedLoopButAreRefusedUnderOverload(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		sendCalls := func(count int, results *outcomes) {
			for range count {
				call := newCall(t, wire.MethodGet, 1, results)
				call.Timeout = 3 * wire.LongTimeout
				controller.HandleCall(call)
			}
		}
		var closedLoop, overload outcomes
		sentCount := 0
		offerLoad(3*time.Second, func(int) {
			const depth = 1000
			servedCount, refusedCount := closedLoop.getCounts()
			require.Zero(t, refusedCount)
			sendCalls(servedCount+depth-sentCount, &closedLoop)
			sentCount = servedCount + depth
		})
		offerLoad(3*time.Second, func(int) { sendCalls(20, &overload) })
		time.Sleep(3 * time.Second)
		servedCount, refusedCount := overload.getCounts()
		require.Equal(t, 60_000, servedCount+refusedCount)
		require.Greater(t, servedCount, 5400)
		require.Less(t, overload.getMaxLatency(), 2*time.Second)
	})
}
