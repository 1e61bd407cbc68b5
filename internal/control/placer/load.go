package placer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The placer relieves a node that is busy and has clearly more load than the mean. A balanced cluster therefore splits
// nothing, however busy it is, and neither does an idle one. journal/designs/split-policy.md has the reasons.
const (
	// A node is busy from busyUtilization on, and then until it falls below idleUtilization.
	busyUtilization = 0.3
	idleUtilization = 0.2

	// These are multiples of the mean load of a node. A move fills no node beyond destinationFactor, which is below
	// overloadFactor so that the copy does not move on.
	overloadFactor    = 1.15
	destinationFactor = 1.08
	hotFactor         = 2   // A partition above it splits before any copy moves.
	warmFactor        = 0.6 // A partition above it splits if no copy can move.

	minSplitLoad = 2 * placement.MinLoad
	// minMovedShare is the part of its node's load that a copy must have to be worth a move.
	minMovedShare    = 0.02
	maxLoadMoveCount = 4 // Per node and pass.

	// A node must be overloaded for sustainedDuration. shortDuration suffices for a hot partition on a saturated node, and
	// for followUpPeriod after the placer has acted, so that a series of splits is quick.
	sustainedDuration = 15 * time.Second
	shortDuration     = 3 * time.Second
	followUpPeriod    = 30 * time.Second
	// lastingLoadDuration is how long a bucket must have had requests before its copies move for load. An import visits
	// one bucket after another, and would have left each before its move could end.
	lastingLoadDuration = 30 * time.Second
	// moveCooldown is how long a partition stays after a move, whoever started that.
	moveCooldown = time.Minute
)

// overloadedNode is a node that the placer may relieve.
type overloadedNode struct {
	*placement.Node
	meanLoad                float64
	utilization             float64 // Includes its share of the work that cache nodes do for its partitions.
	isUtilized, isSustained bool
	configs                 []*routing.Config // Of its busy partitions, the busiest first.
}

// planPolicy plans the splits and moves that no fault or operator requires. It visits every partition, so it runs no more
// often than the reports can change.
func (p *pass) planPolicy(mayMove bool) {
	if p.Now.Sub(p.memory.plannedAt).Abs() < monitor.GetPollInterval(len(p.View))/4 {
		p.hasPolicyWork = p.memory.hasWork
		return
	}
	p.planLoad(mayMove)
	p.planSizeSplits()
	p.memory.plannedAt, p.memory.hasWork = p.Now, p.hasPolicyWork
}

// planLoad splits and moves the partitions of overloaded nodes.
func (p *pass) planLoad(mayMove bool) {
	previous, previousLoadedSince := p.memory.overloadedSince, p.memory.loadedSince
	p.memory.overloadedSince, p.memory.loadedSince = map[routing.NodeID]time.Time{}, map[routing.PartitionID]time.Time{}
	if p.limits.SplitLoad == 0 && !p.hasBusyNode() {
		return
	}
	isFollowUp := p.Now.Sub(p.memory.relievedAt).Abs() < followUpPeriod
	p.hasPolicyWork = p.hasPolicyWork || isFollowUp
	if len(p.SumPartitionLoads()) == 0 { // With many partitions, countMoves itself would keep this node busy.
		return
	}
	p.countMoves()
	for _, config := range p.Configs {
		if p.loads[config.PartitionID] > 0 {
			p.memory.loadedSince[config.GetBucketID()] = cmp.Or(previousLoadedSince[config.GetBucketID()], p.Now)
		}
	}
	for _, node := range p.listOverloadedNodes(previous) {
		if p.moveCounts[node.NodeID] > 0 { // This pass has given it a transfer.
			continue
		}
		since := previous[node.NodeID]
		if since.IsZero() || since.After(p.Now) {
			since = p.Now
		}
		p.memory.overloadedSince[node.NodeID] = since
		duration := p.Now.Sub(since)
		node.isSustained = duration >= sustainedDuration || isFollowUp && duration >= shortDuration
		if node.isSustained || duration >= shortDuration && (p.limits.SplitLoad > 0 || node.utilization >= monitor.SaturatedUtilization) {
			p.relieveNode(node, mayMove && !p.limits.AreLoadMovesDisabled)
		}
	}
	// A small transfer may end before the next pass, and long before the reports show its effect.
	maps.DeleteFunc(p.memory.overloadedSince, func(nodeID routing.NodeID, _ time.Time) bool { return p.moveCounts[nodeID] > 0 })
}

