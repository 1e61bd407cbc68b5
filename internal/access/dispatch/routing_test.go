package dispatch

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestConcurrentOperationsShareOneLookup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
				assert.NoError(t, err)
			})
		}
		readers.Wait()
		require.Len(t, cluster.takeRequests(wire.MethodLookup), 1)
	})
}

func TestCacheOnlyAdvances(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		dispatcher.AdvanceConfig(createConfig(t, 7, 5, "d", "e", "f"))
		dispatcher.AdvanceConfig(createConfig(t, 7, 4, "a", "b", "c"))
		config, err := dispatcher.RefreshConfig(t.Context(), testBucket) // The node answers with version 1.
		require.NoError(t, err)
		require.EqualValues(t, 5, config.Version)
	})
}

func TestClientReachesABucketWhoseKnownSourcesAreAllGone(t *testing.T) {
	for name, answer := range map[string]scriptedAnswer{
		"redirecting": {}, "wiped": refuseWith(wire.CodeUnknownBucket), "silent": {isSilent: true}, "stopped": {transportErr: rpc.ErrNotSent},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				dispatcher := cluster.createDispatcher(Options{})
				dispatcher.AdvanceConfig(cluster.config)
				cluster.config, cluster.script = createConfig(t, 7, 16, "d", "e", "f"), answerFrom(answer, "a", "b", "c")
				require.Less(t, measureGet(t, dispatcher), time.Second)
				config, err := dispatcher.GetConfig(t.Context(), testBucket)
				require.NoError(t, err)
				require.EqualValues(t, 16, config.Version)
			})
		})
	}
}

func TestNameIsResolvedAgainAfterRecreation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		measureGet(t, dispatcher)
		cluster.script = func(sentRequest) scriptedAnswer { return refuseWith(wire.CodeNoSuchBucket) }
		_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
		require.Equal(t, wire.CodeNoSuchBucket, wire.GetCode(err))

		cluster.config, cluster.script = createConfig(t, 8, 4, "d", "e", "f"), nil
		measureGet(t, dispatcher)
		cluster.config = createConfig(t, 9, 7, "a", "b", "c") // This time the client sees no deletion in between.
		measureGet(t, dispatcher)
	})
}

func TestClientSwitchesAtTheScheduledWindowWithoutARefresh(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		switchAt := time.Now().Add(time.Hour)
		scheduled, err := cluster.config.StartMove("a", createDestination("d"), switchAt.UnixNano(), 0)
		require.NoError(t, err)
		countFirstChoices := func(clockOffset time.Duration) map[string]int {
			for range 100 {
				dispatcher := cluster.createDispatcher(Options{Clock: func() time.Time { return time.Now().Add(clockOffset) }})
				dispatcher.AdvanceConfig(scheduled)
				require.Less(t, measureGet(t, dispatcher), time.Millisecond)
			}
			return countByAddress(cluster.takeRequests(wire.MethodGet))
		}
		cluster.config = scheduled
		require.NotContains(t, countFirstChoices(0), "d")
		early := countFirstChoices(2 * time.Hour) // A fast clock costs a redirect from the pending source.
		require.Positive(t, early["d"])
		require.Equal(t, 100, early["b"]+early["c"])

		time.Sleep(time.Until(switchAt))
		cluster.config = scheduled.EnterJoint(switchAt.UnixNano())
		switched := countFirstChoices(0)
		require.Positive(t, switched["d"])
		require.NotContains(t, switched, "a")
	})
}

func TestPinnedClientStartsEveryRequestFromItsOldConfig(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		pinned := cluster.config
		cluster.config = createConfig(t, 7, 4, "d", "e", "f")
		var redirectCount int
		dispatcher := cluster.createDispatcher(Options{PinConfig: func(*routing.Config) *routing.Config { return pinned },
			OnAttempt: func(attempt Attempt) {
				if attempt.Status.Code == wire.CodeRedirect && attempt.ConfigVersion == 1 {
					redirectCount++
				}
			}})
		for range 10 {
			measureGet(t, dispatcher)
		}
		require.Equal(t, 10, redirectCount)
	})
}

func TestSilentNodeCostsANewClientOneHedgeDelay(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "a")
		for range 100 {
			dispatcher := cluster.createDispatcher(Options{Seeds: []string{"a", "b", "c", "d"}})
			for range 15 {
				require.Less(t, measureGet(t, dispatcher), 5*time.Millisecond) // Virtual time.
				time.Sleep(333 * time.Millisecond)
			}
		}
		require.Positive(t, countByAddress(cluster.takeRequests(wire.MethodGet))["a"])
	})
}

func TestUnreachableHintAvoidsTheSourceWithoutAHedge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script, cluster.hints = answerFrom(scriptedAnswer{isSilent: true}, "a"), &wire.Hints{Unreachable: routing.NewSet(0)}
		for range 100 {
			measureGet(t, cluster.createDispatcher(Options{}))
		}
		require.Len(t, cluster.takeRequests(wire.MethodGet), 100)
	})
}

