package adminapi

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Operations on the versions and the lifecycle rules of a bucket.
const (
	OperationSetVersioning = "bucket.set-versioning"
	OperationStartRestore  = "bucket.start-restore"
	OperationSetLifecycle  = "bucket.set-lifecycle"
)

// VersioningRequest enables or suspends the versioning of a bucket.
type VersioningRequest struct {
	Name        string `json:"name"`
	IsSuspended bool   `json:"suspended"`
}

// GetVersioning returns the setting that r asks for.
func (r *VersioningRequest) GetVersioning() routing.Versioning {
	if r.IsSuspended {
		return routing.VersioningSuspended
	}
	return routing.VersioningEnabled
}

// SetVersioning returns once every later write follows the setting (R17).
func (c *Client) SetVersioning(ctx context.Context, request VersioningRequest) error {
	return c.executeOperation(ctx, OperationSetVersioning, request, nil)
}

// StartRestore returns a state version of the bucket under which, or a later one, every later write begins (R17).
func (c *Client) StartRestore(ctx context.Context, name string) (stateVersion uint64, err error) {
	_, err = c.callWithFailover(ctx, OperationStartRestore, BucketRequest{Name: name}, &stateVersion)
	return stateVersion, err
}

// LifecycleRequest replaces the lifecycle rules of a bucket.
type LifecycleRequest struct {
	Name  string          `json:"name"`
	Rules lifecycle.Rules `json:"rules"`
}

// SetLifecycle returns once no expiry can begin under the earlier rules (R17).
func (c *Client) SetLifecycle(ctx context.Context, request LifecycleRequest) error {
	if _, err := request.Rules.Encode(); err != nil { // JSON would replace the bytes that are not UTF-8.
		return wire.WrapInvalid(err)
	}
	return c.executeOperation(ctx, OperationSetLifecycle, request, nil)
}
