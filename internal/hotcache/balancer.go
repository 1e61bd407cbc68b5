package hotcache

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	balanceInterval = 200 * time.Millisecond
	// reportLifetime is how long a node's demand, or a source's list of cache nodes, holds without renewal.
	reportLifetime = time.Second
	// exclusionTime is how long a node that did not report is not used as a cache node.
	exclusionTime = 10 * time.Second
	// hintedCacheNodeCount bounds the addresses in one reply.
	hintedCacheNodeCount = 4
)

// BalancerOptions connect a Balancer to its node.
type BalancerOptions struct {
	NodeID    routing.NodeID
	Transport rpc.Transport
	// GetConfig returns the newest known config of a bucket, or nil.
	GetConfig func(routing.BucketID) *routing.Config
	// ListNodes returns the nodes that may act as cache nodes.
	ListNodes func() []routing.Destination
	// GetQueueLoad returns the load of the node's admission queue.
	GetQueueLoad func() uint8
	// GetCPUTime returns the CPU time that the node has used. It may be nil.
	GetCPUTime func() time.Duration
}

// Balancer chooses the cache nodes of hot buckets. A source that one bucket saturates polls the other nodes that serve
// it, sizes the set of cache nodes from their total rate, and announces the set in the same poll. Nothing is agreed
// on or stored, because a cache node is only a hint. A node without a hot bucket sends nothing.
type Balancer struct {
	options    BalancerOptions
	meter      readMeter
	wakeUp     chan struct{}
	cpuLoad    atomic.Uint32
	cacheNodes atomic.Pointer[map[routing.BucketID][]string] // Immutable.

	mutex         sync.Mutex
	demands       map[routing.BucketID]Demand // This node's, in the last interval.
	hotBuckets    map[routing.BucketID]*hotBucket
	announcements map[routing.BucketID]announcement
	excludedUntil map[string]time.Time
	peerLoads     sync.Map // Address to report.
}

// hotBucket is the state of a bucket for which this source polls.
type hotBucket struct {
	scaler
	reports map[string]report // By address.
}

type report struct {
	Demand
	receivedAt time.Time
}

type announcement struct {
	cacheAddresses []string
	receivedAt     time.Time
}

// NewBalancer returns a Balancer, which works while Run runs.
func NewBalancer(options BalancerOptions) *Balancer {
	if options.GetCPUTime == nil {
		options.GetCPUTime = func() time.Duration { return 0 }
	}
	b := &Balancer{options: options, wakeUp: make(chan struct{}, 1), hotBuckets: make(map[routing.BucketID]*hotBucket),
		announcements: make(map[routing.BucketID]announcement), excludedUntil: make(map[string]time.Time)}
	b.cacheNodes.Store(new(map[routing.BucketID][]string))
	return b
}

// Register adds the handler that answers the polls of sources.
func (b *Balancer) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodDemand, func(_ context.Context, _ *rpc.Call, request *DemandRequest) (wire.Reply, error) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		// Sources differ in how many cache nodes they name. The longest list holds while its source renews it.
		held := b.announcements[request.BucketID]
		if count := len(request.CacheAddresses); count > 0 && (count >= len(held.cacheAddresses) || time.Since(held.receivedAt) > 2*balanceInterval) {
			b.announcements[request.BucketID] = announcement{request.CacheAddresses, time.Now()}
			b.signalWork()
		}
		demand := b.getOwnDemand(request.BucketID)
		return wire.Reply{Message: &demand}, nil
	})
}

// RecordRead counts a read of byteCount bytes that this node served.
func (b *Balancer) RecordRead(bucketID routing.BucketID, byteCount int) {
	if b.meter.recordRead(bucketID, byteCount) {
		b.signalWork()
	}
}

func (b *Balancer) signalWork() {
	select {
	case b.wakeUp <- struct{}{}:
	default:
	}
}

// GetLoad returns the load of this node, from 0 (idle) to 255 (refusing).
func (b *Balancer) GetLoad() uint8 { return max(b.options.GetQueueLoad(), uint8(b.cpuLoad.Load())) }

// GetPeerLoad returns the load that the node at address has recently reported, or 0.
func (b *Balancer) GetPeerLoad(address string, now time.Time) uint8 {
	value, _ := b.peerLoads.Load(address)
	if reported, isFound := value.(report); isFound && now.Sub(reported.receivedAt) < reportLifetime {
		return reported.Load
	}
	return 0
}

// SampleCacheNodes returns a few cache nodes of the bucket, for a reply from the node at ownAddress. A cache node names
// itself, so that its clients stay; the other addresses vary, so that new clients spread.
func (b *Balancer) SampleCacheNodes(bucketID routing.BucketID, ownAddress string) []string {
	addresses := (*b.cacheNodes.Load())[bucketID]
	if len(addresses) <= hintedCacheNodeCount {
		return addresses
	}
	first := slices.Index(addresses, ownAddress)
	if first < 0 {
		first = rand.N(len(addresses))
	}
	sample := make([]string, hintedCacheNodeCount)
	for offset := range sample {
		sample[offset] = addresses[(first+offset)%len(addresses)]
	}
	return sample
}

