package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// checkOwners checks the part of promise 4 that spans partitions: each key has one owner at a time, and the numbers of the
// configs that cover it only rise (R14). So a partition keeps its start and never regains a key, no two share a start,
// and every config of a child has a higher number than any other partition's config that covers the child's start.
func checkOwners(configs map[configKey]*routing.Config, verdict *Verdict) {
	sorted := slices.SortedFunc(maps.Values(configs), func(a, b *routing.Config) int {
		return cmp.Or(cmp.Compare(a.PartitionID, b.PartitionID), cmp.Compare(a.Version, b.Version))
	})
	firstConfigs := map[routing.PartitionID][]*routing.Config{} // Of each partition, by bucket ID.
	for index, config := range sorted {
		if index == 0 || sorted[index-1].PartitionID != config.PartitionID {
			firstConfigs[config.GetBucketID()] = append(firstConfigs[config.GetBucketID()], config)
		} else if previous := sorted[index-1]; !isPrefix(config.Interval, previous.Interval) {
			verdict.addViolation("the interval of %s is no lower part of that of its predecessor %s", config, previous)
		}
	}
	for _, config := range sorted {
		for _, other := range firstConfigs[config.GetBucketID()] {
			if other.PartitionID != config.PartitionID && config.Interval.Contains(other.Interval.Start) && config.Version >= other.Version {
				verdict.addViolation("key %q has two owners: %s and %s", other.Interval.Start, config, other)
			}
		}
	}
}

// isPrefix reports whether part is whole, or a lower part of it.
func isPrefix(part, whole routing.Interval) bool {
	return part == whole || part.Start == whole.Start && part.IsHashed == whole.IsHashed && part.End != "" && whole.Contains(part.End)
}
