package admin

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *Service) startImport(ctx context.Context, principal caller, request *adminapi.ImportRequest) (*adminapi.Import, error) {
	if err := routing.ValidateBucketName(request.Name); err != nil {
		return nil, wire.WrapInvalid(err)
	} else if err := s.options.Imports.CheckSource(ctx, &request.Source); err != nil {
		return nil, err
	}
	root, err := s.findRoot(ctx, principal, request.Name, directory.RightAdmin)
	if wire.GetCode(err) == wire.CodeNoSuchBucket {
		root, err = s.CreateBucket(ctx, directory.Creation{Name: request.Name, Creator: principal.key})
	}
	if err != nil {
		return nil, err
	}
	return s.options.Imports.StartImport(ctx, root, &request.Source)
}
