package placer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// These bound the work of one pass.
const (
	maxActionCount       = 256
	maxFailedSearchCount = 512
)

// maxSwitchDelay is how long an evacuation waits for a destination whose clock is behind.
const maxSwitchDelay = 3 * time.Second

// action is one config change that the placer proposes.
type action struct {
	partitionID routing.PartitionID
	nodeID      routing.NodeID // The node that the action helps to empty, or "" for a rebalance.
	plan        func(current *routing.Config) (*routing.Config, error)
	reason      string       // Logged, if neither a fault nor an operator requires the action.
	planned     *plannedMove // Set for a rebalance.
	splitRecord *SplitRecord // Set for a requested split.
	isForDrain  bool         // Set for the start of a move that only a drain requires.
}

// pass decides, without I/O, which moves and splits to start next. Dead nodes and stalled copies come first, then drains,
// the rebalance, overloaded nodes and large partitions.
type pass struct {
	*monitor.Snapshot
	limits     adminapi.Limits
	sizeLimit  sizeLimit
	memory     *policyMemory
	isDeferred func(routing.PartitionID) bool // The bucket's last proposal failed a moment ago.

	evacuations    map[routing.NodeID]evacuation
	candidates     []*placement.Node
	isHot          map[routing.NodeID]bool
	byID           map[routing.NodeID]*placement.Node
	cells          map[routing.NodeID]routing.CellID
	moveCounts     map[routing.NodeID]int
	isTaken        map[routing.PartitionID]bool
	isSplitPlanned map[routing.PartitionID]bool
	loads          map[routing.PartitionID]float64
	siblingCounts  map[routing.PartitionID]map[routing.NodeID]int // By bucket.

	actions       []action
	queries       []pointQuery
	hasPolicyWork bool                      // A split or a move by load is under way or likely.
	waitReasons   map[routing.NodeID]string // By action.nodeID.
}

// evacuation is the reason why a source, or all sources of a node, must be replaced.
type evacuation struct {
	isDead    bool
	isStalled bool  // See Snapshot.IsStalled.
	switchAt  int64 // Unix nanoseconds; 0 means at once.
}

// isRepair reports whether the bucket lacks a current copy until the source is replaced.
func (e evacuation) isRepair() bool { return e.isDead || e.isStalled }

func findEvacuations(snapshot *monitor.Snapshot) map[routing.NodeID]evacuation {
	evacuations := map[routing.NodeID]evacuation{}
	for _, record := range snapshot.Nodes {
		if record.IsRemoved || snapshot.IsDead(record.NodeID) {
			evacuations[record.NodeID] = evacuation{isDead: true}
		} else if record.IsDraining {
			evacuations[record.NodeID] = evacuation{switchAt: record.DrainAt}
		}
	}
	return evacuations
}

func newPass(snapshot *monitor.Snapshot, limits adminapi.Limits, memory *policyMemory, isDeferred func(routing.PartitionID) bool) *pass {
	return &pass{Snapshot: snapshot, limits: limits, sizeLimit: computeSizeLimit(snapshot.View, limits), memory: memory, isDeferred: isDeferred, evacuations: findEvacuations(snapshot),
		isTaken: map[routing.PartitionID]bool{}, waitReasons: map[routing.NodeID]string{},
		isSplitPlanned: map[routing.PartitionID]bool{}, siblingCounts: map[routing.PartitionID]map[routing.NodeID]int{}}
}

// countMoves prepares the candidates and the number of moves and splits that occupy each node.
func (p *pass) countMoves() {
	if p.moveCounts != nil {
		return
	}
	p.candidates, p.byID, p.moveCounts = p.ListCandidates(), map[routing.NodeID]*placement.Node{}, map[routing.NodeID]int{}
	p.isHot, p.loads, p.cells = p.findHotNodes(), p.SumPartitionLoads(), placement.MapCells(p.candidates)
	for _, candidate := range p.candidates {
		p.byID[candidate.NodeID], candidate.IsBusy = candidate, p.limits.MovesPerNode == 0
	}
	for _, config := range p.Configs {
		if config.IsMoving() && p.isTransferring(config) {
			p.occupyNodes(config.Move.From, config.Move.To)
		} else if config.IsSplitting() && config.HasQuorum(p.SelectVoters(config)) {
			for _, source := range slices.Concat(config.Sources, config.Split.Sources) {
				p.occupyNodes(source.NodeID)
			}
		}
	}
}

// isTransferring is false for a move that only waits for its window or for a quorum, or has ended unknown to the directory.
func (p *pass) isTransferring(config *routing.Config) bool {
	incoming := p.GetIncomingCopy(config)
	return (incoming.Phase != monitor.PhaseScheduled || !IsScheduled(config, p.Now.UnixNano())) &&
		(incoming.ConfigVersion <= config.Version || incoming.Phase != "") && p.SelectVoters(config).HasMajorityOf(config.GetOldSet())
}

