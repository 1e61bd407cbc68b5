package frontend

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var locateAccess = directory.Access{Action: directory.ActionLocate}

// describeAccess returns what request does. A request that is not listed needs the admin right.
//
// The key of a chunk request is the client's claim. A blob's ID is random, and only its uploader and the readers of its
// object learn it. Temporary credentials learn it only for that key: see maskBlobIDs.
func describeAccess(request wire.RoutedRequest) directory.Access {
	switch request := request.(type) {
	case *wire.GetRequest:
		return directory.Access{Action: directory.ActionGet, Key: request.Key}
	case *wire.GetChunkRequest:
		return directory.Access{Action: directory.ActionGet, Key: request.Key}
	case *wire.ListRequest:
		if request.IncludeVersions {
			return directory.Access{Action: directory.ActionReadHistory, Key: request.Prefix}
		}
		return directory.Access{Action: directory.ActionList, Key: request.Prefix}
	case *wire.GetVersionRequest:
		return directory.Access{Action: directory.ActionReadHistory, Key: request.Key}
	case *wire.WatchRequest:
		if !request.IsForUploads {
			return directory.Access{Action: directory.ActionReadHistory, Key: request.Prefix}
		}
	case *wire.ChunkTokenRequest:
		return directory.Access{Action: directory.ActionUpload, Key: request.Key}
	case *wire.PutChunkRequest:
		return directory.Access{Action: directory.ActionUpload, Key: request.Key}
	case *wire.RenewBlobRequest:
		return directory.Access{Action: directory.ActionUpload, Key: request.Renewal.Key}
	case *wire.TokenRequest:
		if request.Write == wire.WriteTombstone {
			return directory.Access{Action: directory.ActionModify, Key: request.Key}
		}
		return directory.Access{Action: directory.ActionUpload, Key: request.Key}
	case *wire.PutRequest:
		if request.Entry.IsPublic() {
			return directory.Access{Action: directory.ActionPublish, Key: request.Entry.Key}
		} else if request.Entry.IsTombstone {
			return directory.Access{Action: directory.ActionModify, Key: request.Entry.Key}
		}
		return directory.Access{Action: directory.ActionUpload, Key: request.Entry.Key}
	case *wire.ChangeVersionRequest:
		if request.Action == wire.RestoreVersion {
			return directory.Access{Action: directory.ActionAdminister, Key: request.Key}
		} else if request.Action == wire.SetVersionACL && request.Tags != "" {
			return directory.Access{Action: directory.ActionPublish, Key: request.Key}
		}
		return directory.Access{Action: directory.ActionModify, Key: request.Key}
	}
	return directory.Access{Action: directory.ActionAdminister}
}

// checkExpiry runs for each request, because a connection may outlast its temporary credentials.
func checkExpiry(principal rpc.Principal) error {
	if principal.Grant != nil {
		if err := principal.Grant.CheckExpiry(time.Now()); err != nil {
			return wire.NewError(wire.CodeDenied, "%v", err)
		}
	}
	return nil
}

// getKeyID returns the ID under which the directory has the rights of principal.
func getKeyID(principal rpc.Principal) string {
	return cmp.Or(principal.Grant.GetParentKey(), principal.AccessKey)
}

// hasKnownRight reports whether this node's copy of the directory lets principal's own credentials access the bucket of config.
func (f *Frontend) hasKnownRight(principal rpc.Principal, config *routing.Config, access directory.Access) bool {
	if principal.IsPeer {
		return true
	}
	key, isFound := f.options.Directory.GetAccessKey(getKeyID(principal))
	return isFound && config.Name != routing.SystemBucketName && checkExpiry(principal) == nil &&
		directory.Caller{Key: key, Grant: principal.Grant}.HasRight(config, access)
}

func (f *Frontend) authorizeBucket(ctx context.Context, principal rpc.Principal, config *routing.Config, access directory.Access) error {
	return f.authorizeKey(ctx, principal, config.Name, access, func(caller directory.Caller) bool { return caller.IsAuthorized(config, access) })
}

// authorizeKey returns an error that names access, unless principal is a peer or has credentials that satisfy isAllowed.
func (f *Frontend) authorizeKey(ctx context.Context, principal rpc.Principal, name string, access directory.Access, isAllowed func(directory.Caller) bool) error {
	if principal.IsPeer {
		return nil
	}
	if name == routing.SystemBucketName {
		return wire.NewError(wire.CodeDenied, "the system bucket requires the cluster secret")
	}
	key, err := f.options.Directory.LookupAccessKey(ctx, getKeyID(principal))
	caller := directory.Caller{Key: key, Grant: principal.Grant}
	switch err, right := cmp.Or(checkExpiry(principal), err), access.Action.GetRight(); {
	case err != nil:
		return err
	case key == nil:
		return wire.NewError(wire.CodeDenied, "access key %s is unknown or revoked", getKeyID(principal))
	case isAllowed(caller):
		return nil
	case principal.Grant != nil:
		return wire.NewError(wire.CodeDenied, "this request for key or prefix %q in bucket %q is not allowed%s", access.Key, name, caller.DescribeGrant())
	case right == directory.RightRead:
		return wire.NewError(wire.CodeDenied, "access key %s may not read bucket %q", principal.AccessKey, name)
	case right == directory.RightAdmin:
		return wire.NewError(wire.CodeDenied, "access key %s lacks the admin right on bucket %q", principal.AccessKey, name)
	}
	return wire.NewError(wire.CodeDenied, "access key %s may not write to bucket %q", principal.AccessKey, name)
}
