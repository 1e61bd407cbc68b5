package dispatch

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestClientDialsASourceOnlyForABucketThatItUsesOften(t *testing.T) {
	for interval, expectsDirect := range map[time.Duration]bool{3 * time.Second: false, 300 * time.Millisecond: true} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 64})
			for range 30 {
				measureGet(t, dispatcher)
				time.Sleep(interval)
			}
			requests := cluster.takeRequests(wire.MethodGet)
			require.Len(t, requests, 30)
			require.Equal(t, "h", requests[0].address)
			require.Equal(t, expectsDirect, requests[29].address != "h")
		})
	}
}

// queueingTransport is a transport whose handshakes all wait at a server that has accepted them.
type queueingTransport struct{ rpc.Transport }

func (queueingTransport) IsConnected(string) bool       { return false }
func (queueingTransport) IsHandshakeQueued(string) bool { return true }

func TestQuietClientDialsOnlyIfItsNodeAlsoIgnoresAPing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 3})
		measureGet(t, dispatcher)
		cluster.script = func(sent sentRequest) (answer scriptedAnswer) {
			if sent.Method != wire.MethodPing {
				answer.delay = quietPingInterval
			}
			return answer
		}
		measureGet(t, dispatcher)
		require.Equal(t, map[string]int{"h": 3}, countByAddress(cluster.requests))
	})
}

func TestQueuedHandshakeIsHedgedOnlyAfterTheServersLimit(t *testing.T) {
	for delay, expectsHedge := range map[time.Duration]bool{maxLiveNodeWait / 2: false, 2 * maxLiveNodeWait: true} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			cluster.script = answerFrom(scriptedAnswer{delay: delay}, "a", "b", "c")
			dispatcher := New(Options{Transport: queueingTransport{&connection{cluster: cluster}}, ConnectionLimit: 64})
			dispatcher.AdvanceConfig(cluster.config)
			measureGet(t, dispatcher)
			require.Equal(t, expectsHedge, len(cluster.takeRequests(wire.MethodGet)) > 1)
			time.Sleep(DefaultTimeout)
		})
	}
}

func TestHedgesAreMarkedAsRetriesAndSlowSourcesCauseNoLookup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{IsBackoffDisabled: true, Seeds: []string{"a"}})
		measureGet(t, dispatcher)
		cluster.takeRequests(wire.MethodGet)
		cluster.script = answerFrom(scriptedAnswer{delay: aliveLifetime * 3 / 4}, "a", "b", "c")
		measureGet(t, dispatcher)
		time.Sleep(DefaultTimeout)
		require.Len(t, cluster.requests, 3)
		for index, sent := range cluster.takeRequests(wire.MethodGet) {
			require.Equal(t, index > 0, sent.IsRetry)
		}
	})
}

func TestRefusedHandshakeIsNotRepeatedAtEveryOtherNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = answerFrom(scriptedAnswer{transportErr: errors.Join(rpc.ErrNotSent, rpc.ErrBusy)}, "a", "b", "c")
		dispatcher := New(Options{Transport: queueingTransport{&connection{cluster: cluster}}, ConnectionLimit: 64, Timeout: handshake.BusyDelay / 4})
		dispatcher.AdvanceConfig(cluster.config)
		_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
		require.Error(t, err)
		require.Len(t, cluster.takeRequests(wire.MethodGet), 1)
		cluster.script = nil
		time.Sleep(2 * handshake.BusyDelay)
		measureGet(t, dispatcher)
	})
}

func TestQuietClientsOfASilentNodeDoNotAllDialTheSources(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const clientCount = 100
		for range clientCount {
			cluster.script = nil
			dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 3})
			measureGet(t, dispatcher)
			dispatcher.options.Seeds = []string{"a", "b", "c", "d", "e", "f", "g", "h"}
			cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "h")
			measureGet(t, dispatcher)
		}
		counts := countByAddress(cluster.takeRequests(wire.MethodGet))
		require.Less(t, counts["a"]+counts["b"]+counts["c"], clientCount/2)
	})
}

// disconnectingTransport implements rpc.Disconnector.
type disconnectingTransport struct{ *connection }

func (d disconnectingTransport) Disconnect(address string) { d.connected.Delete(address) }

func TestQuietClientDisconnectsFromAnOvertakenNodeThatStaysSilent(t *testing.T) {
	for delay, expectsConnection := range map[time.Duration]bool{disconnectDelay / 2: true, 2 * disconnectDelay: false} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			transport := disconnectingTransport{&connection{cluster: cluster}}
			dispatcher := New(Options{Transport: transport, Seeds: []string{"h"}, ConnectionLimit: 3})
			measureGet(t, dispatcher)
			time.Sleep(time.Second)
			cluster.script = answerFrom(scriptedAnswer{delay: delay}, "h")
			require.Less(t, measureGet(t, dispatcher), 10*time.Millisecond)
			time.Sleep(DefaultTimeout)
			require.Equal(t, expectsConnection, transport.IsConnected("h"))
		})
	}
}

// handshakingTransport reports a connection only once its first request has been answered.
type handshakingTransport struct {
	rpc.Transport
	answered sync.Map
}

func (h *handshakingTransport) IsConnected(address string) bool {
	_, hasAnswered := h.answered.Load(address)
	return hasAnswered
}

func (h *handshakingTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	h.Transport.Send(address, request, func(response rpc.Response, err error) {
		h.answered.Store(address, true)
		done(response, err)
	})
}

func TestConcurrentReadsOfAQuietClientShareTheDialOfOneHedge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := New(Options{Transport: &handshakingTransport{Transport: &connection{cluster: cluster}}, Seeds: []string{"h"}, ConnectionLimit: 3})
		measureGet(t, dispatcher)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			return scriptedAnswer{isSilent: sent.address == "h", delay: 5 * time.Millisecond}
		}
		durations := make(chan time.Duration)
		go func() { durations <- measureGet(t, dispatcher) }()
		require.Less(t, max(measureGet(t, dispatcher), <-durations), longSilence/4)
		require.Len(t, countByAddress(cluster.takeRequests(wire.MethodGet)), 2)
		time.Sleep(DefaultTimeout)
	})
}
