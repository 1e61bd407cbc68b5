package client

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/restore"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// RestoreOptions modify [Client.Restore].
type RestoreOptions struct {
	Prefix string
	// IsDryRun only counts the keys.
	IsDryRun bool
	// ResumeID continues the restore that had this [RestoreResult.ID], and needs its time and prefix.
	ResumeID uint64
	// OnProgress receives the result so far, before the first key and after each one. Its calls never overlap.
	OnProgress func(RestoreResult)
}

// RestoreResult counts the keys of a restore.
type RestoreResult struct {
	ID            uint64 // For [RestoreOptions.ResumeID]. It is also set with an error, once the restore has begun.
	RestoredCount int64  // They have received a copy of their version of the time.
	DeletedCount  int64  // They had no object at the time, and have received a delete marker.
	KeptCount     int64  // They were as at the time already.
	SkippedCount  int64  // They have been written since the restore began.
}

// Restore makes the versions that were current at a time current again, by adding copies of them. It deletes no version,
// and replaces no write that begins after it. It needs the admin right and enabled versioning. options may be nil.
func (c *Client) Restore(ctx context.Context, bucket string, at time.Time, options *RestoreOptions) (RestoreResult, error) {
	bound, release := c.bindContext(ctx)
	defer release()
	options = cmp.Or(options, &RestoreOptions{})
	job := restore.Restore{Dispatcher: c.dispatcher, Bucket: bucket, Prefix: options.Prefix, At: at, StateVersion: options.ResumeID}
	err := job.Check(bound)
	if err == nil && !options.IsDryRun {
		err = job.Start(bound, c.admin)
	}
	if err != nil {
		return RestoreResult{}, wrapError(ctx, "restore", bucket, options.Prefix, err)
	}
	var result RestoreResult
	report := func(counts restore.Counts) {
		result = RestoreResult{job.StateVersion, counts.RestoredCount, counts.DeletedCount, counts.KeptCount, counts.SkippedCount}
		if options.OnProgress != nil {
			options.OnProgress(result)
		}
	}
	report(restore.Counts{})
	if options.IsDryRun {
		_, err = job.Plan(bound, func(_ restore.Step, counts restore.Counts) error { report(counts); return nil })
	} else if _, err = job.Run(bound, report); err != nil {
		err = wire.NewError(wire.CodeOutcomeUnknown, "some keys may have been restored: %v", err)
	}
	return result, wrapError(ctx, "restore", bucket, options.Prefix, err)
}
