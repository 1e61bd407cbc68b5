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

// ListCandidates returns the nodes that may receive sources, ordered by ID, with their cells. They count each running move and split as committed.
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
		byteCount, load := s.GetLoad(config).EstimateDiskBytes(), loads[config.PartitionID]
		if config.IsSplitting() { // The child is presumed to take half. The parent keeps its bytes until the split has settled.
			load /= 2
			s.addSources(byID, &routing.Config{PartitionID: config.Split.ChildID, Sources: config.Split.Sources}, byteCount/2, load)
		}
		s.addSources(byID, config, byteCount, load)
	}
	placement.AssignCells(candidates)
	return candidates
}

// addSources accounts for the final sources of config, which has byteCount bytes in each copy and draws load in all.
func (s *Snapshot) addSources(candidates map[routing.NodeID]*placement.Node, config *routing.Config, byteCount int64, load float64) {
	final := SelectFinalSources(config)
	cellmates := config.SelectCellmates(final)
	for index := range final.All() {
		source := &config.Sources[index]
		candidate := candidates[source.NodeID]
		if candidate == nil {
			continue
		}
		candidate.AddSource(byteCount)
		if load > 0 {
			candidate.Load += load * s.EstimateLoadShare(config, source.NodeID)
		}
		held := s.GetNode(source.NodeID).Copies[config.PartitionID]
		candidate.SpareBytes += min(held.estimateDiskBytes(), byteCount) // Already on the disk.
		if cellmates.Contains(index) {
			candidate.CountCellSource(source.Cell)
		}
	}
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
