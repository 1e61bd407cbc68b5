package dispatch

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Each candidate for an attempt gets a cost, and the cheapest is chosen. Costs are expected delays.
const (
	costJitter    = time.Millisecond       // Spreads requests over equal candidates.
	costLocal     = -12 * time.Millisecond // Even a busy node spends less on serving a request than on sending it.
	costPreferred = -26 * time.Millisecond // Outweighs any latency and load, and costLocal.
	costUpstream  = -12 * time.Millisecond // Keeps the requests of a round together.
	// costHotSource keeps the callers of a bucket with cache nodes away from its sources, hedges included.
	costHotSource      = 40 * time.Millisecond
	costOtherCacheNode = 9 * time.Millisecond
	// costConnect keeps a client on the connections that it has. Load then spreads over the population of clients.
	costConnect = 13 * time.Millisecond
	// cacheLatencyDivisor discounts the latency of a cache node, most of which is the wait for its next round.
	cacheLatencyDivisor = 3
	costForward         = 3 * time.Millisecond
	maxLatencyCost      = 8 * time.Millisecond
	fullLoadCost        = 8 * time.Millisecond
	costAvoided         = 15 * time.Millisecond
	costClosedWindow    = 30 * time.Millisecond
	costLastResort      = 60 * time.Millisecond // Forwarding or connecting, whichever the operation avoids.
	costUnreachable     = time.Second
	// A hedge prefers any connected node to a handshake, because slow handshakes may be what it is hedging against.
	costHedgeForward = 10 * time.Millisecond
	costHedgeConnect = 20 * time.Millisecond
	costSpreadDial   = -2 * time.Millisecond
)

// sampleSize is how many connected nodes, and how many seeds, one choice considers.
const sampleSize = 4

// candidate is a node to which an attempt may go.
type candidate struct {
	server      *server
	cost        time.Duration
	isForwarded bool
	isConnected bool
}

// selection finds the cheapest candidate that an operation has not tried in its current round.
type selection struct {
	operation     *operation
	now           time.Time
	avoidsDialing bool      // The pool is full, or the bucket is not worth a connection.
	upstream      *server   // Of the bucket's current rounds, or nil.
	best          candidate // server is nil if there is none.
}

func (o *operation) selectCandidate(now time.Time) candidate {
	limit := o.dispatcher.options.ConnectionLimit
	isPoolFull := limit > 0 && len(o.dispatcher.connections.listServers()) >= limit
	s := selection{operation: o, now: now, avoidsDialing: isPoolFull || o.avoidsDialing}
	if o.route == nil {
		s.considerLookupNodes()
		return s.best
	}
	if o.call.pinned != nil && o.attemptCount == 0 {
		if s.considerServer(o.call.pinned, 0, true); s.best.cost < costUnreachable {
			return s.best
		}
	}
	mayForward := o.dispatcher.options.LocalAddress == ""
	if schedule := o.partition.findRoundSchedule(now); schedule != nil && o.attemptCount == 0 {
		s.upstream = schedule.getUpstream(now)
		defer func() { schedule.recordUpstream(s.best.server, now) }()
	}
	s.considerCacheNodes()
	s.considerSources()
	// A forwarder cannot improve on an answer that a source has given.
	if mayForward && !o.hasSourceAnswered && !s.isBestSuitable() {
		cost := costLastResort
		if s.avoidsDialing {
			cost = costForward
		} else if len(o.outstanding) > 0 {
			cost = costHedgeForward
		}
		for _, connected := range o.dispatcher.connections.sampleServers(make([]*server, 0, sampleSize), o.dispatcher.options.Transport) {
			s.considerForwarder(connected, cost)
		}
	}
	// Any node will do for a new connection that is not for this bucket alone. If every client of a hot or failing
	// bucket chose a source, the handshakes would all meet there.
	if seeds := o.dispatcher.options.Seeds; mayForward && o.avoidsDialing && s.best.server != nil && !s.best.isConnected &&
		len(o.tried) <= 1 && o.roundCount == 0 && (!o.hasSourceAnswered || o.hasFailedWith(wire.CodeOverloaded)) {
		for range min(len(seeds), sampleSize) {
			s.considerForwarder(o.dispatcher.getServer(seeds[rand.N(len(seeds))]), costSpreadDial)
		}
	}
	return s.best
}

// isBestSuitable reports whether a forwarder could only add a hop to the best candidate so far.
func (s *selection) isBestSuitable() bool {
	return s.best.server != nil && (s.best.cost <= costForward || s.best.isConnected && s.best.cost < costAvoided)
}

func (s *selection) considerCacheNodes() {
	o := s.operation
	for index, cacheNode := range o.cacheNodes {
		cost := time.Duration(0)
		if index > 0 && o.attemptCount == 0 && !o.usesAllCacheNodes {
			cost = costOtherCacheNode
		}
		// In a small cluster the list may include sources.
		s.considerServer(cacheNode, cost, !slices.Contains(o.route.servers, cacheNode))
	}
}

