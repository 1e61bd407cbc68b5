package dispatch

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// serveInOrder returns a script in which all nodes share one queue without a limit.
func serveInOrder(serviceTime time.Duration) func(sentRequest) scriptedAnswer {
	var idleAt time.Time
	return func(sent sentRequest) scriptedAnswer {
		delay := max(idleAt.Sub(sent.sentAt), 0) + serviceTime
		idleAt = sent.sentAt.Add(delay)
		return scriptedAnswer{delay: delay}
	}
}

// readLoad is an open-loop load. Its latencies are those of the successful reads.
type readLoad struct {
	mutex     sync.Mutex
	reads     sync.WaitGroup
	latencies []time.Duration
}

func offerReads(duration, interval time.Duration, read func() error) *readLoad {
	load := new(readLoad)
	for range duration / interval {
		load.reads.Go(func() {
			if start := time.Now(); read() == nil {
				load.mutex.Lock()
				defer load.mutex.Unlock()
				load.latencies = append(load.latencies, time.Since(start))
			}
		})
		time.Sleep(interval)
	}
	return load
}

func (l *readLoad) waitForLatencies() []time.Duration {
	l.reads.Wait()
	slices.Sort(l.latencies)
	return l.latencies
}

func TestWindowKeepsGoodputAndLatencyUnderTenfoldLoad(t *testing.T) {
	for name, options := range map[string]Options{"client": {}, "no backoff": {IsBackoffDisabled: true}, "forwarder": {LocalAddress: "h"}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.script, cluster.hints = serveInOrder(2*time.Millisecond), &wire.Hints{Loads: []uint8{100, 100, 100}}
				options.QueueingAllowance = 20 * time.Millisecond
				dispatcher := cluster.createDispatcher(options)
				read := func() (err error) {
					if options.LocalAddress == "" {
						_, err = dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
					} else {
						_, err = dispatcher.GetFromSources(t.Context(), cluster.config, "key", GetOptions{})
					}
					return err
				}
				require.NoError(t, read())
				onset := offerReads(5*time.Second, 200*time.Microsecond, read)
				steady := offerReads(2*time.Second, 200*time.Microsecond, read)
				end := offerReads(3*time.Second, 200*time.Microsecond, read)
				time.Sleep(100 * time.Millisecond)
				after := offerReads(2*time.Second, 8*time.Millisecond, read)

				latencies := steady.waitForLatencies()
				require.Greater(t, len(latencies), 900)
				require.Less(t, latencies[len(latencies)*99/100], 100*time.Millisecond)
				latencies = after.waitForLatencies()
				require.Len(t, latencies, 250)
				require.Less(t, latencies[245], 100*time.Millisecond)
				onset.reads.Wait()
				end.reads.Wait()
			})
		})
	}
}

func TestWindowFailsNoReadOfABurstOrOnALongerPath(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = serveInOrder(200 * time.Microsecond)
		dispatcher := cluster.createDispatcher(Options{QueueingAllowance: 20 * time.Millisecond})
		read := func() error {
			_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
			return err
		}
		require.Len(t, offerReads(500*time.Millisecond, 100*time.Microsecond, read).waitForLatencies(), 5000)

		cluster.mutex.Lock()
		cluster.script = answerFrom(scriptedAnswer{delay: 150 * time.Millisecond}, "a", "b", "c")
		cluster.mutex.Unlock()
		require.Len(t, offerReads(3*time.Second, time.Millisecond, read).waitForLatencies(), 3000)
		require.Less(t, slices.Max(offerReads(time.Second, time.Millisecond, read).waitForLatencies()), 160*time.Millisecond)
	})
}

func TestQuietClientThatAForwarderRefusesDialsNoOtherNode(t *testing.T) {
	for _, isBackoffDisabled := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 3, IsBackoffDisabled: isBackoffDisabled})
			measureGet(t, dispatcher)
			cluster.script = answerFrom(refuseWith(wire.CodeOverloaded), "h")
			_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
			require.Equal(t, wire.CodeOverloaded, wire.GetCode(err))
			require.Len(t, countByAddress(cluster.takeRequests(wire.MethodGet)), 1)
		})
	}
}

// startOutage returns the reads of a forwarder that has offered them for 2 s to a bucket without a quorum, which has then returned.
func startOutage(t *testing.T, cluster *fakeCluster) (outage *readLoad, read func() error) {
	const outageDuration, latency = 2 * time.Second, 10 * time.Millisecond
	dispatcher, endsAt := cluster.createDispatcher(Options{LocalAddress: "h"}), time.Now().Add(outageDuration)
	cluster.script = func(sent sentRequest) scriptedAnswer {
		if remaining := endsAt.Sub(sent.sentAt); remaining > 0 {
			return scriptedAnswer{isSilent: sent.address != "a", delay: remaining + latency}
		}
		return scriptedAnswer{delay: latency}
	}
	read = func() error {
		_, err := dispatcher.GetFromSources(t.Context(), cluster.config, "key", GetOptions{})
		return err
	}
	return offerReads(outageDuration, 20*time.Millisecond, read), read
}

func TestForwarderFailsNoReadThatStartsAfterAnOutage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		outage, read := startOutage(t, cluster)
		require.Len(t, offerReads(time.Second, time.Millisecond, read).waitForLatencies(), 1000)
		outage.reads.Wait()
	})
}

func TestLimitOfAnEarlierOverloadFailsNoBurst(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{LocalAddress: "h"})
		read := func() error {
			_, err := dispatcher.GetFromSources(t.Context(), cluster.config, "key", GetOptions{})
			return err
		}
		require.NoError(t, read())
		cluster.script = answerFrom(refuseWith(wire.CodeOverloaded), "a", "b", "c")
		require.Error(t, read())
		cluster.script = answerFrom(scriptedAnswer{delay: time.Millisecond}, "a", "b", "c")
		require.NoError(t, read())
		time.Sleep(10 * time.Second)
		cluster.script = answerFrom(scriptedAnswer{delay: 10 * time.Millisecond}, "a", "b", "c")
		require.Len(t, offerReads(5*time.Millisecond, 100*time.Microsecond, read).waitForLatencies(), 50)
	})
}
