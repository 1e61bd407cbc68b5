package adminapi

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// InitializeRequest creates the system bucket and the first access key. It requires the peer credential.
type InitializeRequest struct {
	Addresses []string `json:"addresses"` // Of at least three running nodes. All must answer.
}

// InitializeReply is the same for every repetition of the request, apart from IsCreated, until its key is revoked.
type InitializeReply struct {
	IsCreated     bool             `json:"created"`    // False if the system bucket existed.
	AccessKey     string           `json:"access_key"` // "" once the first key has been revoked.
	SecretKey     string           `json:"secret_key"`
	SystemNodeIDs []routing.NodeID `json:"system_node_ids"`
	Nodes         []NodeIdentity   `json:"nodes"` // Every registered node.
}

// InitializeCluster creates the cluster from the nodes at addresses, and returns when all of them have registered and accept
// the access key. It completes an interrupted run, and never creates a second system bucket.
func (c *Client) InitializeCluster(ctx context.Context, addresses []string) (*InitializeReply, error) {
	return callOperation[InitializeReply](ctx, c, OperationInitialize, InitializeRequest{Addresses: addresses})
}

// ListAddresses returns every node that has not been removed. Any access key may call it.
func (c *Client) ListAddresses(ctx context.Context) (nodes []NodeIdentity, err error) {
	_, err = c.callWithFailover(ctx, OperationListAddresses, struct{}{}, &nodes)
	return nodes, err
}

// Health summarizes a bucket or the cluster.
type Health string

// Health values, from best to worst.
const (
	HealthOK       Health = "ok"
	HealthMoving   Health = "moving"   // Every source votes, and a move is in progress.
	HealthDegraded Health = "degraded" // A source does not vote, or lags; the others hold a quorum.
	HealthWaiting  Health = "waiting"  // No quorum: requests are refused.
)

// StatusRequest asks for the state of the cluster.
type StatusRequest struct {
	BucketLimit int `json:"bucket_limit,omitempty"` // Bounds Status.Buckets. 0 means 100; the maximum is MaxPageSize.
	// BusiestLimit bounds Status.BusiestBuckets. With BusiestNodeID, those count only the partitions of which that node is a source.
	BusiestLimit  int            `json:"busiest_limit,omitempty"`
	BusiestNodeID routing.NodeID `json:"busiest_node_id,omitempty"`
	// UsageLimit asks for that many of the largest buckets, of the busiest, and of those nearest to their quotas, in Status.Usages.
	UsageLimit int `json:"usage_limit,omitempty"`
}

// Status is the state of the cluster. It is available while the system bucket is down.
type Status struct {
	Health     Health         `json:"health"` // The worst of any bucket; degraded also if a node is down, or copies needlessly share a server.
	ObservedAt time.Time      `json:"observed_at"`
	ObservedBy routing.NodeID `json:"observed_by"`
	// IsDirectoryAvailable is false if the system bucket did not answer. Configs may then be out of date.
	IsDirectoryAvailable bool             `json:"directory_available"`
	SystemNodeIDs        []routing.NodeID `json:"system_node_ids"`
	ClusterVersion       uint8            `json:"cluster_version"`

	BucketCount   int `json:"bucket_count"` // Without the system bucket, which the next three counts include.
	MovingCount   int `json:"moving_count"` // Of any health.
	DegradedCount int `json:"degraded_count"`
	WaitingCount  int `json:"waiting_count"`

	PartitionCount int `json:"partition_count"` // Without the system bucket.
	SplittingCount int `json:"splitting_count"` // Partitions with a split in progress.
	// ColocatedCount is the number of partitions in fewer zones, or on fewer servers, than the cluster allows. ColocatedBucket has one of them.
	ColocatedCount  int    `json:"colocated_count"`
	ColocatedBucket string `json:"colocated_bucket,omitempty"`

	ObjectCount int64   `json:"object_count"` // Each object counts once.
	ByteCount   int64   `json:"byte_count"`
	RequestRate float64 `json:"request_rate"` // Client requests per second.
	StaleShare  float64 `json:"stale_share"`  // Of recent requests, the fraction that named an old config.

	Nodes     []Node             `json:"nodes"`
	Buckets   []BucketSummary    `json:"buckets"`            // Those whose health is not ok, worst first.
	Standbys  []Standby          `json:"standbys,omitempty"` // Up to 100, with the highest lag first.
	Drains    []DrainProgress    `json:"drains"`
	Rebalance *RebalanceProgress `json:"rebalance,omitempty"` // nil unless one is in progress.
	Limits    Limits             `json:"limits"`

	BusiestBuckets []BucketSummary `json:"busiest_buckets,omitempty"` // With the highest request rate first.
	Usages         []BucketUsage   `json:"usages,omitempty"`
}

// GetStatus returns the state of the cluster.
func (c *Client) GetStatus(ctx context.Context, request StatusRequest) (*Status, error) {
	return callOperation[Status](ctx, c, OperationGetStatus, request)
}

// DefaultSplitObjects applies if Limits.SplitObjects is 0.
const DefaultSplitObjects = 300_000

