package s3

import (
	"context"
	"fmt"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (r *request) hasRight(config *routing.Config, right directory.Right) bool {
	return right == directory.RightNone || r.accessKey != nil && r.accessKey.HasRight(config, right)
}

func (r *request) hasRightOnName(bucket string, right directory.Right) bool {
	return r.accessKey != nil && r.accessKey.HasRightOnName(bucket, right)
}

func (r *request) isAuthorized(config *routing.Config, right directory.Right) bool {
	return directory.IsAuthorized(r.accessKey, config, right)
}

// authorizeClient looks bucket up, and checks right on it. It also returns the config with a denial. This node's copy of
// the directory may be stale, so a read must then use runRead, and r.ctx keeps a write out of a later bucket with the name.
func (r *request) authorizeClient(bucket string, right directory.Right) (*routing.Config, error) {
	config, err := r.server.options.Directory.LookupName(r.ctx, bucket)
	if err != nil || right == directory.RightNone || r.hasRightOnName(directory.AllBuckets, right) {
		return config, err
	}
	r.server.options.Dispatcher.AdvanceConfig(config)
	if !r.isAuthorized(config, right) && (right == readRight || r.hasRightOnName(bucket, right)) {
		confirmed, err := r.fetchConfig(r.ctx, config)
		if err != nil {
			return config, err
		}
		config = confirmed
	}
	if !r.isAuthorized(config, right) {
		return config, r.createAccessError(bucket)
	}
	if key, operation := r.accessKey, r.operation; right > readRight {
		r.ctx = requester.WithAuthorizer(r.ctx, func(resolved *routing.Config) error {
			if resolved.Name != bucket || key.HasRight(resolved, right) {
				return nil
			}
			return fmt.Errorf("%w: %w", &wire.Status{Code: wire.CodeDenied}, createKeyAccessError(operation, bucket))
		})
	}
	return config, nil
}

// fetchConfig returns a config for the name of known that reflects every acknowledged change of its settings (R17).
func (r *request) fetchConfig(ctx context.Context, known *routing.Config) (*routing.Config, error) {
	r.server.options.Dispatcher.AdvanceConfig(known)
	return r.server.options.Dispatcher.ReadState(ctx, known.Name)
}

// confirmReadRight is runRead for an operation that reads nothing from the bucket.
func (r *request) confirmReadRight() error {
	return r.runRead(r.bucket, func() error { return r.server.options.Dispatcher.ProbeSources(r.ctx, r.bucket) })
}

// runRead returns the error of read, unless the config under which a quorum confirmed it denies the client that result.
// An answer brings that config's state, or a newer one, into the dispatcher's cache. The read is repeated until the cache is the
// same before and after it, which identifies the config.
func (r *request) runRead(bucket string, read func() error) error {
	if r.hasRightOnName(directory.AllBuckets, readRight) {
		return read()
	}
	before, err := r.server.options.Dispatcher.GetState(r.ctx, bucket)
	for err == nil {
		readErr := read()
		var after *routing.Config
		switch after, err = r.server.options.Dispatcher.GetState(r.ctx, bucket); {
		case err != nil:
		case !r.isAuthorized(after, readRight):
			return r.createAccessError(bucket)
		case after == before || after.GetBucketID() == before.GetBucketID() && r.hasRight(after, readRight):
			return readErr
		}
		before = after
	}
	return err
}

func (r *request) createAccessError(bucket string) error {
	if r.accessKey == nil {
		return s3error.New(s3error.AccessDenied, "%s requires a signed request", r.operation.name)
	}
	return createKeyAccessError(r.operation, bucket)
}

func createKeyAccessError(denied *operation, bucket string) error {
	return s3error.New(s3error.AccessDenied, "the access key lacks the right to %s on bucket %q", denied.name, bucket)
}
