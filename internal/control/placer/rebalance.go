package placer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// minPacedRequestRate is the mean requests per second and node from which a rebalance starts its moves gradually.
const minPacedRequestRate = 10

// RebalanceRecord is the directory's record of the rebalance in progress. The plan is only in the leader's memory; a new
// leader plans again from what has moved so far.
type RebalanceRecord struct {
	ID       uint64 `json:",string"`
	SwitchAt int64  // Unix nanoseconds; 0 means at once.
}

// rebalance is the execution of one plan.
type rebalance struct {
	record  RebalanceRecord
	moves   []*plannedMove // Those that have not ended, in the order of the plan.
	tracker progressTracker
	// hasCellUpdates is set while partitions that need no move still list outdated cells.
	hasCellUpdates bool
	// planWaitReason is set while a rebalance that this placer has taken over at adoptedAt has no plan.
	planWaitReason string
	adoptedAt      time.Time
	omittedCount   int // The partitions that the plan after such a takeover has left out.
	skippedCount   int // The moves that have ended with their source in place.
	skippedExample string
}

type plannedMove struct {
	placement.Move
	started *routing.Config // A config in which the move is running, or nil before it starts.
}

// PlanRebalance returns the plan for snapshot. It leaves out the nodes that are down, dead or draining. The system bucket
// only spreads over the zones, because it would outweigh the users' buckets in a cluster that holds little data.
func PlanRebalance(snapshot *monitor.Snapshot) placement.Plan {
	evacuations := findEvacuations(snapshot)
	buckets := make([]placement.Bucket, 0, len(snapshot.Configs))
	var systemMoves []placement.Move
	for _, config := range snapshot.Configs {
		load := snapshot.GetLoad(config)
		bucket := placement.Bucket{ID: config.PartitionID, ByteCount: load.ByteCount, RequestRate: load.RequestRate, IsPinned: isPinned(snapshot, config, evacuations)}
		for index := range monitor.SelectFinalSources(config).All() {
			source := &config.Sources[index]
			bucket.Sources = append(bucket.Sources, routing.Destination{NodeID: source.NodeID, Address: source.Address, Zone: source.Zone})
		}
		if config.PartitionID != routing.SystemBucketID {
			buckets = append(buckets, bucket)
		} else if !bucket.IsPinned {
			systemMoves = planZoneSpread(snapshot, config)
		}
	}
	slices.SortFunc(buckets, func(left, right placement.Bucket) int { return cmp.Compare(left.ID, right.ID) })
	plan := placement.PlanRebalance(snapshot.ListLiveCandidates(), buckets)
	plan.Moves = append(systemMoves, plan.Moves...)
	return plan
}

// isPinned reports whether a plan must leave config where it is.
func isPinned(snapshot *monitor.Snapshot, config *routing.Config, evacuations map[routing.NodeID]evacuation) bool {
	for index := range monitor.SelectFinalSources(config).All() {
		if _, isEvacuated := evacuations[config.Sources[index].NodeID]; isEvacuated {
			return true
		}
	}
	// An earlier plan may have needed further moves of a bucket that it is moving, so this plan may queue them again.
	health := snapshot.GetHealth(config)
	return health != adminapi.HealthOK && (health != adminapi.HealthMoving || !isMovingForRebalance(config))
}

// planZoneSpread returns the moves that spread the sources of config evenly over the zones and hosts. Unlike
// placement.PlanRebalance, it also moves sources off nodes that are no candidates, as the dedicated ones of the system bucket.
func planZoneSpread(snapshot *monitor.Snapshot, config *routing.Config) (moves []placement.Move) {
	planned := &routing.Config{Name: config.Name}
	for index := range monitor.SelectFinalSources(config).All() {
		planned.Sources = append(planned.Sources, config.Sources[index])
	}
	measureOverlap := func(source routing.Source) int {
		return placement.MeasureOverlap(planned, source.NodeID, placement.GetLocation(source.Zone, source.Address))
	}
	for candidates, load := snapshot.ListLiveCandidates(), snapshot.GetLoad(config); ; {
		from := slices.MaxFunc(planned.Sources, func(left, right routing.Source) int { return cmp.Compare(measureOverlap(left), measureOverlap(right)) })
		destination, err := placement.ChooseReplacement(candidates, planned, from.NodeID, load.EstimateDiskBytes())
		if err != nil || placement.MeasureOverlap(planned, from.NodeID, destination.GetLocation()) >= measureOverlap(from) {
			return moves
		}
		moves = append(moves, placement.Move{PartitionID: config.PartitionID, From: from.NodeID, To: destination.NodeID, ByteCount: load.ByteCount})
		moved := planned.FindSource(from.NodeID)
		moved.NodeID, moved.Address, moved.Zone = destination.NodeID, destination.Address, destination.Zone
	}
}

// listStartedMoves returns the running moves in snapshot that a rebalance started.
func listStartedMoves(snapshot *monitor.Snapshot) []*plannedMove {
	var moves []*plannedMove
	for _, config := range snapshot.Configs {
		if isMovingForRebalance(config) {
			moves = append(moves, &plannedMove{placement.Move{PartitionID: config.PartitionID, From: config.Move.From, To: config.Move.To}, config})
		}
	}
	return moves
}