// Limits bound the background moves of every node, and control the placer's own splits and moves.
type Limits struct {
	MovesPerNode   int   `json:"moves_per_node"`   // Concurrent moves and splits that the placer gives a node. 0 pauses the placer.
	BytesPerSecond int64 `json:"bytes_per_second"` // Backfill bandwidth into each node. 0 means no limit.

	AreSplitsDisabled    bool `json:"splits_disabled"`
	AreLoadMovesDisabled bool `json:"load_moves_disabled"`
	// A partition splits above any of these. 0 selects the default, which depends on the disks and on the nodes' loads.
	SplitBytes   int64 `json:"split_bytes"`
	SplitObjects int64 `json:"split_objects"`
	SplitLoad    int64 `json:"split_load"` // In small reads per second. A write counts as five.
}

// LimitsRequest changes the limits that are not nil.
type LimitsRequest struct {
	MovesPerNode   *int   `json:"moves_per_node,omitempty"`
	BytesPerSecond *int64 `json:"bytes_per_second,omitempty"`

	AreSplitsDisabled    *bool  `json:"splits_disabled,omitempty"`
	AreLoadMovesDisabled *bool  `json:"load_moves_disabled,omitempty"`
	SplitBytes           *int64 `json:"split_bytes,omitempty"`
	SplitObjects         *int64 `json:"split_objects,omitempty"`
	SplitLoad            *int64 `json:"split_load,omitempty"`
}

// UpdateLimits changes the limits, also for running moves, and returns them. An empty request only reads them.
func (c *Client) UpdateLimits(ctx context.Context, request LimitsRequest) (*Limits, error) {
	return callOperation[Limits](ctx, c, OperationUpdateLimits, request)
}

// RebalanceRequest plans, starts or cancels a rebalance. Starting one replaces the plan of the one in progress.
type RebalanceRequest struct {
	IsDryRun     bool      `json:"dry_run,omitempty"`
	At           time.Time `json:"at,omitzero"`      // When the windows switch. Backfill starts at once.
	ShouldCancel bool      `json:"cancel,omitempty"` // Drops the remaining moves and aborts the running ones.
}

// PlannedMove is one move of a rebalance.
type PlannedMove struct {
	Bucket    string         `json:"bucket"`
	From      routing.NodeID `json:"from"`
	To        routing.NodeID `json:"to"`
	ByteCount int64          `json:"byte_count"`
}

// Imbalance is the largest deviation of any node from the mean, as a fraction of the mean.
type Imbalance struct {
	Bytes    float64 `json:"bytes"`
	Requests float64 `json:"requests"`
}

// RebalancePlan answers a RebalanceRequest. It is empty after a cancellation.
type RebalancePlan struct {
	MoveCount int           `json:"move_count"`
	ByteCount int64         `json:"byte_count"`
	Moves     []PlannedMove `json:"moves"` // The first MaxPageSize.
	Before    Imbalance     `json:"before"`
	After     Imbalance     `json:"after"`
	Notes     []string      `json:"notes,omitempty"` // Why the plan does not reach the tolerance, and which nodes it omits.
}

// WorkProgress describes a series of moves.
type WorkProgress struct {
	TotalCount     int     `json:"total_count"`
	RemainingCount int     `json:"remaining_count"` // Includes MovingCount.
	MovingCount    int     `json:"moving_count"`
	TotalBytes     int64   `json:"total_bytes"`
	RemainingBytes int64   `json:"remaining_bytes"`
	SecondsLeft    float64 `json:"seconds_left"` // Estimated; negative while unknown.
	WaitReason     string  `json:"wait_reason,omitempty"`
}

// GetRemainingShare returns the fraction of the work that is left. A move costs a fixed time and a time per byte, so
// the result is the mean of both shares.
func (p *WorkProgress) GetRemainingShare() float64 {
	share := float64(p.RemainingCount) / float64(max(p.TotalCount, 1))
	if p.TotalBytes > 0 {
		share = (share + float64(p.RemainingBytes)/float64(p.TotalBytes)) / 2
	}
	return share
}

// RebalanceProgress describes the rebalance in progress.
type RebalanceProgress struct {
	WorkProgress
	At time.Time `json:"at,omitzero"`
}

// Rebalance returns the plan, which the cluster then executes by itself unless request.IsDryRun is set.
func (c *Client) Rebalance(ctx context.Context, request RebalanceRequest) (*RebalancePlan, error) {
	return callOperation[RebalancePlan](ctx, c, OperationRebalance, request)
}

// WaitForRebalance blocks until no rebalance is in progress. onProgress may be nil.
func (c *Client) WaitForRebalance(ctx context.Context, onProgress func(*RebalanceProgress)) error {
	return pollUntil(ctx, "the rebalance", time.Second, func() (bool, error) {
		status, err := c.GetStatus(ctx, StatusRequest{BucketLimit: 1})
		if err != nil {
			return false, err
		}
		if status.Rebalance != nil && onProgress != nil {
			onProgress(status.Rebalance)
		}
		return status.Rebalance == nil && status.IsDirectoryAvailable, nil
	})
}
