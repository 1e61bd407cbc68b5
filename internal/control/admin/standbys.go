package admin

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// findRoot returns the newest config that the sources of the bucket called name reveal, if principal holds right on that bucket.
func (s *Service) findRoot(ctx context.Context, principal caller, name string, right directory.Right) (*routing.Config, error) {
	if err := principal.checkRight(name, right); err != nil {
		return nil, err
	} else if name == routing.SystemBucketName {
		return nil, wire.NewError(wire.CodeInvalid, "the system bucket has neither standbys nor imports")
	}
	root, err := s.proposeByName(ctx, name, func(*routing.Config) (*routing.Config, error) { return nil, nil })
	if err != nil {
		return nil, err
	}
	return root, principal.checkResolvedRight(root, right)
}

// newRootOperation returns an operation that passes the root of the request's bucket to serve.
func newRootOperation[Reply any](s *Service, allowed accessLevel, serve func(context.Context, *routing.Config) (*Reply, error)) operation {
	return newOperation(allowed, onAnyNode, func(ctx context.Context, principal caller, request *adminapi.BucketRequest) (*Reply, error) {
		root, err := s.findRoot(ctx, principal, request.Name, directory.RightRead)
		if err != nil {
			return nil, err
		}
		return serve(ctx, root)
	})
}

func (s *Service) replicateBucket(ctx context.Context, _ caller, request *adminapi.ReplicateRequest) (*adminapi.Standby, error) {
	return s.options.Standbys.Replicate(ctx, request, s.createBucketOnChosenNodes)
}

func (s *Service) promoteBucket(ctx context.Context, principal caller, request *adminapi.PromoteRequest) (*adminapi.Standby, error) {
	root, err := s.findRoot(ctx, principal, request.Name, directory.RightAdmin)
	if err != nil {
		return nil, err
	}
	return s.options.Standbys.Promote(ctx, root, request.MaxRefusal)
}

func (s *Service) detachBucket(ctx context.Context, principal caller, request *adminapi.BucketRequest) (empty, error) {
	root, err := s.findRoot(ctx, principal, request.Name, directory.RightAdmin)
	if err != nil {
		return empty{}, err
	}
	return empty{}, s.options.Standbys.Detach(ctx, root)
}

func (s *Service) handOverBucket(ctx context.Context, principal caller, request *adminapi.HandoverRequest) (*adminapi.HandoverReply, error) {
	root, err := s.findRoot(ctx, principal, request.Name, directory.RightAdmin)
	if err != nil {
		return nil, err
	}
	return s.options.Standbys.ServeHandover(ctx, root, request)
}
