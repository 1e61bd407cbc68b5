package hotcache

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// BalanceInterval is the expected time between two calls of Balancer.FinishInterval.
	BalanceInterval = 200 * time.Millisecond
	// announcementLifetime is how long a list of cache nodes holds without renewal. Another source renews it after takeoverDelay.
	announcementLifetime = 8 * time.Second
	takeoverDelay        = 1500 * time.Millisecond
	pollTimeout          = 2 * time.Second
)

// BalancerOptions connect a Balancer to its node.
type BalancerOptions struct {
	NodeID    routing.NodeID
	Address   string
	Transport rpc.Transport
	Logger    *slog.Logger // Default: discard.
	// GetConfig returns the newest known config of a bucket, or nil.
	GetConfig func(routing.PartitionID) *routing.Config
	// ListNodes returns the addresses of the nodes that may act as cache nodes.
	ListNodes func() []string
	// GetQueueLoad returns the load of the node's admission queue.
	GetQueueLoad func() uint8
	// SetWriteDelay receives the time for which writes between nodes may wait to share a packet. It may be nil.
	SetWriteDelay func(time.Duration)
}

// Balancer chooses the cache nodes of hot buckets. A source that one bucket saturates becomes its leader: it polls the
// nodes that serve the bucket, and announces its list of cache nodes in the same poll. Nothing is agreed on or stored,
// because a cache node is only a hint. A node without a hot bucket sends nothing.
type Balancer struct {
	options   BalancerOptions
	meter     readMeter
	cpuLoad   atomic.Uint32
	readRate  atomic.Uint32 // totalRate, for readers without the mutex.
	view      atomic.Pointer[view]
	peerLoads sync.Map // Address of a source to report.

	mutex         sync.Mutex
	rates         map[routing.PartitionID]float64 // This node's, in the last interval.
	totalRate     float64
	utilization   float64
	plans         map[routing.PartitionID]*plan // Of the buckets that this node leads.
	announcements map[routing.PartitionID]announcement
}

type announcement struct {
	DemandRequest
	receivedAt time.Time
}

// NewBalancer returns a Balancer, which FinishInterval drives.
func NewBalancer(options BalancerOptions) *Balancer {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	b := &Balancer{options: options, plans: make(map[routing.PartitionID]*plan),
		announcements: make(map[routing.PartitionID]announcement)}
	b.view.Store(new(view))
	return b
}

// Register adds the handler that answers the polls of leaders.
func (b *Balancer) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodDemand, func(_ context.Context, _ *rpc.Call, request *DemandRequest) (wire.Reply, error) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.recordAnnouncement(request, time.Now())
		b.publishView(b.GetRoundInterval())
		return wire.Reply{Message: new(b.getOwnDemand(request.PartitionID))}, nil
	})
}

// recordAnnouncement keeps request unless a higher leader is active. A leader without cache nodes displaces no other.
func (b *Balancer) recordAnnouncement(request *DemandRequest, now time.Time) {
	held := b.announcements[request.PartitionID]
	switch {
	case len(request.CacheAddresses) == 0:
		if request.Leadership == held.Leadership {
			delete(b.announcements, request.PartitionID)
		}
	case !request.Leadership.isBelow(held.Leadership) || now.Sub(held.receivedAt) > takeoverDelay && held.Leadership.NodeID != b.options.NodeID:
		b.announcements[request.PartitionID] = announcement{*request, now}
		if request.Leadership.NodeID != b.options.NodeID {
			delete(b.plans, request.PartitionID)
		}
	}
}

// RecordRead counts a read request that this node answered with byteCount bytes.
func (b *Balancer) RecordRead(partitionID routing.PartitionID, byteCount int) {
	b.meter.recordRead(partitionID, byteCount)
}

// GetRoundInterval returns the time that this node asks each other node to leave between its hot batches.
func (b *Balancer) GetRoundInterval() time.Duration { return b.view.Load().roundInterval }

func (b *Balancer) getRoundTrip() time.Duration { return rpc.GetRoundTrip(b.options.Transport) }

// GetLoad returns the load of this node, from 0 (idle) to 255 (refusing).
func (b *Balancer) GetLoad() uint8 { return max(b.options.GetQueueLoad(), uint8(b.cpuLoad.Load())) }

// GetReadRate returns the reads per second that this node has recently served or forwarded.
func (b *Balancer) GetReadRate() uint32 { return b.readRate.Load() }

// GetPeerLoad returns the load that the source at address has recently reported, or 0.
func (b *Balancer) GetPeerLoad(address string, now time.Time) uint8 {
	value, _ := b.peerLoads.Load(address)
	if reported, isFound := value.(report); isFound && now.Sub(reported.requestedAt) < reportLifetime {
		return convertToLoad(reported.Utilization)
	}
	return 0
}

// FinishInterval ends an interval of length elapsed, in which the node's CPU utilization was cpuUtilization.
func (b *Balancer) FinishInterval(elapsed time.Duration, cpuUtilization float64) {
	now := time.Now()
	for _, planned := range b.updatePlans(elapsed, cpuUtilization, now) {
		b.sendPoll(planned, now)
	}
}

