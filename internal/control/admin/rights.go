package admin

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// accessLevel is who may call an operation.
type accessLevel uint8

const (
	forPeers         accessLevel = iota // Holders of the cluster secret.
	forClusterAdmins                    // Also access keys with the admin right on all buckets.
	forAnyKey                           // The handler checks the rights on a bucket.
)

// caller is the authenticated sender of a request. Its key is nil for a peer.
type caller struct{ key *directory.AccessKey }

func (c caller) hasRight(config *routing.Config, right directory.Right) bool {
	return c.key == nil || c.key.HasRight(config, right)
}

// checkRight returns an error unless the caller holds right on some bucket called bucketName.
func (c caller) checkRight(bucketName string, right directory.Right) error {
	if c.key == nil || c.key.IsClusterAdmin() || bucketName != routing.SystemBucketName && c.key.HasRightOnName(bucketName, right) {
		return nil
	}
	return wire.NewError(wire.CodeDenied, "access key %s lacks the %s right on bucket %q", c.key.ID, rightNames[right], bucketName)
}

// checkResolvedRight follows checkRight, once the name has been resolved to config.
func (c caller) checkResolvedRight(config *routing.Config, right directory.Right) error {
	if !c.hasRight(config, right) {
		return wire.NewError(wire.CodeDenied, "the right of access key %s was for an earlier bucket called %q", c.key.ID, config.Name)
	}
	return nil
}

func (s *Service) authorizeCaller(ctx context.Context, isPeer bool, envelope *adminapi.Envelope, allowed accessLevel) (caller, error) {
	if isPeer {
		return caller{}, nil
	}
	key, err := s.options.Directory.LookupOperatorKey(ctx, envelope.AccessKey)
	switch {
	case err != nil:
		return caller{}, err
	case key == nil:
		return caller{}, wire.NewError(wire.CodeDenied, "access key %q is unknown or revoked", envelope.AccessKey)
	case allowed == forPeers:
		return caller{}, wire.NewError(wire.CodeDenied, "%s requires the cluster secret", envelope.Operation)
	case allowed == forClusterAdmins && !key.IsClusterAdmin():
		return caller{}, wire.NewError(wire.CodeDenied, "%s requires the admin right on all buckets, which access key %s lacks", envelope.Operation, key.ID)
	}
	return caller{key}, nil
}
