package workload

import (
	"math"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
)

// findOutages returns the intervals in which faults left target without a quorum. It records those in which that is
// certain, so that the checker can require that writes were refused.
func (r *run) findOutages(target *partition, exposures []exposure) []interval {
	var outages []interval
	for index, first := range exposures {
		for _, second := range exposures[:index] {
			a, b := r.events[first.eventIndex], r.events[second.eventIndex]
			if !a.IsFault() || !b.IsFault() || a.node == b.node {
				continue
			}
			nodeIDs := []routing.NodeID{routing.NodeID(a.node), routing.NodeID(b.node)}
			overlap := first.intersect(second.interval)
			if overlap.start = max(overlap.start, r.findDependenceStart(target, nodeIDs)); overlap.start >= overlap.end {
				continue
			}
			outages = append(outages, overlap)
			outage := history.Outage{Bucket: target.bucket.name, Keys: target.getKeys(), Start: max(a.DownFrom, b.DownFrom), End: min(a.DownUpTo, b.DownUpTo)}
			if outage.Start < outage.End && isOutageCertain(target, nodeIDs, outage) {
				r.recordOutage(outage)
			}
		}
	}
	return outages
}

func (r *run) recordOutage(outage history.Outage) {
	r.recorder.addRecord(func(batch *history.History) { batch.Outages = append(batch.Outages, outage) })
}

func hasQuorumWithout(config *routing.Config, nodeIDs []routing.NodeID) bool {
	return config.HasQuorum(config.SelectSources(func(source *routing.Source) bool { return !slices.Contains(nodeIDs, source.NodeID) }))
}

// findDependenceStart returns the offset from which every quorum of target needed one of nodeIDs, or math.MaxInt64. A
// pending source is in no quorum, and the two ends of a move replace each other.
func (r *run) findDependenceStart(target *partition, nodeIDs []routing.NodeID) time.Duration {
	for index, seen := range r.listLoadConfigs(target) {
		config := seen.SelectQuorums(target.start)
		if hasQuorumWithout(config, nodeIDs) {
			continue
		} else if index == 0 {
			return math.MinInt64
		}
		start := int64(0)
		for _, nodeID := range nodeIDs {
			if source := config.FindSource(nodeID); source != nil {
				start = max(start, source.WriteFrom)
			}
		}
		return r.convertInterval(start, 0).start
	}
	return math.MaxInt64
}

// isOutageCertain reports whether target had no quorum without nodeIDs under a config from before outage, and no later
// move or split can have changed that.
func isOutageCertain(target *partition, nodeIDs []routing.NodeID, outage history.Outage) bool {
	var before *routing.Config
	for _, seen := range target.configs.listConfigs() {
		if seen.seenAt <= outage.Start {
			before = seen.Config
		}
	}
	if before == nil || hasQuorumWithout(before, nodeIDs) || before.PartitionID != target.configs.getNewest().PartitionID {
		return false
	}
	firstIndex := slices.IndexFunc(target.Moves, func(move *adminapi.Move) bool { return move.IsSameMove(adminapi.NewMove(before)) })
	if firstIndex < 0 || !before.IsMoving() {
		firstIndex++
	}
	return !slices.ContainsFunc(target.Moves[firstIndex:], func(move *adminapi.Move) bool {
		return (slices.Contains(nodeIDs, move.From) || slices.Contains(nodeIDs, move.To)) && move.RequestedAt.UnixNano() < outage.End
	})
}