func TestHedgesStayRareAndLoadSpreadsAtAnyLatency(t *testing.T) {
	for _, delay := range []time.Duration{0, 50 * time.Millisecond} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.script = answerFrom(scriptedAnswer{delay: delay}, "a", "b", "c")
			dispatcher := cluster.createDispatcher(Options{})
			for range 3000 {
				measureGet(t, dispatcher)
			}
			requests := cluster.takeRequests(wire.MethodGet)
			require.Less(t, len(requests), 3200)
			for _, address := range []string{"a", "b", "c"} {
				require.Greater(t, countByAddress(requests)[address], 600)
			}
		})
	}
}

func TestHedgeDelayRecoversSoonAfterASlowPeriod(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		cluster.script = answerFrom(scriptedAnswer{delay: 200 * time.Millisecond}, "a", "b", "c")
		for range 100 {
			measureGet(t, dispatcher)
		}
		cluster.script = nil
		for range 7 {
			measureGet(t, dispatcher)
		}
		require.Equal(t, minHedgeDelays[classRead], (&operation{dispatcher: dispatcher, call: &call{class: classRead}}).getHedgeDelay())
	})
}

func TestSlowSourceIsAvoided(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(scriptedAnswer{delay: 40 * time.Millisecond}, "a")
		dispatcher := cluster.createDispatcher(Options{})
		for range 3000 {
			require.Less(t, measureGet(t, dispatcher), 5*time.Millisecond)
		}
		require.Less(t, countByAddress(cluster.takeRequests(wire.MethodGet))["a"], 30)
	})
}

func TestHintForbidsTheEarlyHedge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(scriptedAnswer{delay: 30 * time.Millisecond}, "a", "b", "c")
		cluster.hints = &wire.Hints{IsHedgeForbidden: true}
		measureGet(t, cluster.createDispatcher(Options{}))
		require.Len(t, cluster.takeRequests(wire.MethodGet), 1)
	})
}

func TestOverloadIsNotAmplifiedUnlessBackoffIsDisabled(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(refuseWith(wire.CodeOverloaded), "a", "b", "c")
		dispatcher := cluster.createDispatcher(Options{})
		for range 1000 {
			_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
			require.Equal(t, wire.CodeOverloaded, wire.GetCode(err))
		}
		require.Less(t, len(cluster.takeRequests(wire.MethodGet)), 1150)

		dispatcher = cluster.createDispatcher(Options{IsBackoffDisabled: true, Timeout: 100 * time.Millisecond})
		_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
		require.Equal(t, wire.CodeOverloaded, wire.GetCode(err))
		require.Greater(t, len(cluster.takeRequests(wire.MethodGet)), 400)
	})
}

func TestSpentBudgetDoesNotStallAHealthyBucket(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(refuseWith(wire.CodeUnavailable), "a", "b")
		for range 20 {
			dispatcher := cluster.createDispatcher(Options{})
			for dispatcher.budget.WithdrawRetry(time.Now()) {
				continue
			}
			require.Less(t, measureGet(t, dispatcher), 100*time.Millisecond)
		}
	})
}

func TestRetryAfterDelaysTheNextRequestToTheSameNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		recoveryTime := time.Now().Add(100 * time.Millisecond)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			if sent.Method == wire.MethodGet && sent.sentAt.Before(recoveryTime) {
				return scriptedAnswer{status: &wire.Status{Code: wire.CodeOverloaded, RetryAfterMicros: 300_000}}
			}
			return scriptedAnswer{}
		}
		require.Greater(t, measureGet(t, cluster.createDispatcher(Options{})), 300*time.Millisecond)
		require.Len(t, cluster.takeRequests(wire.MethodGet), 4)
	})
}

func TestFullPoolForwardsThroughAConnectedNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 1})
		for range 20 {
			measureGet(t, dispatcher)
		}
		require.Equal(t, map[string]int{"h": 20}, countByAddress(cluster.takeRequests(wire.MethodGet)))

		cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "h")
		require.Less(t, measureGet(t, dispatcher), 5*time.Millisecond)
	})
}

func TestCorruptBodyIsNeverReturned(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(scriptedAnswer{isCorrupt: true}, "a", "b")
		for range 20 {
			measureGet(t, cluster.createDispatcher(Options{}))
		}
		cluster.script = func(sent sentRequest) scriptedAnswer { return scriptedAnswer{isCorrupt: sent.Method == wire.MethodGet} }
		_, err := cluster.createDispatcher(Options{}).Get(t.Context(), testBucket, "key", GetOptions{})
		require.ErrorContains(t, err, "checksum")
	})
}

func TestCancellationEndsAnOperationAtOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = func(sentRequest) scriptedAnswer { return scriptedAnswer{isSilent: true} }
		dispatcher := cluster.createDispatcher(Options{})
		dispatcher.AdvanceConfig(cluster.config)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		start := time.Now()
		_, err := dispatcher.Get(ctx, testBucket, "key", GetOptions{})
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
		require.Equal(t, time.Second, time.Since(start))
	})
}