// Run balances until ctx ends. It sets no timer while the node serves no reads.
func (b *Balancer) Run(ctx context.Context) {
	for {
		select {
		case <-b.wakeUp:
		case <-ctx.Done():
			return
		}
		for hasWork := true; hasWork; {
			start, startCPUTime := time.Now(), b.options.GetCPUTime()
			if clock.Sleep(ctx, balanceInterval) != nil {
				return
			}
			elapsed := time.Since(start)
			b.cpuLoad.Store(uint32(convertCPUTime(b.options.GetCPUTime()-startCPUTime, elapsed)))
			demands := b.meter.takeDemands(elapsed)
			polls := b.planPolls(demands, time.Now())
			for _, planned := range polls {
				b.sendPoll(planned)
			}
			hasWork = demands != nil || len(polls) > 0 || len(*b.cacheNodes.Load()) > 0
		}
		b.cpuLoad.Store(0)
	}
}

// getOwnDemand requires b.mutex.
func (b *Balancer) getOwnDemand(bucketID routing.BucketID) Demand {
	demand := b.demands[bucketID]
	demand.Load = b.GetLoad()
	return demand
}

type poll struct {
	address string
	request *DemandRequest
}

// planPolls updates the cache nodes of every hot bucket from the demands of the last interval.
func (b *Balancer) planPolls(demands map[routing.BucketID]Demand, now time.Time) (polls []poll) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.demands = demands
	for bucketID := range demands {
		if b.hotBuckets[bucketID] == nil && b.getOwnDemand(bucketID).isSaturated() {
			b.hotBuckets[bucketID] = &hotBucket{reports: make(map[string]report)}
		}
	}
	maps.DeleteFunc(b.excludedUntil, func(_ string, until time.Time) bool { return until.Before(now) })
	maps.DeleteFunc(b.announcements, func(_ routing.BucketID, received announcement) bool {
		return now.Sub(received.receivedAt) > reportLifetime
	})
	cacheNodes := make(map[routing.BucketID][]string)
	for bucketID, received := range b.announcements {
		cacheNodes[bucketID] = received.cacheAddresses
	}
	for bucketID, hot := range b.hotBuckets {
		config := b.options.GetConfig(bucketID)
		if config == nil || config.FindSource(b.options.NodeID) == nil || !b.scaleBucket(config, hot, now) {
			delete(b.hotBuckets, bucketID)
			continue
		}
		request := &DemandRequest{BucketID: bucketID, CacheAddresses: b.selectCacheNodes(config, hot.cacheNodeCount)}
		if len(request.CacheAddresses) > len(cacheNodes[bucketID]) {
			cacheNodes[bucketID] = request.CacheAddresses
		}
		addresses := slices.Concat(request.CacheAddresses, cacheNodes[bucketID])
		for _, source := range config.Sources {
			if source.NodeID != b.options.NodeID {
				addresses = append(addresses, source.Address)
			}
		}
		slices.Sort(addresses)
		for _, address := range slices.Compact(addresses) {
			polls = append(polls, poll{address, request})
		}
	}
	b.cacheNodes.Store(&cacheNodes)
	return polls
}

// scaleBucket updates hot.cacheNodeCount, and reports whether the bucket is still hot.
func (b *Balancer) scaleBucket(config *routing.Config, hot *hotBucket, now time.Time) bool {
	maps.DeleteFunc(hot.reports, func(_ string, received report) bool { return now.Sub(received.receivedAt) > reportLifetime })
	demands, sourceCount := []Demand{b.getOwnDemand(config.BucketID)}, 1
	for _, received := range hot.reports {
		demands = append(demands, received.Demand)
	}
	for _, source := range config.Sources {
		if _, hasReported := hot.reports[source.Address]; hasReported && source.ServesClients() {
			sourceCount++
		}
	}
	hot.updateCount(demands, sourceCount)
	return hot.cacheNodeCount > 0 || demands[0].isSaturated() || hot.ratePerNode == 0 && hot.saturatedIntervalCount > 0
}

func (b *Balancer) selectCacheNodes(config *routing.Config, count int) []string {
	var addresses []string
	for _, node := range b.options.ListNodes() {
		if _, isExcluded := b.excludedUntil[node.Address]; !isExcluded && config.FindSource(node.NodeID) == nil {
			addresses = append(addresses, node.Address)
		}
	}
	rankAddresses(config.BucketID, addresses)
	return addresses[:min(count, len(addresses))]
}

func (b *Balancer) sendPoll(planned poll) {
	request := rpc.Request{Method: wire.MethodDemand, Header: wire.Encode(planned.request), Timeout: reportLifetime}
	b.options.Transport.Send(planned.address, request, func(response rpc.Response, err error) {
		received := report{receivedAt: time.Now()}
		if err == nil {
			_, err = wire.DecodeResponse(response, &received.Demand)
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if err == nil {
			b.peerLoads.Store(planned.address, received)
			if hot := b.hotBuckets[planned.request.BucketID]; hot != nil {
				hot.reports[planned.address] = received
			}
		} else if wire.GetCode(err) != wire.CodeOverloaded {
			b.excludedUntil[planned.address] = received.receivedAt.Add(exclusionTime)
		}
	})
}
