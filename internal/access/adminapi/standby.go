package adminapi

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Operations on standbys. The last one runs in the origin's cluster.
const (
	OperationReplicateBucket = "bucket.replicate"
	OperationGetStandby      = "bucket.standby-status"
	OperationPromoteBucket   = "bucket.promote"
	OperationAbortPromotion  = "bucket.abort-promotion"
	OperationForcePromotion  = "bucket.force-promotion"
	OperationDetachBucket    = "bucket.detach"
	OperationHandOver        = "bucket.hand-over"
)

// The default and the bounds of PromoteRequest.MaxRefusal.
const (
	DefaultMaxRefusal = 2 * time.Second
	MinMaxRefusal     = 100 * time.Millisecond
	MaxMaxRefusal     = 10 * time.Minute
)

// StandbyState is the stage of a bucket that was created as a standby.
type StandbyState string

// Standby states. In the last three, the bucket accepts writes.
const (
	StandbyCopying   StandbyState = "copying" // It has never caught up with its origin.
	StandbyFollowing StandbyState = "following"
	StandbyPromoting StandbyState = "promoting"
	StandbyPromoted  StandbyState = "promoted"
	StandbyForced    StandbyState = "forced"
	StandbyDetached  StandbyState = "detached"
)

// IsFinal reports whether the bucket accepts writes.
func (s StandbyState) IsFinal() bool {
	return s == StandbyPromoted || s == StandbyForced || s == StandbyDetached
}

// Standby describes the replication of one bucket. It holds no credential.
type Standby struct {
	Name   string       `json:"name"`
	Origin string       `json:"origin"` // The origin's name and addresses.
	State  StandbyState `json:"state"`
	// CaughtUpAt is a time before which every write that the origin has acknowledged is stored. It is zero in StandbyCopying.
	CaughtUpAt time.Time `json:"caught_up_at,omitzero"`
	// LagSeconds is the age of CaughtUpAt, or else of the bucket. It is 0 in a final state.
	LagSeconds        float64 `json:"lag_seconds"`
	CopiedChangeCount int64   `json:"copied_change_count"`
	CopiedByteCount   int64   `json:"copied_byte_count"`
	Error             string  `json:"error,omitempty"` // Why the replication is not advancing.
	// Cursor resumes a watch of the origin at the first write that may not have been copied. Only ForcePromotion and GetStandby set it.
	Cursor         string    `json:"cursor,omitempty"`
	Promotion      Promotion `json:"promotion,omitzero"`
	PromotionError string    `json:"promotion_error,omitempty"` // Why the last promotion was given up.
	// IsOriginUnfenced means that the origin of a forced promotion has not answered, and may still accept writes.
	IsOriginUnfenced bool `json:"origin_unfenced,omitempty"`
}

// Promotion describes the progress or the result of a handover.
type Promotion struct {
	VerifiedCount  int64   `json:"verified_count"` // Versions of objects in the compared listings.
	GapCount       int64   `json:"gap_count"`      // Entries that the watch should have delivered and had not. They were copied.
	FenceCount     int     `json:"fence_count"`
	RefusalSeconds float64 `json:"refusal_seconds"` // From the request for the last fence until the standby accepted writes.
	// OpenUploadCount counts, up to wire.MaxListLimit, the multipart uploads that were not copied because a cluster is below version 5.
	OpenUploadCount int `json:"open_upload_count"`
}

// ReplicateRequest creates the standby Name of the bucket OriginName in the cluster Origin, or replaces its addresses and credential.
type ReplicateRequest struct {
	Name       string           `json:"name"`
	OriginName string           `json:"origin_name"`
	Origin     clusterfile.File `json:"origin"`
}

// PromoteRequest starts the handover to a standby.
type PromoteRequest struct {
	Name string `json:"name"`
	// MaxRefusal bounds the time in which neither bucket accepts writes, if no node fails. 0 selects DefaultMaxRefusal.
	MaxRefusal time.Duration `json:"max_refusal_nanoseconds,omitempty"`
}

// HandoverStep selects a transition of the origin (R23).
type HandoverStep string

// Steps of a handover.
const (
	HandoverDescribe HandoverStep = "describe" // It changes nothing.
	HandoverBegin    HandoverStep = "begin"
	HandoverCommit   HandoverStep = "commit"
	HandoverAbort    HandoverStep = "abort"
	HandoverForce    HandoverStep = "force"
)

