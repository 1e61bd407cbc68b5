package adminapi

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// NodeIdentity is what a node registers in the directory.
type NodeIdentity struct {
	ID         routing.NodeID `json:"id"`
	Address    string         `json:"address"`
	Zone       string         `json:"zone"`
	S3Endpoint string         `json:"s3_endpoint,omitempty"`
}

// NodeState tells whether a node answers.
type NodeState string

// Node states.
const (
	NodeUp   NodeState = "up"
	NodeDown NodeState = "down"
	NodeDead NodeState = "dead" // Down for longer than the dead timeout, so its sources are being replaced.
)

// Node is a node's record and its most recent load report.
type Node struct {
	NodeIdentity
	State          NodeState `json:"state"`
	DownSince      time.Time `json:"down_since,omitzero"`
	IsDraining     bool      `json:"draining"`
	IsSystemSource bool      `json:"system_source"`
	IsNearlyFull   bool      `json:"nearly_full"`

	Build    string        `json:"build,omitempty"`   // The release that the node runs.
	Versions version.Range `json:"versions,omitzero"` // The cluster versions that it speaks. Zero if it has never reported.

	SourceCount       int   `json:"source_count"`     // Configs that list the node.
	RecoveringCount   int   `json:"recovering_count"` // Of those, the ones in which it is up and does not vote yet.
	LaggingCount      int   `json:"lagging_count"`    // Of those configs, the ones in which its copy lags.
	MoveCount         int   `json:"move_count"`       // Moves from or to the node.
	ObjectCount       int64 `json:"object_count"`
	ByteCount         int64 `json:"byte_count"`         // Live bytes in the sources that configs list.
	UnreferencedBytes int64 `json:"unreferenced_bytes"` // Chunks of running uploads, and those that wait for their expiry.
	// UnerasedSeconds is the age of the oldest deleted bytes that are still on the disk.
	UnerasedSeconds  int64   `json:"unerased_seconds"`
	IsErasureOverdue bool    `json:"erasure_overdue,omitempty"`
	DiskTotalBytes   int64   `json:"disk_total_bytes"`
	DiskFreeBytes    int64   `json:"disk_free_bytes"`
	RequestRate      float64 `json:"request_rate"` // Client requests per second, since the previous report.
	Traffic          Traffic `json:"traffic"`
}

// Traffic is what a server process measured over its most recent interval, over both protocols.
type Traffic struct {
	ReadsPerSecond  float64 `json:"reads_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	ErrorsPerSecond float64 `json:"errors_per_second"`
	P50Micros       int64   `json:"p50_micros"`
	P99Micros       int64   `json:"p99_micros"`
}

// NodeRequest names a node.
type NodeRequest struct {
	NodeID routing.NodeID `json:"node_id"`
}

// DrainRequest starts, reschedules or cancels the drain of a node.
type DrainRequest struct {
	NodeID       routing.NodeID `json:"node_id"`
	At           time.Time      `json:"at,omitzero"`      // When the windows switch. Backfill starts at once.
	ShouldCancel bool           `json:"cancel,omitempty"` // Also aborts the running moves from the node.
	// ShouldKeepSchedule makes a running drain ignore At.
	ShouldKeepSchedule bool `json:"keep_schedule,omitempty"`
}

// DrainProgress describes the drain of one node.
type DrainProgress struct {
	WorkProgress
	NodeID       routing.NodeID `json:"node_id"`
	IsDraining   bool           `json:"draining"` // False if the drain was cancelled or never started.
	At           time.Time      `json:"at,omitzero"`
	DiscardCount int            `json:"discard_count"` // Removed sources whose bytes the node still keeps (R10).
	IsDone       bool           `json:"done"`          // The node can be removed and destroyed.
}

// ListNodes returns the nodes that have not been removed, ordered by ID. It works while the system bucket is down.
func (c *Client) ListNodes(ctx context.Context) ([]Node, error) {
	return listAllPages[Node](ctx, c, OperationListNodes, "")
}

// DrainNode records the request and returns. The cluster then moves the sources by itself.
func (c *Client) DrainNode(ctx context.Context, request DrainRequest) (*DrainProgress, error) {
	return callOperation[DrainProgress](ctx, c, OperationDrainNode, request)
}

// GetDrain returns the progress of a node's drain.
func (c *Client) GetDrain(ctx context.Context, nodeID routing.NodeID) (*DrainProgress, error) {
	return callOperation[DrainProgress](ctx, c, OperationGetDrain, NodeRequest{NodeID: nodeID})
}

// WaitForDrain blocks until the node can be destroyed. It fails with CodeConflict if the drain is cancelled.
// onProgress may be nil.
func (c *Client) WaitForDrain(ctx context.Context, nodeID routing.NodeID, onProgress func(*DrainProgress)) error {
	return pollUntil(ctx, "the drain of node "+string(nodeID), time.Second, func() (bool, error) {
		progress, err := c.GetDrain(ctx, nodeID)
		if err != nil {
			return false, err
		}
		if !progress.IsDraining {
			return false, wire.NewError(wire.CodeConflict, "node %s is not draining: the drain was cancelled or never started", nodeID)
		}
		if onProgress != nil {
			onProgress(progress)
		}
		return progress.IsDone, nil
	})
}

// RemoveNode retires a node's ID for good. It fails with CodeNotEmpty until the node is drained, or is down and holds
// no source.
func (c *Client) RemoveNode(ctx context.Context, nodeID routing.NodeID) error {
	return c.executeOperation(ctx, OperationRemoveNode, NodeRequest{NodeID: nodeID}, nil)
}

// ConfirmDisk asserts that the node's disk was not restored from an older image. It works while the system bucket is down.
func (c *Client) ConfirmDisk(ctx context.Context, nodeID routing.NodeID) error {
	return c.executeOperation(ctx, OperationConfirmDisk, NodeRequest{NodeID: nodeID}, nil)
}
