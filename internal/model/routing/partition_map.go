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
	if first.FirstVersion == second.FirstVersion && first.FirstVersion > 0 { // Disk format 2 has reused a lost name (R13).
		return CompareCreationTimes(first, second)
	}
	return cmp.Or(cmp.Compare(first.FirstVersion, second.FirstVersion), cmp.Compare(first.Version, second.Version))
}

// CompareCreationTimes orders buckets by creation time, and then by ID.
func CompareCreationTimes(first, second *Config) int {
	return cmp.Or(cmp.Compare(first.Settings.CreatedAt, second.Settings.CreatedAt), cmp.Compare(first.GetBucketID(), second.GetBucketID()))
}

// Overrides reports whether c, which may be nil, has taken the keys of other, a later partition of its bucket, under a
// higher version. Only a forced recovery does that, to a child that none of the child's sources knew.
func (c *Config) Overrides(other *Config) bool {
	return c.GetVersion() > other.Version && c.Interval.Start < other.Interval.Start && c.Interval.Contains(other.Interval.Start)
}

// PartitionMap holds one value for each known partition of one bucket, in key order. It is immutable.
//
// Partitions do not merge and keep their start. So of the known ones, only the last that starts at or before a routing
// key can cover it now, whatever an older config of another one says (R16). The map must hold no overridden partition.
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

// WithoutOverridden returns a map without the partitions that config overrides.
func (m PartitionMap[Value]) WithoutOverridden(config *Config, getConfig func(Value) *Config) PartitionMap[Value] {
	index, _ := slices.BinarySearch(m.starts, config.Interval.Start)
	for index < len(m.starts) && config.Interval.Contains(m.starts[index]) {
		if config.Overrides(getConfig(m.values[index])) {
			m = PartitionMap[Value]{slices.Concat(m.starts[:index], m.starts[index+1:]), slices.Concat(m.values[:index], m.values[index+1:])}
		} else {
			index++
		}
	}
	return m
}

// List returns the values in key order. The caller must not modify the slice.
func (m PartitionMap[Value]) List() []Value { return m.values }
