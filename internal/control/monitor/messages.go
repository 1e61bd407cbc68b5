// Package monitor collects load reports and derives the health of nodes and buckets from them.
//
// One source of the system bucket, the leader, polls every node. A report holds only the copies that changed since the
// previous one, and nothing is stored in the directory. Any other node can poll on demand, so an operator gets an answer
// while the system bucket is down. Leadership only saves work: nothing breaks if two nodes lead at once.
package monitor

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ReportRequest Advisory Outage DiskSpace UnreachedPeer Lag Report NodeReport Traffic CopyReport Demand PartitionLoad
//msgp:limit arrays:16384

// ReportRequest is the header of wire.MethodReportLoad.
type ReportRequest struct {
	// PartitionID, unless it is 0, asks for that copy and its config only. The other fields are then ignored.
	PartitionID routing.PartitionID
	// Session and Sequence come from the previous report that the sender applied, or are 0.
	Session, Sequence uint64
	IsExact           bool // Also report the copies of which only the counts and rates changed.

	LeaderID      routing.NodeID // "" unless the sender leads.
	LeaderAddress string
	Advisory      *Advisory // nil if the node has the leader's current one.
}

// Advisory is what the leader tells all nodes, so that they avoid unsuitable nodes for new buckets and can take over.
type Advisory struct {
	Digest  uint64
	Outages []Outage
	// MedianSpareBytes stands for every node that Disks omits, so a cluster of equal disks lists none.
	MedianSpareBytes int64
	Disks            []DiskSpace
}

// DiskSpace is a node whose spare bytes are negative or far from the median.
type DiskSpace struct {
	NodeID     routing.NodeID
	SpareBytes int64
}

// Outage is a node that does not answer.
type Outage struct {
	NodeID   routing.NodeID
	Duration time.Duration
}

// Report answers a ReportRequest.
type Report struct {
	Node           NodeReport
	Session        uint64 // Random per process. If it differs from the request's, Copies starts from nothing.
	Sequence       uint64
	IsTruncated    bool // More copies changed after Sequence.
	AdvisoryDigest uint64
	Copies         []CopyReport
	Config         *routing.Config // The installed config of the requested bucket, or nil.
}

// NodeReport describes a node as a whole.
type NodeReport struct {
	NodeID                                       routing.NodeID
	Incarnation                                  routing.Incarnation
	DiskTotalBytes, DiskFreeBytes, DiskUsedBytes int64
	IsNearlyFull                                 bool
	RequestRate                                  float64 // Client requests per second since the previous sample.
	Traffic                                      Traffic
	DiskReserveBytes                             int64 // The part of DiskFreeBytes that no upload or move may use.
	LaggingCopyCount                             int
	UnreachedPeers                               []UnreachedPeer
	UnreferencedBytes                            int64
	Address                                      string
	Demand                                       Demand
	Build                                        string
	MinVersion, MaxVersion                       uint8         // The cluster versions that the node speaks.
	DeadBodyAge                                  time.Duration // See storage.Statistics.
	IsErasureOverdue                             bool
}

// Demand is what clients ask of a node. Loads are those of keysample.Meter.
type Demand struct {
	Partitions  []PartitionLoad // The busiest.
	OtherLoad   float32
	Utilization float32 // Of the node's processors, from 0 to 1. It is 1 while requests queue long or are refused.
}

// PartitionLoad is the load of the requests for one partition that arrive at a node, which need not be a source.
type PartitionLoad struct {
	PartitionID routing.PartitionID
	Load        float32
}

// UnreachedPeer is a peer that has answered no announcement for at least LagThreshold.
type UnreachedPeer struct {
	NodeID   routing.NodeID
	Duration time.Duration
}

// Lag has the fields of replica.Lag. It is zero unless the copy counts as lagging.
type Lag struct {
	Duration     time.Duration
	IsCatchingUp bool
	Cause        string
}

// Traffic has the fields of adminapi.Traffic.
type Traffic struct {
	ReadsPerSecond, WritesPerSecond, ErrorsPerSecond float64
	P50Micros, P99Micros                             int64
}

// CopyReport describes one node's copy of one bucket.
type CopyReport struct {
	PartitionID                     routing.PartitionID
	ConfigVersion                   uint64
	HasData                         bool
	IsVoter, IsLost, IsConfirmed    bool
	Phase, WaitReason               string
	BackfillSource                  routing.NodeID
	ObjectCount, ByteCount          int64
	RequestCount, StaleRequestCount uint64
	RequestRate, StaleRequestRate   float32 // Per second, as exponential moving averages.
	Lag                             Lag
	UnreferencedBytes               int64
	HasUnrepairedDamage             bool
	PartBytes                       int64 // Of open multipart uploads and noncurrent versions.
	IsConfirmable                   bool  // IsLost ends with `node confirm-disk`.
	HasRowsOfEarlierEpoch           bool  // The copy has objects from before a forced recovery.
	IsFenced                        bool  // See routing.Standing.
}

// PhaseScheduled is the phase of a pending source that has caught up and waits for its window.
const PhaseScheduled = "scheduled"