func (s *selection) considerSources() {
	baseCost := time.Duration(0)
	if len(s.operation.cacheNodes) > 0 {
		if baseCost = costHotSource; !s.operation.isQuietClient() {
			baseCost += costLastResort
		}
	}
	route, wallTime := s.operation.route, s.operation.dispatcher.options.Clock().UnixNano()
	areShielded, secondary := s.operation.areSourcesShielded(s.now), s.selectSecondarySources(wallTime)
	for index := range route.config.Sources {
		switch source := &route.config.Sources[index]; {
		case areShielded && (!s.operation.avoidsDialing || !s.operation.dispatcher.options.Transport.IsConnected(source.Address)):
		case source.IsWindowOpen(wallTime) && secondary.Contains(index):
			s.considerServer(route.servers[index], baseCost+costThirdCopy, false)
		case source.IsWindowOpen(wallTime):
			s.considerServer(route.servers[index], baseCost, false)
		case source.ServesClients():
			s.considerServer(route.servers[index], baseCost+costClosedWindow, false)
		case s.operation.roundCount > 0:
			// The source cannot serve under this config, but it may know the next one.
			s.considerServer(route.servers[index], costLastResort, false)
		}
	}
}

func (s *selection) considerForwarder(forwarder *server, baseCost time.Duration) {
	// A source that is pending, leaving or recovering forwards like any other node.
	route := s.operation.route
	if index := slices.Index(route.servers, forwarder); index < 0 || !route.config.Sources[index].ServesClients() {
		s.considerServer(forwarder, baseCost, true)
	}
}

func (s *selection) considerLookupNodes() {
	dispatcher, isForwarded := s.operation.dispatcher, s.operation.call.request != nil
	for _, connected := range dispatcher.connections.sampleServers(make([]*server, 0, sampleSize), dispatcher.options.Transport) {
		s.considerServer(connected, 0, isForwarded)
	}
	if s.best.server != nil && s.best.cost < costConnect && !s.operation.call.isRefresh {
		return
	}
	seeds := dispatcher.options.Seeds
	first, consideredCount := rand.N(len(seeds)), 0
	for offset := 0; offset < len(seeds) && consideredCount < sampleSize; offset++ {
		if seed := dispatcher.getServer(seeds[(first+offset)%len(seeds)]); !s.operation.isExcluded(seed) {
			s.considerServer(seed, 0, isForwarded)
			consideredCount++
		}
	}
	if s.operation.roundCount > 0 && len(dispatcher.connections.listServers()) == 0 {
		s.considerKnownNodes(isForwarded)
	}
}

// considerKnownNodes samples the nodes that configs and hints have named, since all seeds may have changed their addresses.
func (s *selection) considerKnownNodes(isForwarded bool) {
	var known []*server
	for _, value := range s.operation.dispatcher.servers.Range {
		known = append(known, value.(*server))
	}
	for _, index := range rand.Perm(len(known))[:min(len(known), sampleSize)] {
		s.considerServer(known[index], 0, isForwarded)
	}
}

// computeLoadCost converts a load hint to a delay. A load that reflects only CPU time is bounded by the measured latency:
// it is 200 ms old, and if it outweighed that latency, all clients would turn to the idlest source together.
func computeLoadCost(load uint8, latency time.Duration) time.Duration {
	const maxLatencyFactor = 3
	fullCost := fullLoadCost
	if load < wire.MinQueueingLoad && latency > 0 {
		fullCost = min(fullCost, maxLatencyFactor*latency)
	}
	return fullCost * time.Duration(load) / 255
}

func (s *selection) considerServer(target *server, cost time.Duration, isForwarded bool) {
	if s.operation.isExcluded(target) {
		return
	}
	options := &s.operation.dispatcher.options
	isLocal := target.address == options.LocalAddress
	isConnected := isLocal || options.Transport.IsConnected(target.address)
	switch {
	case s.operation.isLocalChunkWrite(target) && cost == 0:
		cost = costLocalChunk
	case isLocal:
		cost += costLocal
	case isConnected:
	case s.operation.isQuietClient() && s.operation.dispatcher.dialBudget.IsBusy(s.now), !s.operation.mayDial(s.now):
		cost += costUnreachable + costLastResort
	case s.avoidsDialing:
		cost += costLastResort
	case len(s.operation.outstanding) > 0:
		cost += costHedgeConnect
	case s.operation.call.isRefresh || s.operation.call.isBulk && s.operation.isBusyClient:
	case cost > 0 || !s.operation.isBusyClient || !s.operation.dispatcher.recordDemand(target, s.now) ||
		s.operation.dispatcher.startConnection(target, s.now):
		cost += costConnect
	}
	if target == s.upstream {
		cost += costUpstream
	}
	if c := s.operation.call; target == c.preferred && s.operation.route.config.Version >= c.preferredVersion {
		cost += costPreferred
	}
	if target.isUnreachable(s.now) {
		cost += costUnreachable
	} else if !target.avoidedUntil.isBefore(s.now) {
		cost += costAvoided
	}
	latency := target.endpoint.EstimateLatency(s.now)
	if len(s.operation.cacheNodes) > 0 {
		latency /= cacheLatencyDivisor
	}
	delay := min(latency, maxLatencyCost) + computeLoadCost(target.getLoad(s.now), latency)
	// The noise grows with the delay, so that clients with equal information do not all turn to the same node.
	cost += delay/2 + rand.N(delay+costJitter)
	if next := (candidate{target, cost, isForwarded, isConnected}); s.best.server == nil || cost+s.compareSteal(next) < s.best.cost {
		s.best = next
	}
}
