package dispatch

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// refreshInterval is the minimum time between two lookups of a partition whose sources do not answer.
const refreshInterval = 200 * time.Millisecond

// route is a config together with the client's record of each of its sources.
type route struct {
	config    *routing.Config
	servers   []*server // Parallel to config.Sources.
	partition *partitionState
}

// partitionState is what the client knows about one partition.
type partitionState struct {
	slowBodyAt    atomicTime // When a paced inline body last crossed the link slowly.
	bucket        *bucketState
	route         atomic.Pointer[route] // Never nil.
	cacheNodes    cacheNodeSet
	rounds        atomic.Pointer[roundSchedule] // nil until a source has asked for pacing.
	nextRefreshAt atomicTime
	usage         usageMeter
	forwarded     usageMeter // Of the requests that went through a forwarder.
	window        bucketWindow
	listings      listProgress
}

// bucketState holds the known partitions of one bucket. A later bucket with the name replaces it.
type bucketState struct {
	mutex      sync.Mutex // Serializes the changes of partitions and their routes.
	partitions atomic.Pointer[routing.PartitionMap[*partitionState]]
	state      atomic.Pointer[routing.Config] // Of any partition, with the latest status and settings. Never nil.
	isDeleted  atomic.Bool
}

func newBucketState(state *routing.Config) *bucketState {
	created := new(bucketState)
	created.state.Store(state)
	created.partitions.Store(new(routing.PartitionMap[*partitionState]))
	return created
}

// findNearestRoute returns the route of the last known partition that starts at or before routingKey, or nil.
func (b *bucketState) findNearestRoute(routingKey string) *route {
	if partition := b.partitions.Load().Find(routingKey); partition != nil {
		return partition.route.Load()
	}
	return nil
}

// findRoute returns the newest route that covers routingKey, or nil if the key has left for an unknown partition (R16).
func (b *bucketState) findRoute(routingKey string) *route {
	if nearest := b.findNearestRoute(routingKey); nearest != nil && nearest.config.Interval.Contains(routingKey) {
		return nearest
	}
	return nil
}

// getKeySpace returns the interval of all keys of the bucket.
func (b *bucketState) getKeySpace() routing.Interval {
	return routing.Interval{IsHashed: b.state.Load().Interval.IsHashed}
}

// computeLastVersion returns a version that the root of a deleted bucket has reached.
func (b *bucketState) computeLastVersion() uint64 {
	root := b.findNearestRoute("")
	switch {
	case root == nil:
		return 1
	case root.config.Status != routing.StatusDeleted:
		return root.config.Version + 1 // The deletion has a later version, which the client has not seen.
	}
	return root.config.Version
}

func (d *Dispatcher) createRoute(partition *partitionState, config *routing.Config) *route {
	created := &route{config: config, servers: make([]*server, len(config.Sources)), partition: partition}
	for index := range config.Sources {
		created.servers[index] = d.getServer(config.Sources[index].Address)
		if cell := config.Sources[index].Cell; cell != 0 {
			created.servers[index].cell.Store(uint32(cell))
		}
	}
	return created
}

// getRoute caches config, and returns the route of exactly that config, which need not be the newest.
func (d *Dispatcher) getRoute(config *routing.Config) *route {
	partition := d.advancePartition(config)
	if newest := partition.route.Load(); newest.config.PartitionID == config.PartitionID && newest.config.Version == config.Version {
		return newest
	}
	return d.createRoute(partition, config)
}

func (d *Dispatcher) findBucket(name string) *bucketState {
	if value, isFound := d.buckets.Load(name); isFound {
		return value.(*bucketState)
	}
	return d.reloadEvictedBucket(name)
}

// findKeyRoute returns the cached route of key in the live bucket called name, or nil.
func (d *Dispatcher) findKeyRoute(name, key string) *route {
	if bucket := d.findBucket(name); bucket != nil && !bucket.isDeleted.Load() {
		return bucket.findRoute(bucket.getKeySpace().ComputeRoutingKey(key))
	}
	return nil
}

// AdvanceConfig caches config unless the cache holds the same version or a higher one.
func (d *Dispatcher) AdvanceConfig(config *routing.Config) { d.advancePartition(config) }

// GetNewestConfig returns known, or a newer cached config of its bucket that is no older than any under which this
// dispatcher has had routingKey served.
func (d *Dispatcher) GetNewestConfig(known *routing.Config, routingKey string) *routing.Config {
	if nearest := d.advancePartition(known).bucket.findNearestRoute(routingKey); nearest != nil {
		return nearest.config
	}
	return known
}

// getBucket returns the state of the bucket of config. If a later bucket has the name, that state is deleted and not cached.
func (d *Dispatcher) getBucket(config *routing.Config) *bucketState {
	for {
		current, order := d.findBucket(config.Name), 1
		if current != nil {
			if order = routing.CompareBuckets(config, current.state.Load()); order == 0 {
				return current
			}
		}
		created := newBucketState(config)
		switch {
		case order < 0:
			created.isDeleted.Store(true)
			return created
		case current == nil:
			d.buckets.LoadOrStore(config.Name, created)
		case d.buckets.CompareAndSwap(config.Name, current, created):
			current.isDeleted.Store(true)
		}
	}
}

// advancePartition caches config and the child that it carries, and returns the state of its partition.
func (d *Dispatcher) advancePartition(config *routing.Config) *partitionState {
	bucket := d.getBucket(config)
	if partition := bucket.partitions.Load().Get(config.Interval.Start); partition != nil && partition.route.Load().config.Version >= config.Version {
		return partition
	}
	if child := config.GetCarriedChild(); child != nil {
		d.advancePartition(child)
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	// The version orders the states of disk format 1, which have no version of their own.
	if held := bucket.state.Load(); cmp.Or(cmp.Compare(config.StateVersion, held.StateVersion), cmp.Compare(config.Version, held.Version)) > 0 {
		bucket.state.Store(config)
	}
	if config.Status == routing.StatusDeleted {
		bucket.isDeleted.Store(true)
	}
	partitions := bucket.partitions.Load().WithoutOverridden(config, func(known *partitionState) *routing.Config { return known.route.Load().config })
	partition := partitions.Get(config.Interval.Start)
	if partition == nil {
		partition = &partitionState{bucket: bucket}
		partition.route.Store(d.createRoute(partition, config))
		if nearest := bucket.findNearestRoute(config.Interval.Start); nearest == nil || !nearest.config.Overrides(config) {
			partitions = partitions.With(config.Interval.Start, partition)
		}
	} else if partition.route.Load().config.Version < config.Version {
		partition.route.Store(d.createRoute(partition, config))
	}
	bucket.partitions.Store(&partitions)
	return partition
}
