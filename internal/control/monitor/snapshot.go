package monitor

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Snapshot is the directory's content and the load reports at one time.
type Snapshot struct {
	View
	Nodes        []*directory.NodeRecord // Ordered by ID, removed nodes included.
	Configs      []*routing.Config       // Of the partitions of the live buckets and the system bucket.
	SystemConfig *routing.Config         // May be nil.
	Now          time.Time               // Wall-clock time.
	DeadTimeout  time.Duration
}

// IsDead reports whether a node has been down for DeadTimeout.
func (s *Snapshot) IsDead(nodeID routing.NodeID) bool {
	return s.GetNode(nodeID).IsDownFor(s.DeadTimeout)
}

// ListCandidates returns the nodes that may receive sources, ordered by ID. They count each running move and split as committed.
func (s *Snapshot) ListCandidates() []*placement.Node {
	var candidates []*placement.Node
	byID := map[routing.NodeID]*placement.Node{}
	for _, record := range directory.SelectDataNodes(s.Nodes, s.SystemConfig) {
		if node := s.GetNode(record.NodeID); !s.IsDead(record.NodeID) {
			candidate := &placement.Node{Destination: record.Destination, SpareBytes: node.GetSpareBytes(), CapacityBytes: node.GetCapacityBytes(),
				Load: float64(node.Report.Demand.OtherLoad), IsDown: node.IsDown()}
			if node.HasReport() && !node.IsDown() {
				candidate.Incarnation = node.Report.Incarnation // The record lags while the system bucket is down.
			}
			candidates, byID[record.NodeID] = append(candidates, candidate), candidate
		}
	}
	loads := s.SumPartitionLoads()
	for _, config := range s.Configs {
		byteCount, copyLoad := s.GetLoad(config).EstimateDiskBytes(), loads[config.PartitionID]/routing.CopyCount
		addSource := func(nodeID routing.NodeID, partitionID routing.PartitionID, byteCount int64) {
			if candidate := byID[nodeID]; candidate != nil {
				candidate.AddSource(byteCount)
				candidate.Load += copyLoad
				held := s.GetNode(nodeID).Copies[partitionID]
				candidate.SpareBytes += min(held.estimateDiskBytes(), byteCount) // Already on the disk.
			}
		}
		if config.IsSplitting() { // The child is presumed to take half. The parent keeps its bytes until the split has settled.
			copyLoad /= 2
			for index := range config.Split.Sources {
				addSource(config.Split.Sources[index].NodeID, config.Split.ChildID, byteCount/2)
			}
		}
		for index := range SelectFinalSources(config).All() {
			addSource(config.Sources[index].NodeID, config.PartitionID, byteCount)
		}
	}
	return candidates
}

// CountBucketSources returns the number of sources that each node has of the bucket bucketID, after the running moves and splits.
func (s *Snapshot) CountBucketSources(bucketID routing.PartitionID) map[routing.NodeID]int {
	counts := map[routing.NodeID]int{}
	for _, config := range s.Configs {
		if config.GetBucketID() != bucketID {
			continue
		}
		for index := range SelectFinalSources(config).All() {
			counts[config.Sources[index].NodeID]++
		}
		if config.IsSplitting() {
			for index := range config.Split.Sources {
				counts[config.Split.Sources[index].NodeID]++
			}
		}
	}
	return counts
}

// ListLiveCandidates is ListCandidates without the nodes that are down.
func (s *Snapshot) ListLiveCandidates() []*placement.Node {
	return slices.DeleteFunc(s.ListCandidates(), func(node *placement.Node) bool { return node.IsDown })
}

// SelectFinalSources returns the sources that remain after the running move, if there is one, has committed.
func SelectFinalSources(config *routing.Config) routing.Set {
	if !config.IsMoving() || config.IsJoint() {
		return config.GetNewSet()
	}
	return config.GetAllSources() &^ routing.NewSet(config.FindIndex(config.Move.From))
}
