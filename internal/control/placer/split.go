package placer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// A partition splits above maxPartitionBytes or maxPartitionObjects, which keeps a move or a repair to minutes.
	maxPartitionBytes   = 64 << 30
	maxPartitionObjects = adminapi.DefaultSplitObjects
	// It also splits above a part of the median disk, so that one bucket can fill the disks evenly.
	partitionsPerDisk = 16
	// Partitions never merge, so no limit may be lower than these.
	minPartitionBytes   = 1 << 20
	minPartitionObjects = 100
	// The placer starts no split of a partition for minAbortCooldown after a fault has aborted one, and doubles that with each
	// further abort. maxAbortCooldown also applies after an operator's abort.
	minAbortCooldown = 4 * time.Second
	maxAbortCooldown = time.Minute
	// sizeCheckInterval, times the number of partitions, passes between checks that find none oversized. Checking one takes about 1 µs.
	sizeCheckInterval = 100 * time.Microsecond
)

// sizeLimit is the size above which a partition splits.
type sizeLimit struct{ byteCount, objectCount int64 }

func computeSizeLimit(view monitor.View, limits adminapi.Limits) sizeLimit {
	var capacities []int64
	for _, node := range view {
		if node.HasReport() {
			capacities = append(capacities, node.GetCapacityBytes())
		}
	}
	byteCount := int64(maxPartitionBytes)
	if slices.Sort(capacities); len(capacities) > 0 {
		byteCount = min(byteCount, max(capacities[len(capacities)/2]/partitionsPerDisk, minPartitionBytes))
	}
	return sizeLimit{cmp.Or(limits.SplitBytes, byteCount), cmp.Or(limits.SplitObjects, maxPartitionObjects)}
}

// computeFill returns the size of load as a multiple of the limit.
func (l sizeLimit) computeFill(load monitor.Load) float64 {
	return max(float64(load.EstimateObjectBytes())/float64(l.byteCount), float64(load.ObjectCount)/float64(l.objectCount))
}

// planSizeSplits splits the partitions above the size limit, the largest first.
func (p *pass) planSizeSplits() {
	if p.limits.AreSplitsDisabled || p.Now.Sub(p.memory.undersizedAt).Abs() < time.Duration(len(p.Configs))*sizeCheckInterval {
		return
	}
	type oversized struct {
		config *routing.Config
		fill   float64
	}
	var partitions []oversized
	for _, config := range p.Configs {
		if load := p.GetLoad(config); load.ObjectCount > 1 && p.sizeLimit.computeFill(load) > 1 {
			partitions = append(partitions, oversized{config, p.sizeLimit.computeFill(load)})
		}
	}
	if len(partitions) == 0 {
		p.memory.undersizedAt = p.Now
	}
	slices.SortFunc(partitions, func(left, right oversized) int { return cmp.Compare(right.fill, left.fill) })
	for _, partition := range partitions[:min(len(partitions), maxFailedSearchCount)] {
		p.countMoves()
		p.advanceSplit(pointQuery{config: partition.config, isBySize: true, sizeLimit: p.sizeLimit})
	}
}

// isIdle reports whether the placer may start a move or a split of config's partition that no fault or operator requires.
func (p *pass) isIdle(config *routing.Config) bool {
	return config.PartitionID != routing.SystemBucketID && !p.isTaken[config.PartitionID] && !p.isDeferred(config.PartitionID) &&
		len(p.actions) < maxActionCount && config.GetSplitStep() == routing.SplitNone && p.GetHealth(config) == adminapi.HealthOK
}

// hasEndedWithin reports whether the move or split of record ended less than duration ago.
func (p *pass) hasEndedWithin(record routing.MoveRecord, duration time.Duration) bool {
	return record.EndedAt != 0 && p.Now.Sub(time.Unix(0, record.EndedAt)).Abs() < duration
}

// abortBackoff follows the last aborted split of a partition that the placer has tried to split again.
type abortBackoff struct {
	childID  routing.PartitionID
	cooldown time.Duration
	seenAt   time.Time
}

func (p *pass) isInAbortCooldown(config *routing.Config) bool {
	if config.Split == nil || config.Split.Record.AbortReason == "" {
		return false
	} else if config.Split.Record.AbortReason == routing.OperatorAbortReason {
		return p.hasEndedWithin(config.Split.Record, maxAbortCooldown)
	}
	backoffs := p.memory.abortBackoffs
	if backoffs[config.PartitionID].childID != config.Split.ChildID {
		maps.DeleteFunc(backoffs, func(_ routing.PartitionID, old abortBackoff) bool { return p.Now.Sub(old.seenAt) > time.Hour })
		cooldown := min(max(2*backoffs[config.PartitionID].cooldown, minAbortCooldown), maxAbortCooldown)
		backoffs[config.PartitionID] = abortBackoff{config.Split.ChildID, cooldown, p.Now}
	}
	return p.hasEndedWithin(config.Split.Record, backoffs[config.PartitionID].cooldown)
}

