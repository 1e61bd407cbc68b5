package workload

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// partition is the keys of a bucket from start up to the next partition that this process knows. Requests are counted by
// the partitions that exist after the load.
type partition struct {
	bucket *bucket
	start  string
	// configs holds every config that has covered start, so those of the partition's ancestors come first.
	configs configLog
	// requestCounts counts the requests on the wire in each second of the measured load.
	requestCounts []atomic.Int32
	partitionChanges
}

// partitionChanges is what happened to the keys of a partition during the measured load. It is set after the load.
type partitionChanges struct {
	Moves  []*adminapi.Move
	Splits []timeSpan
}

// timeSpan is an interval on the history's clock.
type timeSpan struct{ Start, End int64 }

// partitionSet holds the known partitions of a bucket. It is safe for concurrent use.
type partitionSet struct {
	mutex      sync.Mutex // Serializes the changes of partitions and their configs.
	partitions atomic.Pointer[routing.PartitionMap[*partition]]
}

func (b *bucket) addRoot(secondCount int) {
	b.partitions.Store(new(routing.PartitionMap[*partition]{}.With("", &partition{bucket: b, requestCounts: make([]atomic.Int32, secondCount)})))
}

// listPartitions returns the partitions in key order. The caller must not modify the slice.
func (b *bucket) listPartitions() []*partition { return b.partitions.Load().List() }

func (b *bucket) getRoot() *partition { return b.listPartitions()[0] }

func (b *bucket) findPartition(routingKey string) *partition {
	return b.partitions.Load().Find(routingKey)
}

func (b *bucket) findKeyPartition(key string) *partition {
	partitions := b.listPartitions()
	if len(partitions) == 1 {
		return partitions[0]
	}
	return b.findPartition(partitions[1].configs.getNewest().Interval.ComputeRoutingKey(key))
}

// addConfig records a chosen config and the child that it carries. It reports whether config is new, or differs from the
// known config of its version.
func (b *bucket) addConfig(config *routing.Config, now int64) bool {
	start := config.Interval.Start
	if own := b.partitions.Load().Get(start); own != nil {
		if known := own.configs.findConfig(config.Version); known != nil {
			return !known.IsEqual(config)
		}
	}
	if child := config.GetCarriedChild(); child != nil {
		b.addConfig(child, now)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if previous := b.findPartition(start); previous.start != start {
		added := &partition{bucket: b, start: start, requestCounts: make([]atomic.Int32, len(previous.requestCounts))}
		added.configs.addConfig(seenConfig{config, now})
		for _, seen := range previous.configs.listConfigs() {
			if seen.Interval.Contains(start) {
				added.configs.addConfig(seen)
			}
		}
		b.partitions.Store(new(b.partitions.Load().With(start, added)))
	}
	for _, covered := range b.listPartitions() {
		if config.Interval.Contains(covered.start) {
			covered.configs.addConfig(seenConfig{config, now})
		}
	}
	return true
}

// hasCompleteMap reports whether the newest known configs cover each key exactly once.
func (b *bucket) hasCompleteMap() bool {
	start := ""
	for index, current := range b.listPartitions() {
		config := current.configs.getNewest()
		if config == nil || current.start != start || index > 0 && start == "" {
			return false
		}
		start = config.Interval.End
	}
	return start == ""
}

// listIntervals returns intervals that cover each key once: those of the partitions if all are known.
func (b *bucket) listIntervals() (intervals []routing.Interval) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasCompleteMap() {
		return []routing.Interval{{}}
	}
	for _, current := range b.listPartitions() {
		intervals = append(intervals, current.getKeys())
	}
	return intervals
}

// getKeys returns the partition's interval, according to its newest config.
func (p *partition) getKeys() routing.Interval { return p.configs.getNewest().Interval }

func (p *partition) String() string { return formatPartition(p.bucket, p.getKeys()) }

func formatPartition(target *bucket, keys routing.Interval) string {
	if keys.IsWhole() {
		return target.shortName
	}
	return target.shortName + " " + keys.String()
}

// findCopy returns the source on nodeID that stores the partition's keys under config, or nil. It may be a child source.
func (p *partition) findCopy(config *routing.Config, nodeID routing.NodeID) *routing.Source {
	if config.IsSplitting() && p.start >= config.Split.Point {
		config = config.GetChildView()
	}
	return config.FindSource(nodeID)
}

// listPartitions returns the known partitions of buckets.
func listPartitions(buckets []*bucket) (partitions []*partition) {
	partitions = slices.Grow(partitions, len(buckets))
	for _, current := range buckets {
		partitions = append(partitions, current.listPartitions()...)
	}
	return partitions
}
