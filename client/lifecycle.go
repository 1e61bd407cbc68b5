package client

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
)

// LifecycleRule selects objects by Prefix, Tags, SizeAbove and SizeBelow, and expires them by ExpirationDays,
// ExpirationDate, ShouldRemoveLoneMarkers, NoncurrentDays, KeptNoncurrentCount and AbortUploadDays. docs/reference/lifecycle.md
// describes each.
type LifecycleRule = lifecycle.Rule

// SetLifecycle replaces all rules of a bucket, or removes them if rules is empty. It needs the admin right.
func (c *Client) SetLifecycle(ctx context.Context, bucket string, rules []LifecycleRule) error {
	bound, release := c.bindContext(ctx)
	defer release()
	return wrapError(ctx, "set lifecycle", bucket, "", c.admin.SetLifecycle(bound, adminapi.LifecycleRequest{Name: bucket, Rules: rules}))
}

// GetLifecycle returns the rules of a bucket.
func (c *Client) GetLifecycle(ctx context.Context, bucket string) ([]LifecycleRule, error) {
	bound, release := c.bindContext(ctx)
	defer release()
	config, err := c.dispatcher.ReadState(bound, bucket)
	if err != nil {
		return nil, wrapError(ctx, "get lifecycle", bucket, "", err)
	}
	return lifecycle.Decode(config.Settings.Lifecycle), nil
}