// advanceSplit starts the search for a partition's split point, or the split once the search has found one. It returns false
// if the partition cannot split now.
func (p *pass) advanceSplit(query pointQuery) bool {
	config := query.config
	if p.limits.AreSplitsDisabled || !p.isIdle(config) || p.isInAbortCooldown(config) ||
		slices.ContainsFunc(config.Sources, func(source routing.Source) bool { return p.isAtLimit(source.NodeID) }) {
		return false
	}
	search := p.memory.findSearch(query)
	if search != nil && search.isDone && (!search.isFound || search.point.IsRising && p.countSmallPartitions(config) >= maxRisingPartitionCount) {
		return false
	}
	child := placement.Child{ByteCount: p.GetLoad(config).EstimateDiskBytes() / 2, Load: p.loads[config.PartitionID] / 2}
	if search != nil && search.isDone && query.isBySize {
		child.ByteCount = int64(float64(search.byteCount) * search.point.ChildShare)
	} else if search != nil && search.isDone {
		child.Load *= 2 * search.point.ChildShare
	}
	if _, err := placement.FindChildNodes(p.candidates, config, child); err != nil {
		return false
	}
	p.isTaken[config.PartitionID], p.isSplitPlanned[config.PartitionID], p.hasPolicyWork = true, true, true
	switch {
	case search == nil:
		p.queries = append(p.queries, query)
	case search.isDone:
		p.startSplit(query, search.point.RoutingKey, child)
	}
	return true
}

// startSplit adds an action that starts a split unless the partition has changed since the query.
func (p *pass) startSplit(query pointQuery, point string, child placement.Child) {
	config, now := query.config, p.Now.UnixNano()
	child.SiblingCounts = p.getSiblingCounts(config.GetBucketID())
	destinations, err := placement.ChooseChildSources(p.candidates, config, child)
	if err != nil {
		return
	}
	p.occupySplitNodes(config, destinations)
	p.addLoad(config, -child.Load)
	load := p.GetLoad(config)
	reason := fmt.Sprintf("split at %q: the partition has %d objects of %d bytes", point, load.ObjectCount, load.ByteCount)
	if !query.isBySize {
		reason, p.memory.relievedAt = fmt.Sprintf("split at %q: the partition draws a load of %.0f", point, p.loads[config.PartitionID]), p.Now
	}
	p.memory.dropSearch(query)
	p.actions = append(p.actions, action{partitionID: config.PartitionID, reason: reason, plan: func(current *routing.Config) (*routing.Config, error) {
		if !canStartPlannedSplit(current, config) {
			return nil, nil
		}
		return current.StartSplit(point, destinations, now)
	}})
}

// canStartPlannedSplit reports whether a split that was planned for the config planned also applies to current.
func canStartPlannedSplit(current, planned *routing.Config) bool {
	return hasSameSources(current, planned) && current.Interval == planned.Interval && current.GetSplitStep() == routing.SplitNone
}

func (p *pass) getSiblingCounts(bucketID routing.PartitionID) map[routing.NodeID]int {
	if p.siblingCounts[bucketID] == nil {
		p.siblingCounts[bucketID] = p.CountBucketSources(bucketID)
	}
	return p.siblingCounts[bucketID]
}

// maxRisingPartitionCount bounds the small partitions of a bucket whose keys rise with time. Its requests follow the
// newest keys, so each split by load there helps only for a while.
const maxRisingPartitionCount = 8

// countSmallPartitions returns how many partitions of config's bucket are too small to have split by size.
func (p *pass) countSmallPartitions(config *routing.Config) (count int) {
	for _, other := range p.Configs {
		if other.GetBucketID() == config.GetBucketID() && p.sizeLimit.computeFill(p.GetLoad(other)) < 0.25 {
			count++
		}
	}
	return count
}

// planSplitAbort aborts the split of config if a source of its child is on a node that drains, is dead or stays nearly full.
func (p *pass) planSplitAbort(config *routing.Config) {
	view, now := config.GetChildView(), p.Now.UnixNano()
	for index := len(config.Sources); index < len(view.Sources); index++ {
		nodeID := view.Sources[index].NodeID
		reason := fmt.Sprintf("the child's node %s is draining or dead", nodeID)
		if _, isEvacuated := p.evacuations[nodeID]; !isEvacuated {
			if reason = fmt.Sprintf("the disk of the child's node %s is nearly full", nodeID); !p.IsStalled(view, index) {
				continue
			}
		}
		if len(p.actions) < maxActionCount && !p.isDeferred(config.PartitionID) {
			p.actions = append(p.actions, action{partitionID: config.PartitionID, nodeID: nodeID, plan: func(current *routing.Config) (*routing.Config, error) {
				if !current.IsSplitting() || !current.HasChild(view.PartitionID) {
					return nil, nil
				}
				return current.AbortSplit(reason, now)
			}})
		}
		return
	}
}
