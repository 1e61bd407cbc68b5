package s3

import (
	"context"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var adminAccess = directory.Access{Action: directory.ActionAdminister}

// getAccess returns what the request's operation does in its bucket.
func (r *request) getAccess() directory.Access {
	if r.operation.isListing {
		return directory.Access{Action: r.operation.action, Key: r.Query.Get("prefix")}
	}
	return directory.Access{Action: r.operation.action, Key: r.key}
}

// authorizeClient looks bucket up, and checks access to it. It also returns the config with a denial. This node's copy of
// the directory may be stale, so a read must then use runRead, and r.ctx keeps a write out of a later bucket with the name.
func (r *request) authorizeClient(bucket string, access directory.Access) (*routing.Config, error) {
	config, err := r.server.options.Directory.LookupName(r.ctx, bucket)
	if err != nil || access.Action == directory.ActionNone || r.caller.HasRightOnName(directory.AllBuckets, access) {
		return config, err
	}
	r.server.options.Dispatcher.AdvanceConfig(config)
	if access.IsObjectPublic = true; access.Action == directory.ActionGet && r.caller.IsAuthorized(config, access) {
		return config, nil // runRead decides, once it has the object's ACL.
	}
	isRead := access.Action.GetRight() == directory.RightRead
	if !r.caller.IsAuthorized(config, access) && (isRead && r.caller.Grant == nil || r.caller.HasRightOnName(bucket, access)) {
		confirmed, err := r.fetchConfigByKey(r.ctx, config, access.Key)
		if err != nil {
			return config, err
		}
		config = confirmed
	}
	if !r.caller.IsAuthorized(config, access) {
		return config, r.createAccessError(bucket)
	}
	if caller, operation := r.caller, r.operation; !isRead {
		r.ctx = requester.WithAuthorizer(r.ctx, func(resolved *routing.Config) error {
			if resolved.Name != bucket || caller.HasRight(resolved, access) {
				return nil
			}
			return wrapDenial(createKeyAccessError(caller, operation, bucket))
		})
	}
	return config, nil
}

// fetchConfig returns a config for the name of known that reflects every acknowledged change of its settings (R17).
func (r *request) fetchConfig(ctx context.Context, known *routing.Config) (*routing.Config, error) {
	return r.fetchConfigByKey(ctx, known, r.getAccess().Key)
}

// fetchConfigByKey is fetchConfig through the partition of key.
func (r *request) fetchConfigByKey(ctx context.Context, known *routing.Config, key string) (*routing.Config, error) {
	r.server.options.Dispatcher.AdvanceConfig(known)
	if err := r.server.options.Dispatcher.ProbeSources(ctx, known.Name, key); err != nil {
		return nil, err
	}
	return r.server.options.Dispatcher.GetState(ctx, known.Name)
}

// confirmReadRight is runRead for an operation that reads nothing from the bucket.
func (r *request) confirmReadRight() error {
	return r.runRead(r.bucket, new(r.getAccess()), func() error { return r.server.options.Dispatcher.ProbeSources(r.ctx, r.bucket, r.getAccess().Key) })
}

// runRead returns the error of read, unless the config under which a quorum confirmed it denies the client that result.
// An answer brings that config's state, or a newer one, into the dispatcher's cache. The read is repeated until the cache is the
// same before and after it, which identifies the config. read may set access.IsObjectPublic.
func (r *request) runRead(bucket string, access *directory.Access, read func() error) error {
	if r.caller.HasRightOnName(directory.AllBuckets, *access) {
		return read()
	}
	before, err := r.server.options.Dispatcher.GetState(r.ctx, bucket)
	for err == nil {
		readErr := r.checkImportedKey(before, *access)
		if readErr == nil {
			readErr = read()
		}
		var after *routing.Config
		switch after, err = r.server.options.Dispatcher.GetState(r.ctx, bucket); {
		case err != nil:
		case !r.caller.IsAuthorized(after, *access) && !isUnanswered(readErr):
			return r.createAccessError(bucket)
		case after == before || after.GetBucketID() == before.GetBucketID() && r.caller.HasRight(after, *access):
			return readErr
		}
		before = after
	}
	return err
}

// checkImportedKey keeps a read that only an object's ACL could allow from fetching its key for an import (R24). The errors and the
// duration of that fetch would reveal that the key exists. An import copies no ACL.
func (r *request) checkImportedKey(config *routing.Config, access directory.Access) error {
	if config.Settings.Site.ImportID == 0 || access.Action != directory.ActionGet || r.caller.IsAuthorized(config, access) {
		return nil
	}
	stored, err := r.server.options.Dispatcher.Export(r.ctx, config.Name, wire.ExportRequest{BucketID: config.GetBucketID(), Key: access.Key, IsHeadOnly: true})
	if err == nil && !stored.Entry.IsPublic() {
		return r.createAccessError(config.Name)
	}
	return err
}

// isUnanswered reports whether err leaves it open whether an object is public.
func isUnanswered(err error) bool {
	code := wire.GetCode(err)
	return code == wire.CodeUnavailable || code == wire.CodeOverloaded || code == wire.CodeNoSuchBucket || code == wire.CodeWrongCluster
}

func (r *request) createAccessError(bucket string) error {
	if r.caller.Key == nil {
		return s3error.New(s3error.AccessDenied, "%s requires a signed request", r.operation.name)
	}
	return createKeyAccessError(r.caller, r.operation, bucket)
}

func createKeyAccessError(caller directory.Caller, denied *operation, bucket string) error {
	return s3error.New(s3error.AccessDenied, "the access key lacks the right to %s on bucket %q%s", denied.name, bucket, caller.DescribeGrant())
}
