package monitor

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/placement"
	"github.com/reelhouse/reelstore/internal/routing"
)

// Snapshot is the directory's content and the load reports at one time.
type Snapshot struct {
	View
	Nodes        []*directory.NodeRecord // Ordered by ID, removed nodes included.
	Configs      []*routing.Config       // Of the live buckets and the system bucket.
	SystemConfig *routing.Config         // May be nil.
	Now          time.Time               // Wall-clock time.
	DeadTimeout  time.Duration
}

// IsDead reports whether a node has been down for DeadTimeout.
func (s *Snapshot) IsDead(nodeID routing.NodeID) bool {
	return s.GetNode(nodeID).IsDownFor(s.DeadTimeout)
}

// ListCandidates returns the nodes that may receive sources, ordered by ID. They count each running move as committed.
func (s *Snapshot) ListCandidates() []*placement.Node {
	var candidates []*placement.Node
	byID := map[routing.NodeID]*placement.Node{}
	for _, record := range directory.SelectDataNodes(s.Nodes, s.SystemConfig) {
		if node := s.GetNode(record.NodeID); !s.IsDead(record.NodeID) {
			candidate := &placement.Node{Destination: record.Destination, SpareBytes: node.GetSpareBytes(), CapacityBytes: node.GetCapacityBytes(), IsDown: node.IsDown()}
			if node.HasReport() && !node.IsDown() {
				candidate.Incarnation = node.Report.Incarnation // The record lags while the system bucket is down.
			}
			candidates, byID[record.NodeID] = append(candidates, candidate), candidate
		}
	}
	for _, config := range s.Configs {
		byteCount := s.GetLoad(config).EstimateDiskBytes()
		for index := range SelectFinalSources(config).All() {
			source := &config.Sources[index]
			if candidate := byID[source.NodeID]; candidate != nil {
				candidate.AddSource(byteCount)
				held := s.GetNode(source.NodeID).Copies[config.PartitionID]
				candidate.SpareBytes += Load{ObjectCount: held.ObjectCount, ByteCount: held.ByteCount}.EstimateDiskBytes() // Already on the disk.
			}
		}
	}
	return candidates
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