func (p *pass) getUtilization(nodeID routing.NodeID) float64 {
	return float64(p.GetNode(nodeID).Report.Demand.Utilization)
}

func (p *pass) hasBusyNode() bool {
	for nodeID, node := range p.View {
		if !node.IsDown() && p.getUtilization(nodeID) >= idleUtilization {
			return true
		}
	}
	return false
}

// sumPartitionWork divides the utilization of each busy node among the partitions whose requests it receives.
func (p *pass) sumPartitionWork() map[routing.PartitionID]float64 {
	work := map[routing.PartitionID]float64{}
	for _, node := range p.View {
		demand := &node.Report.Demand
		if node.IsDown() || demand.Utilization < idleUtilization {
			continue
		}
		totalLoad := demand.OtherLoad
		for _, reported := range demand.Partitions {
			totalLoad += reported.Load
		}
		for _, reported := range demand.Partitions {
			work[reported.PartitionID] += float64(demand.Utilization * reported.Load / max(totalLoad, placement.MinLoad))
		}
	}
	return work
}

// computeMeanLoads returns the mean load with which the nodes of each zone are compared. If every zone holds one copy of
// everything, each is due an equal part of the load, whatever its size.
func computeMeanLoads(nodes []*placement.Node) map[string]float64 {
	means, counts := map[string]float64{}, map[string]float64{}
	var totalLoad, totalCount float64
	for _, node := range nodes {
		if !node.IsDown {
			counts[node.Zone]++
			totalLoad, totalCount = totalLoad+node.Load, totalCount+1
		}
	}
	for zone, count := range counts {
		if means[zone] = totalLoad / routing.CopyCount / count; len(counts) != routing.CopyCount {
			means[zone] = totalLoad / totalCount
		}
	}
	return means
}

// listOverloadedNodes returns the overloaded nodes, the worst first. It leaves out those that take part in a transfer,
// whose utilization is not that of their load.
func (p *pass) listOverloadedNodes(previous map[routing.NodeID]time.Time) (overloaded []*overloadedNode) {
	configs, means, work := map[routing.NodeID][]*routing.Config{}, computeMeanLoads(p.candidates), p.sumPartitionWork()
	for _, config := range p.Configs {
		if p.loads[config.PartitionID] > 0 {
			for index := range config.Sources {
				configs[config.Sources[index].NodeID] = append(configs[config.Sources[index].NodeID], config)
			}
		}
	}
	for _, candidate := range p.candidates {
		node := &overloadedNode{Node: candidate, meanLoad: means[candidate.Zone], configs: configs[candidate.NodeID]}
		if node.IsDown || p.moveCounts[node.NodeID] > 0 || len(node.configs) == 0 {
			continue
		}
		slices.SortFunc(node.configs, func(left, right *routing.Config) int {
			return cmp.Or(cmp.Compare(p.loads[right.PartitionID], p.loads[left.PartitionID]), cmp.Compare(left.PartitionID, right.PartitionID))
		})
		node.utilization = max(p.getUtilization(node.NodeID), work[node.configs[0].PartitionID]/routing.CopyCount)
		node.isUtilized = node.utilization >= busyUtilization || node.utilization >= idleUtilization && !previous[node.NodeID].IsZero()
		if p.isOverloaded(node) || p.limits.SplitLoad > 0 && p.loads[node.configs[0].PartitionID] > float64(p.limits.SplitLoad) {
			overloaded = append(overloaded, node)
		}
	}
	slices.SortStableFunc(overloaded, func(left, right *overloadedNode) int { return cmp.Compare(right.Load, left.Load) })
	return overloaded
}

// isOverloaded counts the splits and moves that this pass has planned.
func (p *pass) isOverloaded(node *overloadedNode) bool {
	return node.isUtilized && node.Load > max(overloadFactor*node.meanLoad, placement.MinLoad)
}

