package dispatch

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// keptCacheNodeCount is how many cache nodes of one bucket a client remembers.
	keptCacheNodeCount    = 4
	cacheNodeHintLifetime = 30 * time.Second
)

// cacheNodeSet holds the cache nodes through which this client uses a hot bucket. Each reply names a random few, and
// the client keeps those with the lowest server.rank. That is rendezvous hashing without the whole list: clients
// spread evenly, and a new cache node takes its share from all the others. A concurrent update may be lost.
type cacheNodeSet struct {
	servers  atomic.Pointer[[]*server] // Immutable, and ordered by rank.
	hintedAt atomicTime
	usage    usageMeter
}

func (c *cacheNodeSet) listServers(now time.Time, maxAge time.Duration) []*server {
	if servers := c.servers.Load(); servers != nil && !c.hintedAt.isBefore(now.Add(-maxAge)) {
		return *servers
	}
	return nil
}

// mergeCacheNodes applies the addresses that sender has hinted. A cache node always names itself.
func (d *Dispatcher) mergeCacheNodes(set *cacheNodeSet, sender *server, isSource bool, addresses []string, now time.Time) {
	current := set.listServers(now, cacheNodeHintLifetime)
	if len(addresses) == 0 {
		// Any other node may just not have heard of the cache nodes.
		if len(current) > 0 && (isSource || slices.Contains(current, sender) || set.listServers(now, loadHintLifetime) == nil) {
			set.servers.Store(nil)
		}
		return
	}
	merged := append(make([]*server, 0, 2*keptCacheNodeCount), current...)
	for _, address := range addresses {
		if hinted := d.getServer(address); address != d.options.LocalAddress && !slices.Contains(merged, hinted) {
			merged = append(merged, hinted)
		}
	}
	merged = slices.DeleteFunc(merged, func(kept *server) bool {
		return kept == sender && !slices.Contains(addresses, sender.address)
	})
	slices.SortFunc(merged, func(left, right *server) int { return cmp.Compare(left.rank, right.rank) })
	if index := slices.IndexFunc(merged, func(kept *server) bool { return kept.isUnreachable(now) }); index >= 0 && len(merged) > keptCacheNodeCount {
		merged = slices.Delete(merged, index, index+1)
	}
	if merged = merged[:min(len(merged), keptCacheNodeCount)]; len(current) == 0 || !slices.Equal(merged, current) {
		set.servers.Store(new(append([]*server(nil), merged...)))
	}
	set.hintedAt.store(now)
}

type directRouteKey struct{}

// WithDirectRoute makes a node's dispatcher ignore hinted cache nodes for the requests under ctx. A node sets it for a
// request that another node has forwarded, so that stale hints cannot form a loop.
func WithDirectRoute(ctx context.Context) context.Context {
	return context.WithValue(ctx, directRouteKey{}, true)
}

// HasDirectRoute reports whether ctx derives from WithDirectRoute.
func HasDirectRoute(ctx context.Context) bool { return ctx.Value(directRouteKey{}) != nil }

// HasCacheNodes reports whether a recent reply has named cache nodes of the partition of config.
func (d *Dispatcher) HasCacheNodes(config *routing.Config) bool {
	return len(d.advancePartition(config).cacheNodes.listServers(time.Now(), cacheNodeHintLifetime)) > 0
}

// listCacheNodes returns the cache nodes that the operation should use instead of the sources.
func (o *operation) listCacheNodes(ctx context.Context, now time.Time) []*server {
	// A chunk fills its packets, so batching gains nothing. Only sources serve a standby.
	if method := o.call.method; o.partition == nil || method == wire.MethodPutChunk || method == wire.MethodExport || method == wire.MethodListRows || method == wire.MethodImport {
		return nil
	}
	servers := o.partition.cacheNodes.listServers(now, cacheNodeHintLifetime)
	if o.dispatcher.options.LocalAddress == "" {
		return servers
	}
	cache := o.dispatcher.readCache.Load()
	if cache == nil {
		return nil
	}
	addresses, isAssigned := (*cache).ListUpstreams(o.route.config.PartitionID)
	if !isAssigned && len(servers) > 0 && !HasDirectRoute(ctx) {
		return servers
	}
	servers = nil
	for _, address := range addresses {
		servers = append(servers, o.dispatcher.getServer(address))
	}
	return servers
}

// areSourcesShielded holds while the bucket's cache nodes work, however slowly. The callers of a hot bucket would
// overwhelm its sources.
func (o *operation) areSourcesShielded(now time.Time) bool {
	switch {
	case len(o.cacheNodes) == 0:
		return false
	case o.attemptCount == 0 || o.wasRefused:
		return true
	case len(o.outstanding) == 0:
		return false
	}
	isAlive := func(node *server) bool { return !node.aliveUntil.isBefore(now) }
	return slices.ContainsFunc(o.cacheNodes, isAlive) || slices.ContainsFunc(o.outstanding, isAlive)
}