type poll struct {
	address string
	request *DemandRequest
}

func (b *Balancer) updatePlans(elapsed time.Duration, cpuUtilization float64, now time.Time) (polls []poll) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rates, b.totalRate = b.meter.takeRates(elapsed)
	b.utilization = max(cpuUtilization, convertToUtilization(b.options.GetQueueLoad()))
	maps.DeleteFunc(b.announcements, func(_ routing.PartitionID, held announcement) bool {
		return now.Sub(held.receivedAt) > announcementLifetime
	})
	if elapsed > takeoverDelay { // This process was paused, so other sources lead by now.
		clear(b.plans)
	}
	b.startPlans(now)
	for partitionID, led := range b.plans {
		polls = append(polls, b.updatePlan(partitionID, led, now)...)
	}
	b.publishView(computeRoundInterval(b.GetRoundInterval(), b.view.Load().callerCount, b.utilization, b.totalRate, b.getRoundTrip()))
	b.cpuLoad.Store(uint32(convertToLoad(cpuUtilization)))
	b.readRate.Store(uint32(b.totalRate))
	return polls
}

// getOwnDemand requires b.mutex, as do the methods below up to sendPoll.
func (b *Balancer) getOwnDemand(partitionID routing.PartitionID) Demand {
	demand := Demand{RequestRate: b.rates[partitionID], Share: b.rates[partitionID] / max(b.totalRate, 1), Utilization: b.utilization}
	if role := b.view.Load().hotBuckets[partitionID]; role.isCacheNode && !role.isHinted {
		demand.RequestRate = 0 // The callers of a relay have counted its requests.
	}
	for otherID, hot := range b.view.Load().hotBuckets {
		demand.HasOtherHotBucket = demand.HasOtherHotBucket || otherID != partitionID && (hot.isCacheNode || hot.isSource)
	}
	return demand
}

// listSources returns the addresses of the bucket's sources, or nil unless this node is one of them.
func (b *Balancer) listSources(partitionID routing.PartitionID) (addresses []string) {
	if config := b.options.GetConfig(partitionID); config != nil && config.FindSource(b.options.NodeID) != nil {
		for _, source := range config.Sources {
			addresses = append(addresses, source.Address)
		}
	}
	return addresses
}

// startPlans makes this source the leader of each bucket that saturates it and has none, or whose leader is silent.
func (b *Balancer) startPlans(now time.Time) {
	startPlan := func(partitionID routing.PartitionID, inherited DemandRequest) {
		if b.plans[partitionID] == nil && b.listSources(partitionID) != nil {
			b.plans[partitionID] = newPlan(Leadership{inherited.Leadership.Term + 1, b.options.NodeID}, inherited)
		}
	}
	for partitionID, held := range b.announcements {
		if now.Sub(held.receivedAt) > takeoverDelay {
			startPlan(partitionID, held.DemandRequest)
		}
	}
	for partitionID := range b.rates {
		if _, hasLeader := b.announcements[partitionID]; !hasLeader && b.getOwnDemand(partitionID).isSaturated() {
			startPlan(partitionID, DemandRequest{})
		}
	}
}

func (b *Balancer) updatePlan(partitionID routing.PartitionID, led *plan, now time.Time) (polls []poll) {
	sources, own := b.listSources(partitionID), b.getOwnDemand(partitionID)
	if sources == nil {
		delete(b.plans, partitionID)
		return nil
	}
	led.recordReport(b.options.Address, own, now)
	previousCount := len(led.members)
	addresses := slices.Concat(sources, led.updateCounts(sources, own.isSaturated(), b.options.ListNodes, now))
	if len(led.members) != previousCount {
		b.options.Logger.Info("cache nodes changed", "bucket_id", partitionID, "count", len(led.members),
			"cache_node_utilization", led.meanUtilization, "source_utilization", own.Utilization)
	}
	if len(led.members) == 0 && !own.isSaturated() {
		delete(b.plans, partitionID)
	}
	request := &DemandRequest{PartitionID: partitionID, Leadership: led.leadership, CacheAddresses: led.members,
		RelayCount: led.computeRelayCount(), SaturatingRate: led.saturatingRate}
	b.recordAnnouncement(request, now)
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != b.options.Address {
			polls = append(polls, poll{address, request})
		}
	}
	return polls
}

func (b *Balancer) sendPoll(planned poll, now time.Time) {
	request := rpc.Request{Method: wire.MethodDemand, Header: wire.Encode(planned.request), Timeout: pollTimeout}
	b.options.Transport.Send(planned.address, request, func(response rpc.Response, err error) {
		var demand Demand
		if err == nil {
			_, err = wire.DecodeResponse(response, &demand)
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		switch led := b.plans[planned.request.PartitionID]; {
		case led == nil:
		case err == nil:
			led.recordReport(planned.address, demand, now)
			b.peerLoads.Store(planned.address, led.reports[planned.address])
		case wire.GetCode(err) != wire.CodeOverloaded:
			led.recordFailure(planned.address, time.Now())
		}
	})
}