// relieveNode splits the node's hot partitions. If it has none it moves copies, and as the last resort splits a warm
// partition, because partitions never merge.
func (p *pass) relieveNode(node *overloadedNode, mayMove bool) {
	if p.limits.SplitLoad > 0 {
		if p.splitBusiest(node, float64(p.limits.SplitLoad)) {
			return
		}
	} else if p.isOverloaded(node) && p.splitBusiest(node, max(hotFactor*node.meanLoad, minSplitLoad)) {
		return
	}
	if !node.isSustained {
		return
	}
	movedCount := 0
	for _, config := range node.configs {
		if mayMove && movedCount < maxLoadMoveCount && p.isOverloaded(node) && p.moveForLoad(node, config) {
			movedCount++
		}
	}
	if movedCount == 0 && p.limits.SplitLoad == 0 && p.isOverloaded(node) && !p.isWaitingToMove(node, mayMove) {
		p.splitBusiest(node, max(warmFactor*node.meanLoad, minSplitLoad))
	}
}

// splitBusiest advances the split of the node's busiest partition above minLoad that can split. It reports whether there is one.
func (p *pass) splitBusiest(node *overloadedNode, minLoad float64) bool {
	for _, config := range node.configs {
		if p.loads[config.PartitionID] <= minLoad {
			break
		}
		if p.limits.SplitLoad == 0 && p.EstimateLoadShare(config, node.NodeID) < 1.0/routing.CopyCount { // A third copy would lose little load.
			continue
		}
		if p.isSplitPlanned[config.PartitionID] || p.advanceSplit(pointQuery{config: config, hotLoad: max(minLoad, hotFactor*node.meanLoad)}) {
			return true
		}
	}
	return false
}

// moveForLoad moves the node's copy of config's partition if another node can take its load.
func (p *pass) moveForLoad(node *overloadedNode, config *routing.Config) bool {
	if !p.isIdle(config) || p.isAtLimit(node.NodeID) || p.isTooEarlyToMove(config) {
		return false
	}
	destination := p.findLoadDestination(node, config)
	if destination == nil {
		return false
	}
	reason := fmt.Sprintf("move from %s to %s: the node has a load of %.0f, and the mean is %.0f", node.NodeID, destination.NodeID, node.Load, node.meanLoad)
	p.startMove(action{reason: reason}, config, node.NodeID, destination, 0)
	p.memory.relievedAt, p.hasPolicyWork = p.Now, true
	return true
}

// isTooEarlyToMove reports whether config's partition has just moved, or its bucket has had requests only briefly.
func (p *pass) isTooEarlyToMove(config *routing.Config) bool {
	return p.hasEndedWithin(config.Move, moveCooldown) || p.Now.Sub(p.memory.loadedSince[config.GetBucketID()]).Abs() < lastingLoadDuration
}

// isWaitingToMove reports whether a move will relieve node once its partition has finished another, or it is no longer too early.
func (p *pass) isWaitingToMove(node *overloadedNode, mayMove bool) bool {
	return mayMove && slices.ContainsFunc(node.configs, func(config *routing.Config) bool {
		return (p.isTaken[config.PartitionID] || config.IsMoving() || p.isTooEarlyToMove(config)) && p.findLoadDestination(node, config) != nil
	})
}

// findLoadDestination returns the least loaded node that can take the node's copy, or nil. Each node that gains load must stay near
// the mean, or below the node that it relieves. It prefers a node that leaves two sources in one cell.
func (p *pass) findLoadDestination(node *overloadedNode, config *routing.Config) (best *placement.Node) {
	load, byteCount := p.loads[config.PartitionID], p.GetLoad(config).EstimateDiskBytes()
	copyLoad := load * p.EstimateLoadShare(config, node.NodeID)
	if copyLoad < minMovedShare*node.Load {
		return nil
	}
	maxLoad, keepsCell := max(destinationFactor*node.meanLoad, node.Load-copyLoad), placement.CreateCellTest(p.candidates, config, node.NodeID)
	for _, candidate := range p.candidates {
		isBetter := best == nil || keepsCell(candidate) && !keepsCell(best) || keepsCell(candidate) == keepsCell(best) && candidate.Load < best.Load
		if isBetter && !candidate.IsDown && !candidate.IsBusy && candidate.SpareBytes >= byteCount &&
			p.getUtilization(candidate.NodeID) <= node.utilization &&
			isMoveValid(config, node.NodeID, candidate) && p.fitsLoad(config, p.predictMove(config, node.NodeID, candidate), maxLoad) {
			best = candidate
		}
	}
	return best
}
