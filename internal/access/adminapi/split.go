package adminapi

import (
	"context"
	"unicode/utf8"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Split is the record of one split.
type Split struct {
	Point   string              `json:"point"` // The lowest routing key of the new partition.
	ChildID routing.PartitionID `json:"child_id,string"`
	Sources []Source            `json:"sources,omitempty"` // Of the new partition, while the split runs.
	Transfer
}

// NewSplit returns the current or most recent split of config, or nil if the partition has never started one.
func NewSplit(config *routing.Config) *Split {
	if config.Split == nil {
		return nil
	}
	split := &Split{Point: config.Split.Point, ChildID: config.Split.ChildID, Transfer: newTransfer(&config.Split.Record, config.IsSplitting())}
	if view := config.GetChildView(); view != nil {
		split.Sources = newSources(view.Sources[len(config.Sources):])
	}
	return split
}

// MaxRequestedPartitionCount bounds SplitRequest.PartitionCount.
const MaxRequestedPartitionCount = 4096

// SplitRequest divides a bucket into more partitions. It has either Key or PartitionCount. Repeating it changes nothing.
type SplitRequest struct {
	Name string `json:"name"`
	// Key is the routing key at which a partition starts. In a hashed bucket that is 16 hexadecimal digits.
	Key string `json:"key,omitempty"`
	// PartitionCount is the least number of partitions that the bucket has afterwards.
	PartitionCount int `json:"parts,omitempty"`
}

// SplitProgress describes the splits of one SplitRequest.
type SplitProgress struct {
	SplitRequest
	BucketID       routing.PartitionID `json:"bucket_id,string"`
	IsDone         bool                `json:"done"`            // The requested partitions serve.
	ServingCount   int                 `json:"partition_count"` // The bucket's partitions.
	RemainingCount int                 `json:"remaining_count"` // The splits that all requests for the bucket still need.
	WaitReason     string              `json:"wait_reason,omitempty"`
}

// StartSplit records request in the directory. The cluster then executes it within the limits on moves, and repeats a
// split that fails, until AbortMove. It fails with CodePreconditionFailed if the cluster has too few nodes.
func (c *Client) StartSplit(ctx context.Context, request SplitRequest) (*SplitProgress, error) {
	if !utf8.ValidString(request.Key) { // JSON would replace the invalid bytes.
		return nil, wire.NewError(wire.CodeInvalid, "split point %q is not UTF-8", request.Key)
	}
	return callOperation[SplitProgress](ctx, c, OperationSplitBucket, request)
}

// SplitBucket is StartSplit, but returns when the requested partitions serve. It fails with CodeConflict if an operator
// aborts the request. onProgress may be nil.
func (c *Client) SplitBucket(ctx context.Context, request SplitRequest, onProgress func(*SplitProgress)) (*SplitProgress, error) {
	progress, err := c.StartSplit(ctx, request)
	if err != nil || progress.IsDone {
		return progress, err
	}
	err = pollUntil(ctx, "the split of bucket "+request.Name, movePollInterval, func() (bool, error) {
		current, err := callOperation[SplitProgress](ctx, c, OperationGetSplit, progress)
		if err != nil {
			return false, err
		}
		if progress = current; onProgress != nil {
			onProgress(progress)
		}
		return progress.IsDone, nil
	})
	return progress, err
}
