package monitor

import (
	"cmp"
	"slices"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// maxReportedPartitionCount bounds Demand.Partitions.
const maxReportedPartitionCount = 32

// NewDemand returns the Demand of a node that measures loads and utilization.
func NewDemand(loads map[routing.PartitionID]float64, utilization float64) Demand {
	demand := Demand{Utilization: float32(utilization)}
	for partitionID, load := range loads {
		demand.Partitions = append(demand.Partitions, PartitionLoad{partitionID, float32(load)})
	}
	slices.SortFunc(demand.Partitions, func(left, right PartitionLoad) int {
		return cmp.Or(cmp.Compare(right.Load, left.Load), cmp.Compare(left.PartitionID, right.PartitionID))
	})
	count := min(len(demand.Partitions), maxReportedPartitionCount)
	for _, omitted := range demand.Partitions[count:] {
		demand.OtherLoad += omitted.Load
	}
	demand.Partitions = demand.Partitions[:count]
	return demand
}

// SumPartitionLoads returns the load of each busy partition, on whichever nodes its requests arrive.
func (v View) SumPartitionLoads() map[routing.PartitionID]float64 {
	loads := map[routing.PartitionID]float64{}
	for _, node := range v {
		if !node.IsDown() {
			for _, reported := range node.Report.Demand.Partitions {
				loads[reported.PartitionID] += float64(reported.Load)
			}
		}
	}
	return loads
}

// SaturatedUtilization is the Demand.Utilization from which a node counts as saturated.
const SaturatedUtilization = 0.85

// EstimateLoadShare returns the part of the load of config's partition that falls on nodeID once the running move has committed.
// Clients prefer the sources in one cell, but a load that saturates all sources falls on them equally.
func (v View) EstimateLoadShare(config *routing.Config, nodeID routing.NodeID) float64 {
	final, index := SelectFinalSources(config), config.FindIndex(nodeID)
	if !final.Contains(index) {
		return 0
	}
	for other := range final.All() {
		if v.GetNode(config.Sources[other].NodeID).Report.Demand.Utilization < SaturatedUtilization {
			return placement.ComputeLoadShare(index, final.Count(), config.SelectCellmates(final))
		}
	}
	return 1 / float64(final.Count())
}

// GetPartitionLoad returns the load of the requests for a partition that arrive at the node.
func (n *NodeView) GetPartitionLoad(partitionID routing.PartitionID) float64 {
	for _, reported := range n.Report.Demand.Partitions {
		if reported.PartitionID == partitionID && !n.IsDown() {
			return float64(reported.Load)
		}
	}
	return 0
}
