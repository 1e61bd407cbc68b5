package adminapi

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/routing"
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

// SplitRequest divides a bucket into more partitions. Repeating it changes nothing.
type SplitRequest struct {
	Name string `json:"name"`
	// Key is the routing key at which a partition starts. In a hashed bucket that is 16 hexadecimal digits.
	Key string `json:"key,omitempty"`
}

// SplitProgress describes the splits of one SplitRequest.
type SplitProgress struct {
	Name       string `json:"name"`
	IsDone     bool   `json:"done"` // The requested partitions serve.
	WaitReason string `json:"wait_reason,omitempty"`
}

// SplitBucket returns when the requested partitions serve. It fails with CodePreconditionFailed if the cluster has too
// few nodes. onProgress may be nil.
func (c *Client) SplitBucket(ctx context.Context, request SplitRequest, onProgress func(*SplitProgress)) (progress *SplitProgress, err error) {
	err = pollUntil(ctx, "the split of bucket "+request.Name, 200*time.Millisecond, func() (bool, error) {
		current, err := callOperation[SplitProgress](ctx, c, OperationSplitBucket, request)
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
