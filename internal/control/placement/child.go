package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// MinLoad is the load, in small reads per second, below which differences between nodes do not matter on any machine.
const MinLoad = 100

// Weights in the cost of a child's source, against 1 for a full disk.
const (
	siblingWeight = 0.5 // For the mean number of the bucket's sources per node.
	maxLoadWeight = 2   // For the mean load of a node.
	cellWeight    = 0.4 // For two sources in one cell. It is below siblingWeight, so a bucket still spreads over all nodes.
)

// Child describes the partition that a split will create.
type Child struct {
	ByteCount int64   // Of one copy.
	Load      float64 // Of all copies together.
	// SiblingCounts holds the number of the bucket's sources on each node. ChooseChildSources adds the child's. It may be nil.
	SiblingCounts map[routing.NodeID]int
}

// FindChildNodes returns routing.CopyCount of nodes that hold no source of parent and have room for child. Like
// ChooseReplacement, it uses as many zones and hosts as possible, and returns ErrBusy rather than give one up, or
// ErrColocated if parent has more. It prefers empty
// disks, few sources of the same bucket and, the more load the child brings, nodes with little load. Two of the nodes share
// a cell, unless that costs more than cellWeight.
func FindChildNodes(nodes []*Node, parent *routing.Config, child Child) ([]*Node, error) {
	computeCost := child.createCostFunction(nodes)
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool {
		return parent.FindSource(node.NodeID) != nil || node.SpareBytes < child.ByteCount
	})
	var chosen []*Node
	for len(chosen) < routing.CopyCount {
		var best *Node
		for _, node := range nodes {
			if slices.Contains(chosen, node) {
				continue
			}
			if best == nil || cmp.Or(cmp.Compare(node.measureOverlap(chosen), best.measureOverlap(chosen)),
				compareBools(node.IsDown || node.IsBusy, best.IsDown || best.IsBusy), cmp.Compare(computeCost(node, equalShare), computeCost(best, equalShare))) < 0 {
				best = node
			}
		}
		switch {
		case best == nil:
			return nil, fmt.Errorf("%w: a split of bucket %s needs %d nodes that are alive, are not draining, hold no source of the partition and have room for %d bytes; found %d",
				ErrTooFewNodes, parent.Name, routing.CopyCount, child.ByteCount, len(chosen))
		case best.IsDown || best.IsBusy:
			return nil, fmt.Errorf("%w, such as %s", ErrBusy, best.NodeID)
		}
		chosen = append(chosen, best)
	}
	if err := checkChildSpread(parent, chosen); err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(node *Node) bool { return node.IsDown || node.IsBusy })
	return pairSearch{members: groupByCell(nodes), computeCost: computeCost, maxIncrease: cellWeight}.improveChoice(chosen, nodes), nil
}

// ChooseChildSources is FindChildNodes, and accounts for the new sources in nodes.
func ChooseChildSources(nodes []*Node, parent *routing.Config, child Child) ([]routing.Destination, error) {
	chosen, err := FindChildNodes(nodes, parent, child)
	if err != nil {
		return nil, err
	}
	destinations := make([]routing.Destination, len(chosen))
	for index, node := range chosen {
		node.AddSource(child.ByteCount)
		node.Load += child.Load * ComputeLoadShare(index, len(chosen), selectCellmates(chosen))
		if destinations[index] = node.Destination; child.SiblingCounts != nil {
			child.SiblingCounts[node.NodeID]++
		}
	}
	return destinations, nil
}

// createCostFunction returns the cost of a source that takes share of the child's load. Its term for the load is the rise of the
// node's squared load.
func (c Child) createCostFunction(nodes []*Node) func(node *Node, share float64) float64 {
	var meanLoad, meanSiblingCount float64
	for _, node := range nodes {
		meanLoad += node.Load / float64(len(nodes))
		meanSiblingCount += float64(c.SiblingCounts[node.NodeID]) / float64(len(nodes))
	}
	meanLoad, meanSiblingCount = max(meanLoad, MinLoad), max(meanSiblingCount, 1)
	loadWeight := maxLoadWeight * min(c.Load/meanLoad, 1)
	return func(node *Node, share float64) float64 {
		fill := 1 - float64(node.SpareBytes-c.ByteCount)/float64(max(node.CapacityBytes, node.SpareBytes, 1))
		return fill + siblingWeight*float64(c.SiblingCounts[node.NodeID])/meanSiblingCount +
			loadWeight*share/equalShare*(node.Load+share*c.Load/2)/meanLoad
	}
}
