package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// bucketRecord is what the monitor knows about all partitions of one bucket. The monitor's mutex guards it.
type bucketRecord struct {
	configs   []*routing.Config // Every chosen config, in the order of observation.
	deletedAt time.Time         // Zero until the root is deleted.
	// confirmed holds the highest version of each key that a client has written or read.
	confirmed map[string]confirmedWrite
	states    []stateConfirmation
}

// isLive reports whether the bucket is called name, and was not known to be deleted before instant.
func (b *bucketRecord) isLive(name string, instant time.Time) bool {
	return b.configs[0].Name == name && (b.deletedAt.IsZero() || !b.deletedAt.Before(instant))
}

// addToBucket checks a new config against all others of its bucket.
func (m *monitor) addToBucket(config *routing.Config) {
	bucket := m.buckets[config.GetBucketID()]
	if bucket == nil {
		bucket = &bucketRecord{confirmed: map[string]confirmedWrite{}}
		m.buckets[config.GetBucketID()] = bucket
	}
	for _, other := range bucket.configs {
		m.checkSuccession(config, other)
		m.checkSuccession(other, config)
	}
	if bucket.configs = append(bucket.configs, config); config.IsRoot() && config.Status == routing.StatusDeleted {
		bucket.deletedAt = time.Now()
		m.checkSealed(bucket, config)
	}
}

// checkSuccession checks two configs of one bucket. A key only ever passes to a partition with a higher start, and under
// a higher version (R14). A partition's state only advances, and is one that the root has had (R17).
func (m *monitor) checkSuccession(first, second *routing.Config) {
	switch isSamePartition := first.PartitionID == second.PartitionID; {
	case !isSamePartition && first.Interval.Contains(second.Interval.Start) && first.Version >= second.Version:
		m.reportLocked("routing key %q has two owners: %v and %v", second.Interval.Start, first, second)
	case isSamePartition && first.Version < second.Version && first.StateVersion > second.StateVersion:
		m.reportLocked("the state version fell from %d in %v to %d in %v", first.StateVersion, first, second.StateVersion, second)
	case first.IsRoot() && !second.IsRoot() && first.Version == second.StateVersion && (first.Status != second.Status || first.Settings != second.Settings):
		m.reportLocked("%v has state version %d, but not the state of %v", second, second.StateVersion, first)
	}
}

// findOwner returns the newest config that covers key in a bucket, or nil if the monitor has seen none.
func (m *monitor) findOwner(bucketID routing.PartitionID, key string) (owner *routing.Config) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, config := range m.buckets[bucketID].configs {
		if config.Version > owner.GetVersion() && config.Interval.ContainsKey(key) {
			owner = config
		}
	}
	return owner
}

// findServingConfigs returns the config of each bucket that a reply with configVersion may refer to, for a request on key
// that began at start. A node that knows of a split but not of its child names the parent, so the config may end before key.
// There are several only if the name was created again during the request.
func (m *monitor) findServingConfigs(name string, configVersion uint64, key string, start time.Time) (configs []*routing.Config) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bucket := range m.buckets {
		if !bucket.isLive(name, start) {
			continue
		}
		var nearest *routing.Config
		for _, config := range bucket.configs {
			if config.Version == configVersion && config.Interval.Start <= config.Interval.ComputeRoutingKey(key) &&
				(nearest == nil || nearest.Interval.Start < config.Interval.Start) {
				nearest = config
			}
		}
		if nearest != nil {
			configs = append(configs, nearest)
		}
	}
	return configs
}

// findStaleConfig returns the oldest config that has covered the keys of newest, and is at most lag versions behind it.
func (m *monitor) findStaleConfig(newest *routing.Config, lag uint64) *routing.Config {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldest := newest
	if bucket := m.buckets[newest.GetBucketID()]; bucket != nil {
		for _, config := range bucket.configs {
			if config.Version < oldest.Version && config.Version+lag >= newest.Version && config.Interval.Contains(newest.Interval.Start) {
				oldest = config
			}
		}
	}
	return oldest
}

// listPartitions returns the newest config of each partition of a bucket, in key order.
func (m *monitor) listPartitions(bucketID routing.PartitionID) []*routing.Config {
	configs := slices.DeleteFunc(m.listNewestConfigs(), func(config *routing.Config) bool { return config.GetBucketID() != bucketID })
	slices.SortFunc(configs, func(first, second *routing.Config) int {
		return strings.Compare(first.Interval.Start, second.Interval.Start)
	})
	return configs
}

// listPartitionsOf returns the partitions that have ever listed a node. A child counts from the start of its split.
func (m *monitor) listPartitionsOf(nodeID routing.NodeID) (partitionIDs []routing.PartitionID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, config := range m.configs {
		if config.FindIndex(nodeID) >= 0 {
			partitionIDs = append(partitionIDs, config.PartitionID)
		} else if view := config.GetChildView(); view != nil && view.FindIndex(nodeID) >= 0 {
			partitionIDs = append(partitionIDs, view.PartitionID)
		}
	}
	return partitionIDs
}

// describeSplitEvents names the step of a split that next takes, and what else has happened during one.
func describeSplitEvents(previous, next *routing.Config) (names []string) {
	if previous == nil {
		return nil
	}
	before, after := previous.GetSplitStep(), next.GetSplitStep()
	addName := func(isTrue bool, name string) {
		if isTrue {
			names = append(names, name)
		}
	}
	isCommit, isSameStep, during := before != after && after == routing.SplitCommitted, before == after && after != routing.SplitNone, " during a "+before.String()+" split"
	addName(before != after && after != routing.SplitNone, "split "+after.String())
	addName(previous.IsSplitting() && after == routing.SplitNone, "split aborted while "+before.String())
	addName(before == routing.SplitCommitted && after == routing.SplitNone, "split settled")
	addName(isCommit && !next.IsRoot(), "split of a child committed")
	addName(isCommit && previous.Interval.End != "", "split of a bounded interval committed")
	addName(isCommit && next.Interval.IsHashed, "split of a hashed bucket committed")
	addName(isSameStep && previous.Settings != next.Settings, "settings changed"+during)
	addName(isSameStep && previous.Status != next.Status, "status changed"+during)
	addName(isSameStep && next.SelectSources(isRecovering) != 0, "recovery"+during)
	addName(isSameStep && next.IsMoving(), "move"+during)
	addName(!next.IsRoot() && previous.IsMoving() && !next.IsMoving() && next.Move.AbortReason == "", "move of a child committed")
	addName(next.IsRoot() && !next.Interval.IsWhole() && previous.Status != next.Status, "status of a split bucket changed to "+next.Status.String())
	addName(!next.IsRoot() && previous.Settings != next.Settings, "settings adopted by a child")
	return names
}

func isRecovering(source *routing.Source) bool { return source.IsRecovering }
