package dispatch

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/wire"
)

// Each candidate for an attempt gets a cost, and the cheapest is chosen. Costs are expected delays.
const (
	costJitter       = time.Millisecond       // Spreads requests over equal candidates.
	costLocal        = -12 * time.Millisecond // Even a busy node spends less on serving a request than on sending it.
	costPreferred    = -2 * time.Millisecond
	costHotSource    = time.Millisecond     // A source of a bucket with cache nodes also serves their confirmations.
	costConnect      = 2 * time.Millisecond // Keeps a client that sends little on the connections that it has.
	costForward      = 3 * time.Millisecond
	maxLatencyCost   = 8 * time.Millisecond
	fullLoadCost     = 8 * time.Millisecond
	costSuspect      = 15 * time.Millisecond
	costClosedWindow = 30 * time.Millisecond
	costLastResort   = 60 * time.Millisecond // Forwarding or connecting, whichever the operation avoids.
	costUnreachable  = time.Second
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
	mayForward := o.dispatcher.options.LocalAddress == ""
	sourceCost := time.Duration(0)
	if method := o.call.method; mayForward && (method == wire.MethodGet || method == wire.MethodGetChunk) {
		for _, address := range o.bucket.listCacheNodes(now, cacheNodeHintLifetime) {
			s.considerForwarder(o.dispatcher.getServer(address), 0)
			sourceCost = costHotSource
		}
	}
	s.considerSources(sourceCost)
	// A forwarder cannot improve on an answer that a source has given.
	if mayForward && !o.hasSourceAnswered && (s.best.server == nil || s.best.cost > costForward) {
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
		len(o.tried) == 1 && o.roundCount == 0 && (!o.hasSourceAnswered || o.hasFailedWith(wire.CodeOverloaded)) {
		for range min(len(seeds), sampleSize) {
			s.considerForwarder(o.dispatcher.getServer(seeds[rand.N(len(seeds))]), costSpreadDial)
		}
	}
	return s.best
}

func (s *selection) considerSources(baseCost time.Duration) {
	route, wallTime := s.operation.route, s.operation.dispatcher.options.Clock().UnixNano()
	for index := range route.config.Sources {
		switch source := &route.config.Sources[index]; {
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
	if !slices.Contains(s.operation.route.servers, forwarder) {
		s.considerServer(forwarder, baseCost, true)
	}
}

func (s *selection) considerLookupNodes() {
	dispatcher := s.operation.dispatcher
	for _, connected := range dispatcher.connections.sampleServers(make([]*server, 0, sampleSize), dispatcher.options.Transport) {
		s.considerServer(connected, 0, false)
	}
	if s.best.server != nil && s.best.cost < costConnect && !s.operation.call.isRefresh {
		return
	}
	seeds := dispatcher.options.Seeds
	first, consideredCount := rand.N(len(seeds)), 0
	for offset := 0; offset < len(seeds) && consideredCount < sampleSize; offset++ {
		if seed := dispatcher.getServer(seeds[(first+offset)%len(seeds)]); !s.operation.isExcluded(seed) {
			s.considerServer(seed, 0, false)
			consideredCount++
		}
	}
}

func (s *selection) considerServer(target *server, cost time.Duration, isForwarded bool) {
	if s.operation.isExcluded(target) {
		return
	}
	options := &s.operation.dispatcher.options
	isLocal := target.address == options.LocalAddress
	isConnected := isLocal || options.Transport.IsConnected(target.address)
	switch {
	case isLocal:
		cost += costLocal
	case isConnected:
	case s.operation.isQuietClient() && !s.operation.dispatcher.nextDialAt.isBefore(s.now):
		cost += costUnreachable + costLastResort
	case s.avoidsDialing:
		cost += costLastResort
	case len(s.operation.outstanding) > 0:
		cost += costHedgeConnect
	case !s.operation.isBusyClient && !s.operation.call.isRefresh:
		cost += costConnect
	}
	if target == s.operation.call.preferred {
		cost += costPreferred
	}
	if target.isUnreachable(s.now) {
		cost += costUnreachable
	} else if !target.suspectUntil.isBefore(s.now) {
		cost += costSuspect
	}
	delay := min(target.endpoint.EstimateLatency(s.now), maxLatencyCost) + fullLoadCost*time.Duration(target.getLoad(s.now))/255
	// The noise grows with the delay, so that clients with equal information do not all turn to the same node.
	cost += delay/2 + rand.N(delay+costJitter)
	if s.best.server == nil || cost < s.best.cost {
		s.best = candidate{target, cost, isForwarded, isConnected}
	}
}
