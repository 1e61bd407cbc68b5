package placer

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// addLoad divides load among the candidates that hold a source of config.
func (p *pass) addLoad(config *routing.Config, load float64) {
	for index := range config.Sources {
		if node := p.byID[config.Sources[index].NodeID]; node != nil {
			node.Load += load * p.EstimateLoadShare(config, node.NodeID)
		}
	}
}

// predictMove returns config with destination in place of the node from. Only the nodes and cells of the result are meaningful.
func (p *pass) predictMove(config *routing.Config, from routing.NodeID, destination *placement.Node) *routing.Config {
	moved := config.CreateSuccessor()
	moved.FindSource(from).NodeID = destination.NodeID
	moved.SetCells(p.cells)
	return moved
}

// fitsLoad reports whether each node that has a larger share of the partition in moved than in config stays within maxLoad.
func (p *pass) fitsLoad(config, moved *routing.Config, maxLoad float64) bool {
	return !slices.ContainsFunc(moved.Sources, func(source routing.Source) bool {
		node, addedShare := p.byID[source.NodeID], p.EstimateLoadShare(moved, source.NodeID)-p.EstimateLoadShare(config, source.NodeID)
		return node != nil && addedShare > 0 && node.Load+addedShare*p.loads[config.PartitionID] > maxLoad
	})
}