// HandoverRequest is a standby's request to its origin.
type HandoverRequest struct {
	Name         string              `json:"name"`
	BucketID     routing.PartitionID `json:"bucket_id,string"` // It may be 0 with HandoverDescribe.
	Step         HandoverStep        `json:"step"`
	StandbyID    routing.PartitionID `json:"standby_id,string"`
	Location     string              `json:"location,omitempty"`                  // Of the standby.
	FenceVersion uint64              `json:"fence_version,omitempty"`             // For HandoverCommit.
	FenceTimeout time.Duration       `json:"fence_timeout_nanoseconds,omitempty"` // For HandoverBegin.
	// DetachCount is the routing.Site.DetachCount that the origin must have for a fence. Release fbce5825 sends none.
	DetachCount *uint32 `json:"detach_count,omitempty"`
}

// HandoverReply describes a chosen config of the origin's root.
type HandoverReply struct {
	BucketID        routing.PartitionID `json:"bucket_id,string"`
	IsHashed        bool                `json:"hashed"`
	Settings        routing.Settings    `json:"settings"`
	Location        string              `json:"location"`          // Of the origin.
	OpenUploadCount int                 `json:"open_upload_count"` // Only HandoverDescribe sets it.
	ExportsUploads  bool                `json:"exports_uploads"`   // The origin serves wire.WatchRequest.IsForUploads.
	// IsComplete says that no forced promotion, and no forced recovery of the root, has left archive rows without their heads (A2).
	IsComplete bool `json:"complete"`
}

// ReplicateBucket starts the replication, and does not wait for the copy.
func (c *Client) ReplicateBucket(ctx context.Context, request ReplicateRequest) (*Standby, error) {
	return callOperation[Standby](ctx, c, OperationReplicateBucket, request)
}

// GetStandby describes a bucket that is or was a standby.
func (c *Client) GetStandby(ctx context.Context, name string) (*Standby, error) {
	return callOperation[Standby](ctx, c, OperationGetStandby, BucketRequest{Name: name})
}

// PromoteBucket starts a handover, which continues in the cluster.
func (c *Client) PromoteBucket(ctx context.Context, request PromoteRequest) (*Standby, error) {
	return callOperation[Standby](ctx, c, OperationPromoteBucket, request)
}

// AbortPromotion withdraws the request for a handover. If that has committed, the result has a final state.
func (c *Client) AbortPromotion(ctx context.Context, name string) (*Standby, error) {
	return callOperation[Standby](ctx, c, OperationAbortPromotion, BucketRequest{Name: name})
}

// ForcePromotion makes a standby accept writes without the origin's last changes.
func (c *Client) ForcePromotion(ctx context.Context, name string) (*Standby, error) {
	return callOperation[Standby](ctx, c, OperationForcePromotion, BucketRequest{Name: name})
}

// DetachBucket makes a standby, or a bucket that has been handed over, independent. It leaves the other cluster as it is.
func (c *Client) DetachBucket(ctx context.Context, name string) error {
	_, err := callOperation[struct{}](ctx, c, OperationDetachBucket, BucketRequest{Name: name})
	return err
}

// HandOver performs one step of a handover on the origin.
func (c *Client) HandOver(ctx context.Context, request HandoverRequest) (*HandoverReply, error) {
	return callOperation[HandoverReply](ctx, c, OperationHandOver, request)
}

// WaitForStandby passes each description of the standby to report, until its state is no longer state.
func (c *Client) WaitForStandby(ctx context.Context, name string, state StandbyState, report func(*Standby)) (standby *Standby, err error) {
	err = pollUntil(ctx, "the "+string(state)+" of bucket "+name, 500*time.Millisecond, func() (isDone bool, err error) {
		if standby, err = c.GetStandby(ctx, name); err == nil {
			report(standby)
		}
		return err == nil && standby.State != state, err
	})
	return standby, err
}

// WaitForPromotion returns once the standby accepts writes, or with CodeConflict if the promotion was given up.
func (c *Client) WaitForPromotion(ctx context.Context, name string, report func(*Standby)) (*Standby, error) {
	standby, err := c.WaitForStandby(ctx, name, StandbyPromoting, report)
	if err == nil && !standby.State.IsFinal() {
		err = wire.NewError(wire.CodeConflict, "bucket %s remains a standby: %s", name, standby.PromotionError)
	}
	return standby, err
}
