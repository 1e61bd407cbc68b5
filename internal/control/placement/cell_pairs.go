package placement

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// thirdCopyShare is the part of a partition's load that falls on the source outside its cell: its writes, hedges and local reads.
const thirdCopyShare = 0.1

// equalShare is the part that falls on each source of a partition without a cell.
const equalShare = 1.0 / routing.CopyCount

// ComputeLoadShare returns the part of a partition's load that falls on its source at index, if it has sourceCount
// sources, of which cellmates share a cell.
func ComputeLoadShare(index, sourceCount int, cellmates routing.Set) float64 {
	switch otherCount := sourceCount - cellmates.Count(); {
	case cellmates == 0 || otherCount == 0:
		return 1 / float64(sourceCount)
	case cellmates.Contains(index):
		return (1 - thirdCopyShare*float64(otherCount)) / float64(cellmates.Count())
	}
	return thirdCopyShare
}

// selectCellmates returns the indexes of those of nodes that share their cell with another.
func selectCellmates(nodes []*Node) (cellmates routing.Set) {
	for index, node := range nodes {
		if slices.ContainsFunc(nodes, node.isCellmate) {
			cellmates |= routing.NewSet(index)
		}
	}
	return cellmates
}

func (n *Node) isCellmate(other *Node) bool { return n != other && n.Cell != 0 && n.Cell == other.Cell }

// groupByCell returns the members of each cell among nodes.
func groupByCell(nodes []*Node) map[routing.CellID][]*Node {
	members := map[routing.CellID][]*Node{}
	for _, node := range nodes {
		if node.Cell != 0 {
			members[node.Cell] = append(members[node.Cell], node)
		}
	}
	return members
}

// sumOverlaps returns the overlap of all pairs of nodes.
func sumOverlaps(nodes []*Node) (overlap int) {
	for index, node := range nodes {
		overlap += node.measureOverlap(nodes[:index])
	}
	return overlap
}

// pairSearch looks for the sources of a new partition, two of them in one cell.
type pairSearch struct {
	members     map[routing.CellID][]*Node // Those that may receive a source.
	computeCost func(node *Node, loadShare float64) float64
	maxIncrease float64 // Of the total cost, over that of the choice without regard to cells.
}

// improveChoice returns the cheapest combination of one of anchors, its cellmate and one of chosen. It returns chosen if
// each combination has more overlap or costs too much.
func (s pairSearch) improveChoice(chosen, anchors []*Node) []*Node {
	best, bestCost, maxOverlap := chosen, s.sumCosts(chosen), sumOverlaps(chosen)
	if selectCellmates(chosen) == 0 {
		bestCost += s.maxIncrease
	}
	for _, anchor := range anchors {
		for _, cellmate := range s.members[anchor.Cell] {
			for _, third := range chosen {
				if cellmate == anchor || third == anchor || third == cellmate {
					continue
				}
				combination := [routing.CopyCount]*Node{anchor, cellmate, third}
				if cost := s.sumCosts(combination[:]); cost < bestCost && sumOverlaps(combination[:]) <= maxOverlap {
					best, bestCost = []*Node{anchor, cellmate, third}, cost
				}
			}
		}
	}
	return best
}

func (s pairSearch) sumCosts(nodes []*Node) (cost float64) {
	cellmates := selectCellmates(nodes)
	for index, node := range nodes {
		cost += s.computeCost(node, ComputeLoadShare(index, len(nodes), cellmates))
	}
	return cost
}

// listKeptCells returns the cell of each source of config that stays if the one on from leaves. nodes have the current cells.
func listKeptCells(nodes []*Node, config *routing.Config, from routing.NodeID) (cells []routing.CellID) {
	for _, node := range nodes {
		if node.NodeID != from && node.Cell != 0 && config.FindSource(node.NodeID) != nil {
			cells = append(cells, node.Cell)
		}
	}
	return cells
}

// CreateCellTest returns a function that reports whether config has two sources in one cell after the one on from has moved to a node.
func CreateCellTest(nodes []*Node, config *routing.Config, from routing.NodeID) func(*Node) bool {
	cells := listKeptCells(nodes, config, from)
	slices.Sort(cells)
	isKept := len(slices.Compact(slices.Clone(cells))) < len(cells) || config.GetBucketID() == routing.SystemBucketID
	return func(node *Node) bool { return isKept || slices.Contains(cells, node.Cell) }
}