// newRebalance returns an execution that waits for the moves that earlier plans have started, and starts those of plan.
func newRebalance(record RebalanceRecord, snapshot *monitor.Snapshot, plan placement.Plan) *rebalance {
	result := &rebalance{record: record, moves: listStartedMoves(snapshot)}
	for _, move := range plan.Moves {
		result.moves = append(result.moves, &plannedMove{Move: move})
	}
	return result
}

// planRebalance drops the moves of current that have ended or become impossible, and starts those that fit the limits.
// A move that is aborted is not started again.
func (p *pass) planRebalance(current *rebalance) {
	p.countMoves()
	configs, startLimit, startCounts := indexConfigs(p.Configs), p.computeStartLimit(), map[routing.NodeID]int{}
	advanceMove := func(move *plannedMove) (hasEnded bool) {
		config, destination := configs[move.PartitionID], p.byID[move.To]
		switch {
		case config == nil:
			return true
		case move.started != nil:
			p.isTaken[move.PartitionID] = true
			return config.Version >= move.started.Version && !isRunning(config, move.started.Move)
		case destination == nil:
			return true
		case p.isTaken[move.PartitionID]:
			return false
		}
		p.isTaken[move.PartitionID] = true // Its later moves wait for this one.
		switch {
		case len(p.actions) >= maxActionCount || p.isDeferred(move.PartitionID):
		case p.limits.MovesPerNode == 0:
			p.waitReasons[""] = pausedReason
		case destination.IsBusy || p.isAtLimit(move.From) || max(startCounts[move.From], startCounts[move.To]) >= startLimit:
		case destination.IsDown:
			p.waitReasons[""] = fmt.Sprintf("destination %s is down", move.To)
		case p.GetHealth(config) != adminapi.HealthOK:
			if p.waitReasons[""] == "" {
				p.waitReasons[""] = fmt.Sprintf("bucket %s: %s", config.Name, p.DiagnoseBucket(config, p.Now, p.DeadTimeout).Reason)
			}
		case !isMoveValid(config, move.From, destination) || destination.SpareBytes < p.GetLoad(config).EstimateDiskBytes():
			return true
		default:
			p.startMove(action{planned: move}, config, move.From, destination, current.record.SwitchAt)
			startCounts[move.From]++
			startCounts[move.To]++
		}
		return false
	}
	current.moves = slices.DeleteFunc(current.moves, func(move *plannedMove) bool {
		if !advanceMove(move) {
			return false
		}
		if config := configs[move.PartitionID]; config != nil && config.FindSource(move.From) != nil {
			current.skippedCount++
			current.skippedExample = fmt.Sprintf("that of bucket %s from %s to %s", config.Name, move.From, move.To)
		}
		return true
	})
	if current.planWaitReason != "" {
		p.waitReasons[""] = current.planWaitReason
	} else {
		current.hasCellUpdates = len(current.moves) == 0 && p.planCellUpdates()
	}
}

// computeStartLimit returns how many moves of a rebalance one pass may start from or to one node. The config changes, handshakes
// and fsyncs of a move are outside the budget for background work, so a burst of small moves would delay clients.
func (p *pass) computeStartLimit() int {
	requestRate := 0.0
	for _, config := range p.Configs {
		requestRate += p.GetLoad(config).RequestRate
	}
	if requestRate < minPacedRequestRate*float64(len(p.candidates)) {
		return p.limits.MovesPerNode
	}
	return (p.limits.MovesPerNode + DefaultMovesPerNode - 1) / DefaultMovesPerNode
}

// planCellUpdates records the current cells in each idle partition whose clients would then prefer other sources, as one of an
// earlier release that happens to have two copies in one cell. It reports whether it has planned any.
func (p *pass) planCellUpdates() (hasUpdates bool) {
	selectPreferred := func(config *routing.Config) routing.Set {
		return cmp.Or(config.SelectCellSources(), config.GetAllSources())
	}
	update := func(config *routing.Config) (*routing.Config, error) {
		successor := config.CreateSuccessor()
		if successor.SetCells(p.cells); config.IsMoving() || config.GetSplitStep() != routing.SplitNone || selectPreferred(successor) == selectPreferred(config) {
			return nil, nil
		}
		return successor, nil
	}
	for _, config := range p.Configs {
		if updated, _ := update(config); updated != nil && p.isIdle(config) {
			p.actions, p.isTaken[config.PartitionID], hasUpdates = append(p.actions, action{partitionID: config.PartitionID, plan: update}), true, true
		}
	}
	return hasUpdates
}

// isMoveValid reports whether config, which may have changed since the plan, allows a move that loses no zone or host.
func isMoveValid(config *routing.Config, from routing.NodeID, destination *placement.Node) bool {
	outgoing := config.FindSource(from)
	return outgoing != nil && config.FindSource(destination.NodeID) == nil &&
		placement.MeasureOverlap(config, from, destination.GetLocation()) <= placement.MeasureOverlap(config, from, placement.GetLocation(outgoing.Zone, outgoing.Address))
}

func indexConfigs(configs []*routing.Config) map[routing.PartitionID]*routing.Config {
	byID := make(map[routing.PartitionID]*routing.Config, len(configs))
	for _, config := range configs {
		byID[config.PartitionID] = config
	}
	return byID
}
