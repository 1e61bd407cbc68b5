package routing

import (
	"cmp"
	"slices"
	"sort"
)

// CompareBuckets orders configs by the succession of the buckets that have had their name. It returns 0 for the
// partitions of one bucket. Buckets of disk format 1 have no first version, but their successors continue their numbers.
func CompareBuckets(first, second *Config) int {
	if first.GetBucketID() == second.GetBucketID() {
		return 0
	}
	return cmp.Or(cmp.Compare(first.FirstVersion, second.FirstVersion), cmp.Compare(first.Version, second.Version))
}

// PartitionMap holds one value for each known partition of one bucket, in key order. It is immutable.
//
// Partitions do not merge and keep their start. So of the known ones, only the last that starts at or before a routing
// key can cover it now, whatever an older config of another one says (R16).
type PartitionMap[Value any] struct {
	starts []string
	values []Value
}

// Find returns the value of the last partition that starts at or before routingKey, or the zero Value.
func (m PartitionMap[Value]) Find(routingKey string) (value Value) {
	if count := sort.Search(len(m.starts), func(index int) bool { return m.starts[index] > routingKey }); count > 0 {
		return m.values[count-1]
	}
	return value
}

// Get returns the value of the partition that starts at start, or the zero Value.
func (m PartitionMap[Value]) Get(start string) (value Value) {
	if index, isFound := slices.BinarySearch(m.starts, start); isFound {
		return m.values[index]
	}
	return value
}

// With returns a map in which the partition that starts at start has value.
func (m PartitionMap[Value]) With(start string, value Value) PartitionMap[Value] {
	index, isFound := slices.BinarySearch(m.starts, start)
	if !isFound {
		return PartitionMap[Value]{slices.Insert(slices.Clip(m.starts), index, start), slices.Insert(slices.Clip(m.values), index, value)}
	}
	m.values = slices.Clone(m.values)
	m.values[index] = value
	return m
}

// List returns the values in key order. The caller must not modify the slice.
func (m PartitionMap[Value]) List() []Value { return m.values }
