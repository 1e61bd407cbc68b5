package monitor

import (
	"cmp"
	"maps"
	"time"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// View holds the most recent report of each node. It is immutable.
type View map[routing.NodeID]*NodeView

// NodeView is what a collector knows of one node. The reports of a node that is down are its last ones.
type NodeView struct {
	Report    NodeReport                         // Zero if the node has never reported.
	Copies    map[routing.PartitionID]CopyReport // Those that hold data.
	PolledAt  time.Time                          // Monotonic; when the request for Report was sent.
	DownSince time.Time                          // Monotonic; zero while the node answers.
	Error     string                             // Why the node is down.
	FullSince time.Time                          // Monotonic; zero unless the disk is nearly full.

	session, sequence, advisoryDigest uint64
	isTruncated                       bool
	soleFailureAt                     time.Time // Equals DownSince until a second poll has failed.
}

var unknownNode NodeView

// GetNode returns the view of a node. A node that has not been polled is up and has no report.
func (v View) GetNode(nodeID routing.NodeID) *NodeView {
	if node := v[nodeID]; node != nil {
		return node
	}
	return &unknownNode
}

// IsDown reports whether the node failed to answer its last poll.
func (n *NodeView) IsDown() bool { return !n.DownSince.IsZero() }

// IsDownFor reports whether the node has answered no poll for at least duration. One failed poll never suffices: its
// timeout and the wait for the next round can exceed a short duration.
func (n *NodeView) IsDownFor(duration time.Duration) bool {
	return n.IsDown() && !n.DownSince.Equal(n.soleFailureAt) && time.Since(n.DownSince) >= duration
}

// HasReport reports whether the node has ever answered with a report.
func (n *NodeView) HasReport() bool { return n.Report.NodeID != "" }

// GetSpareBytes returns how many bytes moves may add to the node. It is 0 if the node has never reported.
func (n *NodeView) GetSpareBytes() int64 {
	if n.Report.IsNearlyFull {
		return -1
	}
	return placement.ComputeSpareBytes(n.Report.DiskUsedBytes, n.Report.DiskFreeBytes-n.Report.DiskReserveBytes)
}

// GetCapacityBytes returns the space that the node's store can use, the part that it occupies included.
func (n *NodeView) GetCapacityBytes() int64 {
	return n.Report.DiskUsedBytes + max(n.Report.DiskFreeBytes-n.Report.DiskReserveBytes, 0)
}

// applyReport returns the successor of n after report.
func (n *NodeView) applyReport(report *Report) *NodeView {
	next := &NodeView{Report: report.Node, session: report.Session, sequence: report.Sequence,
		advisoryDigest: report.AdvisoryDigest, isTruncated: report.IsTruncated}
	if report.Node.IsNearlyFull {
		next.FullSince = cmp.Or(n.FullSince, time.Now())
	}
	switch {
	case report.Session != n.session || n.Copies == nil:
		next.Copies = make(map[routing.PartitionID]CopyReport, len(report.Copies))
	case len(report.Copies) > 0:
		next.Copies = maps.Clone(n.Copies)
	default:
		next.Copies = n.Copies
	}
	for _, changed := range report.Copies {
		if changed.HasData {
			next.Copies[changed.PartitionID] = changed
		} else {
			delete(next.Copies, changed.PartitionID)
		}
	}
	return next
}

// applyFailure returns the successor of n after a poll failed. since applies if the node was up.
func (n *NodeView) applyFailure(since time.Time, err error) *NodeView {
	next := *n
	if next.Error, next.isTruncated, next.soleFailureAt = err.Error(), false, (time.Time{}); !n.IsDown() {
		next.DownSince, next.soleFailureAt = since, since
	}
	return &next
}

// Load is the size and traffic of a bucket.
type Load struct {
	ObjectCount, ByteCount        int64   // Of the largest copy.
	RequestRate, StaleRequestRate float64 // Of all sources together.
	// HiddenBytes is the size of the parts of open uploads and of the unreferenced chunks, which a move copies too.
	HiddenBytes int64
	PartBytes   int64 // The part of HiddenBytes that counts toward a quota.
}

// GetLoad returns the load of a bucket according to its sources.
func (v View) GetLoad(config *routing.Config) Load {
	var load Load
	var totalBytes, quotaBytes int64 // A copy that lags holds as parts or chunks what the others hold as objects.
	for index := range config.Sources {
		node := v.GetNode(config.Sources[index].NodeID)
		report := node.Copies[config.PartitionID]
		load.ObjectCount, load.ByteCount = max(load.ObjectCount, report.ObjectCount), max(load.ByteCount, report.ByteCount)
		totalBytes = max(totalBytes, report.ByteCount+report.getHiddenBytes())
		quotaBytes = max(quotaBytes, report.ByteCount+report.PartBytes)
		if !node.IsDown() {
			load.RequestRate += float64(report.RequestRate)
			load.StaleRequestRate += float64(report.StaleRequestRate)
		}
	}
	load.HiddenBytes, load.PartBytes = totalBytes-load.ByteCount, quotaBytes-load.ByteCount
	return load
}

// objectOverheadBytes estimates the log metadata and the index rows of one object.
const objectOverheadBytes = 256

// EstimateDiskBytes returns the disk space that one copy needs.
func (l Load) EstimateDiskBytes() int64 { return l.EstimateObjectBytes() + l.HiddenBytes }

// EstimateObjectBytes returns the part of EstimateDiskBytes that the objects take.
func (l Load) EstimateObjectBytes() int64 { return l.ByteCount + l.ObjectCount*objectOverheadBytes }

// GetStaleShare returns the fraction of recent requests that named an old config.
func (l Load) GetStaleShare() float64 {
	if l.RequestRate == 0 {
		return 0
	}
	return min(l.StaleRequestRate/l.RequestRate, 1)
}

// GetIncomingCopy returns the report of the destination of the bucket's most recent move, or a zero report.
func (v View) GetIncomingCopy(config *routing.Config) CopyReport {
	return v.GetNode(config.Move.To).Copies[config.PartitionID]
}

// SelectDown returns the sources whose node is down.
func (v View) SelectDown(config *routing.Config) routing.Set {
	return config.SelectSources(func(source *routing.Source) bool { return v.GetNode(source.NodeID).IsDown() })
}

// hasMovedFrom reports whether the node has another address than source lists.
func (n *NodeView) hasMovedFrom(source *routing.Source) bool {
	return n.Report.Address != "" && n.Report.Address != source.Address
}

// SelectVoters returns the voters (R1) that are up where clients look for them. A source's own report overrides a config
// that is older.
func (v View) SelectVoters(config *routing.Config) routing.Set {
	var voters routing.Set
	for index := range config.GetMembers().All() {
		source := &config.Sources[index]
		node, standing := v.GetNode(source.NodeID), routing.Standing{Incarnation: source.Incarnation}
		if node.HasReport() {
			standing.Incarnation = node.Report.Incarnation
		}
		report := node.Copies[config.PartitionID]
		standing.IsFenced = report.IsFenced && report.ConfigVersion == config.Version
		isVoter := config.IsVoter(index, standing)
		if report.ConfigVersion > config.Version {
			isVoter = report.IsVoter
		}
		if isVoter && !node.IsDown() && !node.hasMovedFrom(source) {
			voters |= routing.NewSet(index)
		}
	}
	return voters
}

// SelectServing is SelectVoters without the fenced sources (R14).
func (v View) SelectServing(config *routing.Config) routing.Set {
	return v.SelectVoters(config) &^ v.selectFenced(config)
}