func (p *pass) occupyNodes(nodeIDs ...routing.NodeID) {
	for _, nodeID := range nodeIDs {
		p.moveCounts[nodeID]++
		if candidate := p.byID[nodeID]; candidate != nil {
			candidate.IsBusy = p.moveCounts[nodeID] >= p.limits.MovesPerNode
		}
	}
}

// isAtLimit reports whether a node may give up no further source now. The limit does not apply to a node that is down,
// because the other sources do its work.
func (p *pass) isAtLimit(nodeID routing.NodeID) bool {
	return p.moveCounts[nodeID] >= p.limits.MovesPerNode && !p.GetNode(nodeID).IsDown()
}

// replacement is a source that must move.
type replacement struct {
	config   *routing.Config
	from     routing.NodeID
	switchAt int64
	isRepair bool
	rank     [3]int // Lower goes first.
}

// planEvacuations starts the moves off dead and draining nodes and those of stalled copies, for the buckets with the
// fewest current voters first. It reports whether such nodes still hold sources, or it has planned an action.
func (p *pass) planEvacuations() (hasWork bool) {
	shouldCheckStalls := p.CanHaveStalledSources()
	if len(p.evacuations) == 0 && !shouldCheckStalls {
		return false
	}
	var replacements []replacement
	for _, config := range p.Configs {
		if config.IsSplitting() {
			p.planSplitAbort(config)
		}
		if source, reason := p.findWorstSource(config, shouldCheckStalls); source != nil {
			_, isEvacuated := p.evacuations[source.NodeID]
			hasWork = hasWork || isEvacuated
			if needed, isReady := p.inspectBucket(config, source.NodeID, reason); isReady {
				replacements = append(replacements, needed)
			}
		}
	}
	if len(replacements) == 0 {
		return hasWork || len(p.actions) > 0
	}
	p.countMoves()
	// Ties are shuffled, so that buckets without a destination cannot use up maxFailedSearchCount in every pass.
	rand.Shuffle(len(replacements), func(left, right int) {
		replacements[left], replacements[right] = replacements[right], replacements[left]
	})
	slices.SortFunc(replacements, func(left, right replacement) int { return slices.Compare(left.rank[:], right.rank[:]) })
	if p.limits.MovesPerNode > 0 {
		p.startReplacements(replacements)
	} else {
		for _, needed := range replacements {
			p.waitReasons[needed.from] = pausedReason
		}
	}
	return hasWork || len(p.actions) > 0
}

const pausedReason = "moves are paused, because the limit of concurrent moves per node is 0: raise it with reelstore cluster limits"

// findWorstSource returns the source that should leave first and why, or nil if none must: a stalled or pending destination, which
// blocks all other moves, then dead, stalled, down, and the earliest drain.
func (p *pass) findWorstSource(config *routing.Config, shouldCheckStalls bool) (worst *routing.Source, worstReason evacuation) {
	worstRank := int64(0)
	for index := range config.Sources {
		source, isIncoming := &config.Sources[index], !config.GetOldSet().Contains(index)
		reason, isFound := p.evacuations[source.NodeID]
		rank := reason.switchAt
		switch {
		case reason.isDead:
			rank = -3
		case shouldCheckStalls && (isIncoming || !config.IsRebuilding()) && p.IsStalled(config, index):
			if reason, rank = (evacuation{isStalled: true}), -2; isIncoming {
				rank = -4
			}
		case !isFound:
			continue
		case rank <= p.Now.UnixNano() && p.GetNode(source.NodeID).IsDown():
			rank = -1
		}
		if !isIncoming && config.IsRebuilding() { // The survivor leaves after the commit, which a draining destination may block.
			rank = math.MaxInt64
		} else if source.State == routing.StatePending {
			rank = -4
		}
		if worst == nil || rank < worstRank {
			worst, worstReason, worstRank = source, reason, rank
		}
	}
	return worst, worstReason
}

// inspectBucket reports whether a move off from can start. If not, it records why or adjusts the move that is in the way.
func (p *pass) inspectBucket(config *routing.Config, from routing.NodeID, reason evacuation) (needed replacement, isReady bool) {
	p.isTaken[config.PartitionID] = true
	switch {
	case p.GetHealth(config) == adminapi.HealthWaiting:
		if p.waitReasons[from] == "" {
			p.waitReasons[from] = fmt.Sprintf("bucket %s waits: %s", config.Name, p.DiagnoseBucket(config, p.Now, p.DeadTimeout).Reason)
		}
	case p.isDeferred(config.PartitionID):
	case config.IsSplitting():
		p.waitReasons[from] = cmp.Or(p.waitReasons[from], fmt.Sprintf("bucket %s moves after its split at %q", config.Name, config.Split.Point))
	case config.IsMoving() && (!config.IsRebuilding() || !reason.isRepair() && config.FindSource(from).State != routing.StateJoining):
		p.adjustMove(config, from, reason)
	default:
		voters := p.SelectVoters(config) &^ p.SelectLagging(config)
		needed = replacement{config: config, from: from, switchAt: reason.switchAt, isRepair: reason.isRepair(),
			rank: [3]int{voters.Count() - config.GetOldSet().Count()/2, 1, 1}}
		if reason.isRepair() {
			needed.rank[1] = 0
		}
		if config.PartitionID == routing.SystemBucketID {
			needed.rank[2] = 0
		}
		return needed, true
	}
	return needed, false
}

