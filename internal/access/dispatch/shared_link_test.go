package dispatch

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/congestion"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// sharedLink is a FIFO queue between the clients of one machine and healthy nodes. Each round trip occupies it for serviceTime.
type sharedLink struct {
	mutex       sync.Mutex
	serviceTime time.Duration
	busyUntil   time.Time
	// isAmplificationFree gives only first attempts a serviceTime, as if clients sent nothing else.
	isAmplificationFree bool
	counts              linkCounts
	congestion          *congestion.Controller // With nil, each client has its own.
}

type linkCounts struct{ reads, failures, firstAttempts, firstHedges, furtherAttempts, pings, lookups, dials int }

// enqueueRoundTrip returns when a round trip that starts now ends. The caller holds mutex.
func (l *sharedLink) enqueueRoundTrip(isFirstAttempt bool) time.Time {
	if now := time.Now(); l.busyUntil.Before(now) {
		l.busyUntil = now
	}
	if isFirstAttempt || !l.isAmplificationFree {
		l.busyUntil = l.busyUntil.Add(l.serviceTime)
	}
	return l.busyUntil.Add(testLatency)
}

// sharedLinkTransport is one client's Transport. The mutex of link guards it. A handshake costs two round trips.
type sharedLinkTransport struct {
	link          *sharedLink
	cluster       *largeCluster
	connectedAt   map[string]time.Time
	attemptCounts map[string]int // By key.
}

func (c *sharedLinkTransport) IsConnected(address string) bool {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	connectedAt, isDialed := c.connectedAt[address]
	return isDialed && !connectedAt.After(time.Now())
}

func (c *sharedLinkTransport) Connect(address string) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	if _, isDialed := c.connectedAt[address]; !isDialed {
		c.link.counts.dials++
		c.link.enqueueRoundTrip(false)
		c.connectedAt[address] = c.link.enqueueRoundTrip(false)
	}
}

func (c *sharedLinkTransport) Disconnect(address string) {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	delete(c.connectedAt, address)
}

func (c *sharedLinkTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	c.Connect(address)
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	counts, isFirstAttempt := &c.link.counts, false
	response := wire.EncodeResponse(nil, wire.NewError(wire.CodeNotFound, "no such key"))
	switch request.Method {
	case wire.MethodPing:
		counts.pings++
	case wire.MethodLookup:
		counts.lookups++
		lookup := decodeRequest[wire.LookupRequest](sentRequest{Request: request})
		index, _ := strconv.Atoi(lookup.Name)
		response = wire.EncodeResponse(&wire.Reply{Status: wire.Status{Config: c.cluster.configs[index]}}, nil)
	default:
		key := decodeRequest[wire.GetRequest](sentRequest{Request: request}).Key
		switch c.attemptCounts[key]++; c.attemptCounts[key] {
		case 1:
			counts.firstAttempts, isFirstAttempt = counts.firstAttempts+1, true
		case 2:
			counts.firstHedges++
		default:
			counts.furtherAttempts++
		}
	}
	if delay := time.Until(c.link.enqueueRoundTrip(isFirstAttempt)); delay < request.Timeout {
		time.AfterFunc(delay, func() { done(response, nil) })
	} else {
		time.AfterFunc(request.Timeout, func() { done(rpc.Response{}, rpc.ErrTimeout) })
	}
}

// measureSharedLink stalls the link for stallDuration after a warm-up, leaves it capacityRatio times the offered load, and
// returns the counts from then on. App servers and phones have the main job's rates.
func measureSharedLink(t *testing.T, link *sharedLink, stallDuration time.Duration, capacityRatio float64) linkCounts {
	const (
		nodeCount, appServerCount, phoneCount, phoneBucketCount = 12, 2, 140, 3
		readRate, phoneReadPeriod                               = 475, 5
		warmUpSeconds, measuredSeconds                          = 4, 10
	)
	bubble.Run(t, func(t *testing.T) {
		cluster, random := createLargeCluster(t, nodeCount), rand.New(rand.NewPCG(1, 2))
		clients := make([]*Dispatcher, appServerCount+phoneCount)
		for index := range clients {
			options := Options{Seeds: []string{strconv.Itoa(index % nodeCount)}, ConnectionLimit: 2048, Congestion: link.congestion,
				Transport: &sharedLinkTransport{link: link, cluster: cluster, connectedAt: map[string]time.Time{}, attemptCounts: map[string]int{}}}
			configs := cluster.configs
			if index >= appServerCount {
				options.ConnectionLimit, configs = 4, configs[index:index+phoneBucketCount]
			}
			clients[index] = New(options)
			for _, config := range configs {
				clients[index].AdvanceConfig(config)
			}
		}
		var reads sync.WaitGroup
		for readIndex := range (warmUpSeconds + measuredSeconds) * readRate {
			if readIndex == warmUpSeconds*readRate {
				link.mutex.Lock()
				link.counts, link.busyUntil = linkCounts{}, time.Now().Add(stallDuration)
				link.serviceTime = time.Duration(float64(time.Second) / readRate / capacityRatio)
				link.mutex.Unlock()
			}
			clientIndex, bucketIndex := random.IntN(appServerCount), random.IntN(len(cluster.configs))
			if readIndex%phoneReadPeriod == 0 {
				clientIndex = appServerCount + readIndex/phoneReadPeriod%phoneCount
				bucketIndex = clientIndex + random.IntN(phoneBucketCount)
			}
			reads.Go(func() {
				_, err := clients[clientIndex].Get(t.Context(), strconv.Itoa(bucketIndex), strconv.Itoa(readIndex), GetOptions{})
				link.mutex.Lock()
				defer link.mutex.Unlock()
				if link.counts.reads++; wire.GetCode(err) != wire.CodeNotFound {
					link.counts.failures++
				}
			})
			time.Sleep(time.Second / readRate)
		}
		reads.Wait()
		time.Sleep(2 * DefaultTimeout) // The overtaken attempts and the lookups end.
	})
	t.Logf("stall %s, capacity %.2f: %+v", stallDuration, capacityRatio, link.counts)
	return link.counts
}

func TestReadsSucceedAfterAStallOfTheClientsSharedLink(t *testing.T) {
	const stallDuration, capacityRatio = 500 * time.Millisecond, 1.25
	control := measureSharedLink(t, &sharedLink{isAmplificationFree: true}, stallDuration, capacityRatio)
	require.Zero(t, control.failures, "the link has the capacity for the first attempts")

	counts := measureSharedLink(t, &sharedLink{congestion: new(congestion.Controller)}, stallDuration, capacityRatio)
	require.Zero(t, counts.failures, "%+v", counts)
}

func TestClientsOfSeparateProcessesSucceedAfterAStallOfTheirLink(t *testing.T) {
	counts := measureSharedLink(t, &sharedLink{}, 500*time.Millisecond, 2)
	require.Zero(t, counts.failures, "%+v", counts)
}

func TestClientsAddLittleToALoadAboveTheCapacityOfTheirLink(t *testing.T) {
	counts := measureSharedLink(t, &sharedLink{congestion: new(congestion.Controller)}, 0, 1/1.3)
	require.Less(t, counts.firstHedges+counts.furtherAttempts+counts.pings+counts.lookups+counts.dials, counts.firstAttempts/10, "%+v", counts)
}
