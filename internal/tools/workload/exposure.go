package workload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// affectedTail is how long a partition stays affected after an event.
const affectedTail = 2 * time.Second

// interval is a closed interval of offsets from the start of the measured load.
type interval struct{ start, end time.Duration }

func (i interval) contains(offset time.Duration) bool { return offset >= i.start && offset <= i.end }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) intersect(other interval) interval {
	return interval{max(i.start, other.start), min(i.end, other.end)}
}

// exposure is an interval in which an event affects a partition, without affectedTail.
type exposure struct {
	interval
	eventIndex int
}

func (r *run) convertInterval(start, end int64) interval {
	origin := r.convertOffset(0)
	return interval{time.Duration(start - origin), time.Duration(end - origin)}
}

// getMoveInterval returns the time from the request of move until shard 0 learned of its end. A move that the cluster
// started by itself has the times of the servers' clocks. One that has not ended lasts until now.
func (r *run) getMoveInterval(target *partition, move *adminapi.Move) interval {
	for _, event := range r.events {
		for _, planned := range event.moves {
			if planned.bucket == target.bucket && planned.AcceptedAt == move.RequestedAt.UnixNano() {
				return r.convertInterval(planned.RequestedAt, cmp.Or(planned.EndedAt, r.getTime()))
			}
		}
	}
	if move.State == adminapi.MoveRunning {
		return r.convertInterval(move.RequestedAt.UnixNano(), r.getTime())
	}
	return r.convertInterval(move.RequestedAt.UnixNano(), move.EndedAt.UnixNano())
}

// listExposures returns when each event affected target, according to the configs that this process saw.
func (r *run) listExposures(target *partition) []exposure {
	var exposures []exposure
	moves := slices.Clone(target.Moves)
	for index, event := range r.events {
		addExposure := func(affected interval) {
			if affected.start <= affected.end {
				exposures = append(exposures, exposure{affected, index})
			}
		}
		switch span := r.convertInterval(event.Start, event.End); {
		case event.IsFault():
			span = r.convertInterval(event.Start, max(event.End, r.findRecoveryTime(event, target)))
			addExposure(span.intersect(r.findResidence(target, event.node)))
		case event.IsDirected() && r.catalog.findBucket(event.Bucket) != target.bucket:
		case event.Action == spec.ActionSplit:
			if r.catalog.findBucket(event.Bucket) == target.bucket && slices.ContainsFunc(event.SplitKeys, func(keys routing.Interval) bool { return keys.Contains(target.start) }) {
				addExposure(span)
			}
		case event.IsClientEvent():
			addExposure(span)
		default:
			for position, observed := range moves {
				if event.hasCausedMove(target, observed) {
					addExposure(r.getMoveInterval(target, observed))
					moves = slices.Delete(moves, position, position+1)
					break
				}
			}
		}
	}
	return exposures
}

func (e *plannedEvent) hasCausedMove(target *partition, observed *adminapi.Move) bool {
	from, to := string(observed.From), string(observed.To)
	return slices.Contains(e.drainedNodes, from) || e.Action == spec.ActionMove && target.bucket.isChangePlanned.Load() &&
		slices.ContainsFunc(e.moves, func(move *plannedMove) bool {
			return move.bucket == target.bucket && move.keys.Contains(target.start) && move.from == from && move.to == to &&
				(move.AcceptedAt == 0 || move.AcceptedAt == observed.RequestedAt.UnixNano())
		})
}

// findRecoveryTime returns when the copy of target's keys on the node of event voted again, or 0.
func (r *run) findRecoveryTime(event *plannedEvent, target *partition) (recoveredAt int64) {
	for _, seen := range r.listLoadConfigs(target) {
		recoveredAt = max(recoveredAt, event.RecoveryTimes[seen.PartitionID])
	}
	return recoveredAt
}

// findResidence returns the interval from the first to the last config of target that lists nodeID. It may be empty.
func (r *run) findResidence(target *partition, nodeID string) interval {
	residence, versions := interval{math.MaxInt64, math.MinInt64}, r.listLoadConfigs(target)
	for index, seen := range versions {
		source := target.findCopy(seen.Config, routing.NodeID(nodeID))
		if source == nil {
			continue
		}
		current := interval{math.MinInt64, math.MaxInt64}
		if index > 0 && seen.Move.To == source.NodeID {
			current.start = r.convertInterval(seen.Move.RequestedAt, 0).start
		} else if index > 0 { // The window of a child source opens with the request of the split.
			current.start = r.convertInterval(source.WriteFrom, 0).start
		}
		if index+1 < len(versions) {
			next := versions[index+1]
			if current.end = r.convertInterval(0, next.seenAt).end; string(next.Move.From) == nodeID && next.Move.EndedAt != 0 {
				current.end = min(current.end, r.convertInterval(0, next.Move.EndedAt).end)
			}
		}
		residence = interval{min(residence.start, current.start), max(residence.end, current.end)}
	}
	return residence
}

// listMoveReports returns every move that began during the measured load.
func (r *run) listMoveReports() []report.Move {
	var moves []report.Move
	indexes := map[*bucket]map[int64]int{} // Into moves, by the time of the request. A later split shares a move among partitions.
	for _, target := range listPartitions(r.catalog.buckets) {
		for _, move := range target.Moves {
			objectCount := target.bucket.estimateObjectCount(target.getKeys())
			byteCount := int64(objectCount) * target.bucket.group.Size.Mean
			if index, isListed := indexes[target.bucket][move.RequestedAt.UnixNano()]; isListed {
				moves[index].ObjectCount += objectCount
				moves[index].ByteCount += byteCount
				continue
			} else if indexes[target.bucket] == nil {
				indexes[target.bucket] = map[int64]int{}
			}
			indexes[target.bucket][move.RequestedAt.UnixNano()] = len(moves)
			span := r.getMoveInterval(target, move)
			moves = append(moves, report.Move{Bucket: target.bucket.shortName, PartitionStart: target.start, From: string(move.From), To: string(move.To),
				State: string(move.State), ObjectCount: objectCount, ByteCount: byteCount, Start: span.start,
				Duration: span.end - span.start, IsScheduled: move.ScheduledAt.After(move.RequestedAt),
				VerifiedCount: move.VerifiedCount, GapCount: move.GapCount})
			if index := slices.IndexFunc(r.events, func(event *plannedEvent) bool { return event.hasCausedMove(target, move) }); index >= 0 {
				moves[len(moves)-1].Event = r.events[index].Name
			}
		}
	}
	return moves
}