// adjustMove keeps a move that has not switched yet from delaying the evacuation of nodeID.
func (p *pass) adjustMove(config *routing.Config, nodeID routing.NodeID, current evacuation) {
	now, move := p.Now.UnixNano(), config.Move
	isTooLate := IsScheduled(config, max(now, current.switchAt))
	var plan func(*routing.Config) (*routing.Config, error)
	switch {
	case len(p.actions) >= maxActionCount:
	case nodeID == move.To && current.isStalled:
		plan = PlanAbort(move, fmt.Sprintf("the disk of its destination %s is nearly full", nodeID), now)
	case config.IsJoint():
	case nodeID == move.To:
		plan = PlanAbort(move, fmt.Sprintf("its destination %s is draining or dead", nodeID), now)
	case isTooLate && nodeID == move.From:
		plan = PlanReschedule(move, current.switchAt, now)
	case isTooLate && current.isRepair():
		plan = PlanAbort(move, fmt.Sprintf("the dead or lagging source on node %s must be replaced first", nodeID), now)
	case isTooLate:
		p.waitReasons[nodeID] = cmp.Or(p.waitReasons[nodeID], fmt.Sprintf("bucket %s has a later move scheduled, from %s to %s: reelstore bucket abort-move %s",
			config.Name, move.From, move.To, config.Name))
	case current.switchAt <= now && p.isOverdue(config):
		plan = PlanReschedule(move, 0, now)
	}
	if plan != nil {
		p.actions = append(p.actions, action{partitionID: config.PartitionID, nodeID: nodeID, plan: plan})
	}
}

// isOverdue reports whether the destination of config's move still waits for its window, maxSwitchDelay after that has
// opened by this node's clock.
func (p *pass) isOverdue(config *routing.Config) bool {
	return IsScheduled(config, 0) && !IsScheduled(config, p.Now.Add(-maxSwitchDelay).UnixNano()) && p.GetIncomingCopy(config).Phase == monitor.PhaseScheduled
}

func (p *pass) startReplacementOnEmptiest(needed replacement) bool {
	destination, err := p.chooseDestination(needed, placement.ChooseEmptiestReplacement)
	if err != nil {
		if !errors.Is(err, placement.ErrBusy) || p.moveCounts[needed.from] == 0 {
			p.waitReasons[needed.from] = err.Error()
		}
		return false
	}
	p.startReplacement(needed, destination)
	return true
}

func (p *pass) startReplacement(needed replacement, destination *placement.Node) {
	p.startMove(action{nodeID: needed.from, isForDrain: !needed.isRepair}, needed.config, needed.from, destination, needed.switchAt)
}

// startMove adds an action that starts a move unless the bucket's sources have changed since config.
func (p *pass) startMove(added action, config *routing.Config, from routing.NodeID, destination *placement.Node, switchAt int64) {
	destination.AddSource(p.GetLoad(config).EstimateDiskBytes())
	p.addLoad(config, -p.loads[config.PartitionID])
	p.addLoad(p.predictMove(config, from, destination), p.loads[config.PartitionID])
	p.occupyNodes(from, destination.NodeID)
	now := p.Now.UnixNano()
	added.partitionID, p.isTaken[config.PartitionID] = config.PartitionID, true
	added.plan = func(current *routing.Config) (*routing.Config, error) {
		if !hasSameSources(current, config) || current.IsSplitting() {
			return nil, nil
		}
		if current.IsRebuilding() {
			return replaceJoiningSource(current, from, destination.Destination, now), nil
		}
		successor, err := current.StartMove(from, destination.Destination, switchAt, now)
		if err != nil {
			return nil, err
		}
		successor.SetCells(p.cells)
		if added.planned != nil {
			successor.FindSource(destination.NodeID).ID = deriveSourceID(successor, rebalanceSalt)
		} else if added.isForDrain {
			successor.FindSource(destination.NodeID).ID = deriveSourceID(successor, drainSalt)
		}
		successor.Move.SetInheritsSchedule(added.planned != nil || added.isForDrain)
		return successor, nil
	}
	p.actions = append(p.actions, added)
}

func hasSameSources(first, second *routing.Config) bool {
	return slices.EqualFunc(first.Sources, second.Sources, func(left, right routing.Source) bool { return left.ID == right.ID })
}
