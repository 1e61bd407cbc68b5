package monitor

import (
	"cmp"
	"slices"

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

// GetPartitionLoad returns the load of the requests for a partition that arrive at the node.
func (n *NodeView) GetPartitionLoad(partitionID routing.PartitionID) float64 {
	for _, reported := range n.Report.Demand.Partitions {
		if reported.PartitionID == partitionID && !n.IsDown() {
			return float64(reported.Load)
		}
	}
	return 0
}
