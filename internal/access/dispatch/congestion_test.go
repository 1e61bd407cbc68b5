package dispatch

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/congestion"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// packetBoundTransport is one client's Transport to nodes that each have their own queue. Node "0" can be killed.
type packetBoundTransport struct {
	nodes  map[string]*sharedLinkTransport
	isDead *atomic.Bool
}

func (p packetBoundTransport) isClosed(address string) bool { return address == "0" && p.isDead.Load() }

func (p packetBoundTransport) IsConnected(address string) bool {
	return !p.isClosed(address) && p.nodes[address].IsConnected(address)
}

func (p packetBoundTransport) Disconnect(address string) { p.nodes[address].Disconnect(address) }

func (p packetBoundTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if p.isClosed(address) {
		time.AfterFunc(testLatency, func() { done(rpc.Response{}, fmt.Errorf("%w: %w", rpc.ErrNotSent, syscall.ECONNREFUSED)) })
		return
	}
	p.nodes[address].Send(address, request, done)
}

// Two nodes can carry the reads, but not the handshakes of the dead node's phones at the rate of their reads as well.
func TestSurvivorsServeThePhonesOfADeadNode(t *testing.T) {
	const (
		phoneCount, readRate         = 900, 300
		warmUpSeconds, judgedSeconds = 12, 12
		serviceTime                  = 2 * time.Second / readRate * 3 / 4
	)
	bubble.Run(t, func(t *testing.T) {
		cluster, random := createLargeCluster(t, 3), rand.New(rand.NewPCG(1, 2))
		links, controller, isDead := map[string]*sharedLink{"0": {}, "1": {}, "2": {}}, new(congestion.Controller), new(atomic.Bool)
		phones := make([]*Dispatcher, phoneCount)
		for index := range phones {
			transport := packetBoundTransport{nodes: map[string]*sharedLinkTransport{}, isDead: isDead}
			for address, link := range links {
				transport.nodes[address] = &sharedLinkTransport{link: link, cluster: cluster, connectedAt: map[string]time.Time{}, attemptCounts: map[string]int{}}
			}
			phones[index] = New(Options{Transport: transport, Seeds: []string{"0", "1", "2"}, ConnectionLimit: 4, Congestion: controller})
			phones[index].AdvanceConfig(cluster.configs[0])
		}
		var reads sync.WaitGroup
		var failureCount atomic.Int32
		for readIndex := range (warmUpSeconds + judgedSeconds) * readRate {
			if readIndex == warmUpSeconds*readRate {
				isDead.Store(true)
				for _, link := range links {
					link.mutex.Lock()
					link.serviceTime = serviceTime
					link.mutex.Unlock()
				}
			}
			phone := phones[random.IntN(phoneCount)]
			reads.Go(func() {
				if _, err := phone.Get(t.Context(), "0", strconv.Itoa(readIndex), GetOptions{}); wire.GetCode(err) != wire.CodeNotFound {
					failureCount.Add(1)
				}
			})
			time.Sleep(time.Second / readRate)
		}
		reads.Wait()
		time.Sleep(2 * DefaultTimeout) // The overtaken attempts and the lookups end.
		require.Less(t, int(failureCount.Load()), judgedSeconds*readRate/10)
	})
}

func TestPhoneLeavesASilentNodeAfterTwoLateAnswers(t *testing.T) {
	for _, lateness := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, DefaultTimeout * 9 / 10} {
		runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
			dispatcher := New(Options{Transport: &handshakingTransport{Transport: &connection{cluster: cluster}}, Seeds: []string{"h"}, ConnectionLimit: 3})
			measureGet(t, dispatcher)
			measureGet(t, dispatcher)
			time.Sleep(DefaultTimeout)
			for range 2 {
				dispatcher.getServer("h").congestion.RecordSample(congestion.Sample{SentAt: time.Now().Add(-lateness)}, time.Now())
			}
			time.Sleep(time.Second)
			cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "h")
			require.Greater(t, measureGet(t, dispatcher), min(2*lateness, time.Second))
			time.Sleep(DefaultTimeout)
		})
	}
}

func TestClientsOfOneProcessLeaveASilentNodeTogether(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		controller, phones := new(congestion.Controller), make([]*Dispatcher, 200)
		for index := range phones {
			phones[index] = New(Options{Transport: &handshakingTransport{Transport: &connection{cluster: cluster}}, Seeds: []string{"h"},
				ConnectionLimit: 3, Congestion: controller})
			measureGet(t, phones[index])
		}
		cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "h")
		startedAt := time.Now()
		var reads sync.WaitGroup
		for _, phone := range phones {
			reads.Go(func() { measureGet(t, phone) })
		}
		reads.Wait()
		require.Less(t, time.Since(startedAt), 10*time.Millisecond)
		time.Sleep(DefaultTimeout)
	})
}

func TestConcurrentReadsFindTheSuccessorsOfSilentSources(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{QueueingAllowance: time.Minute})
		dispatcher.AdvanceConfig(cluster.config)
		measureGet(t, dispatcher)
		time.Sleep(time.Minute)
		cluster.config, cluster.script = createConfig(t, 7, 2, "d", "e", "f"), answerFrom(scriptedAnswer{isSilent: true}, "a", "b", "c")
		var reads sync.WaitGroup
		for range 300 {
			reads.Go(func() { assert.Less(t, measureGet(t, dispatcher), DefaultTimeout/2) })
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		time.Sleep(DefaultTimeout)
	})
}

func TestPhoneOfABusyClusterSendsNothingElseForALateAnswer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hints = &wire.Hints{Loads: []uint8{0, 40, 0}}
		dispatcher := New(Options{Transport: &handshakingTransport{Transport: &connection{cluster: cluster}}, Seeds: []string{"h"}, ConnectionLimit: 3})
		measureGet(t, dispatcher)
		time.Sleep(5 * time.Second)
		cluster.script = func(sentRequest) scriptedAnswer { return scriptedAnswer{delay: 50 * time.Millisecond} }
		measureGet(t, dispatcher)
		require.Len(t, cluster.requests, 2)
	})
}

func TestPhoneOfABusyClusterLeavesASilentNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hints = &wire.Hints{Loads: []uint8{120, 120, 120}}
		dispatcher := New(Options{Transport: &handshakingTransport{Transport: &connection{cluster: cluster}}, Seeds: []string{"h"}, ConnectionLimit: 3})
		measureGet(t, dispatcher)
		time.Sleep(5 * time.Second)
		cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "h")
		require.Less(t, measureGet(t, dispatcher), 100*time.Millisecond)
		time.Sleep(DefaultTimeout)
	})
}
