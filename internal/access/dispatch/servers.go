package dispatch

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/flow/congestion"
	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// How long a hint holds unless a later reply replaces it.
const (
	unreachableHintLifetime = 10 * time.Second
	loadHintLifetime        = 2 * time.Second
	avoidanceDuration       = 5 * time.Second
	aliveLifetime           = time.Second
)

// atomicTime holds a time on the monotonic clock. The zero value is in the past.
type atomicTime struct{ nanoseconds atomic.Int64 }

func (t *atomicTime) store(value time.Time) { t.nanoseconds.Store(clock.ToMonotonic(value)) }

func (t *atomicTime) load() time.Time { return clock.FromMonotonic(t.nanoseconds.Load()) }

func (t *atomicTime) isBefore(now time.Time) bool {
	return t.nanoseconds.Load() < clock.ToMonotonic(now)
}

// update sets the time to value if isSet, and otherwise clears it.
func (t *atomicTime) update(isSet bool, value time.Time) {
	if isSet {
		t.store(value)
	} else if t.nanoseconds.Load() != 0 {
		t.nanoseconds.Store(0)
	}
}

// server is what the client has measured and been told about one node.
type server struct {
	address              string
	rank                 uint64 // A hash of address that differs between clients.
	endpoint             health.Endpoint
	congestion           *congestion.Node
	unreachableUntil     atomicTime
	reporter             atomic.Pointer[server] // The node that has last hinted that this one is unreachable.
	reportedSilentAt     atomicTime             // When a cellmate has last found the node silent; see silent_nodes.go.
	cell                 atomic.Uint32          // The routing.CellID in the last config that had one.
	hedgeForbiddenUntil  atomicTime
	crowdedUntil         atomicTime
	avoidedUntil         atomicTime // A hedge overtook a request to this node, and the node has not answered since.
	aliveUntil           atomicTime // The node has answered some request.
	nextBackgroundDialAt atomicTime
	pingedAt             atomicTime
	loadValidUntil       atomicTime
	demand               usageMeter // Of the requests that could have used a connection to this node, while there was none.
	load                 atomic.Uint32
	steal                stealHint
	isListed             atomic.Bool // In Dispatcher.connections.
}

func (d *Dispatcher) getServer(address string) *server {
	value, isFound := d.servers.Load(address)
	if !isFound {
		value, _ = d.servers.LoadOrStore(address, &server{address: address, rank: maphash.String(d.rankSeed, address),
			congestion: d.options.Congestion.GetNode(address)})
	}
	return value.(*server) //nolint:forcetypeassert // The map holds one type.
}

func (s *server) getLoad(now time.Time) uint8 {
	if s.loadValidUntil.isBefore(now) {
		return 0
	}
	return uint8(s.load.Load())
}

func (s *server) setLoad(load uint8, now time.Time) {
	if load != 0 {
		s.load.Store(uint32(load))
	}
	s.loadValidUntil.update(load != 0, now.Add(loadHintLifetime))
}

func (s *server) isUnreachable(now time.Time) bool {
	return s.isHintedUnreachable(now) || s.endpoint.IsUnreachable(now)
}

func (s *server) isHintedUnreachable(now time.Time) bool {
	return !s.unreachableUntil.isBefore(now) || s.isReportedSilent(now)
}

// applyUnreachableHint lets only the reporter or the node itself withdraw a hint. Any other sender may not have called the node lately.
func (s *server) applyUnreachableHint(sender *server, isUnreachable bool, now time.Time) {
	if isUnreachable {
		s.reporter.Store(sender)
	}
	if sender == s || sender == s.reporter.Load() {
		s.unreachableUntil.update(isUnreachable, now.Add(unreachableHintLifetime))
	}
}

// applyHints records what sender reports about the sources of served. A node rarely knows the load of the others, so a
// load of 0 and a permission to hedge count only for sender itself.
func (d *Dispatcher) applyHints(served *route, sender *server, hints *wire.Hints, now time.Time) {
	if hints == nil {
		hints = &wire.Hints{}
	}
	sender.steal.storePercent(hints.StealPercent, now)
	for index, source := range served.servers {
		load := uint8(0)
		if index < len(hints.Loads) {
			load = hints.Loads[index]
		}
		if load != 0 || source == sender {
			source.setLoad(load, now)
		}
		source.applyUnreachableHint(sender, hints.Unreachable.Contains(index), now)
		if hints.IsHedgeForbidden || source == sender {
			source.hedgeForbiddenUntil.update(hints.IsHedgeForbidden, now.Add(loadHintLifetime))
		}
		if hints.IsCrowded || source == sender {
			source.crowdedUntil.update(hints.IsCrowded, now.Add(loadHintLifetime))
		}
	}
	isSource := slices.Contains(served.servers, sender)
	if !isSource && len(served.servers) <= wire.SenderIndex && hints.Unreachable.Contains(wire.SenderIndex) {
		sender.applyUnreachableHint(sender, true, now)
	}
	d.mergeCacheNodes(&served.partition.cacheNodes, sender, isSource, hints.CacheAddresses, now)
}

// GetHints returns what this dispatcher knows about the sources of config. A forwarder passes it on to its clients.
func (d *Dispatcher) GetHints(config *routing.Config) wire.Hints {
	now, known := time.Now(), d.getRoute(config)
	hints := wire.Hints{Loads: make([]uint8, len(config.Sources))}
	for _, cacheNode := range known.partition.cacheNodes.listServers(now, cacheNodeHintLifetime) {
		hints.CacheAddresses = append(hints.CacheAddresses, cacheNode.address)
	}
	for index, source := range known.servers {
		hints.Loads[index] = source.getLoad(now)
		hints.IsHedgeForbidden = hints.IsHedgeForbidden || !source.hedgeForbiddenUntil.isBefore(now)
		hints.IsCrowded = hints.IsCrowded || !source.crowdedUntil.isBefore(now)
		if source.isUnreachable(now) {
			hints.Unreachable |= routing.NewSet(index)
		}
	}
	return hints
}

// connectionList holds the servers that have answered. Closed connections leave it when sampleServers meets them.
// Readers take no lock, because every request of a slow cluster reads it.
type connectionList struct {
	mutex   sync.Mutex                // Serializes the replacements of servers.
	servers atomic.Pointer[[]*server] // Immutable.
}

func (l *connectionList) listServers() []*server {
	if servers := l.servers.Load(); servers != nil {
		return *servers
	}
	return nil
}

func (l *connectionList) setListed(target *server, isListed bool) {
	if target.isListed.Load() == isListed {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	servers := slices.DeleteFunc(slices.Clone(l.listServers()), func(other *server) bool { return other == target })
	if target.isListed.Store(isListed); isListed {
		servers = append(servers, target)
	}
	l.servers.Store(&servers)
}

// sampleServers appends up to sampleSize connected servers to sample, from a random index on.
func (l *connectionList) sampleServers(sample []*server, transport rpc.Transport) []*server {
	servers := l.listServers()
	first := rand.N(len(servers) + 1)
	for offset := 0; offset < len(servers) && len(sample) < sampleSize; offset++ {
		if candidate := servers[(first+offset)%len(servers)]; transport.IsConnected(candidate.address) {
			sample = append(sample, candidate)
		} else {
			l.setListed(candidate, false)
		}
	}
	return sample
}
