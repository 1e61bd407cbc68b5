package admin

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *Service) setVersioning(ctx context.Context, principal caller, request *adminapi.VersioningRequest) (empty, error) {
	_, err := s.updateSettingsAs(ctx, principal, request.Name, originScope, func(settings *routing.Settings) { settings.Versioning = request.GetVersioning() })
	return empty{}, err
}

func (s *Service) setLifecycle(ctx context.Context, principal caller, request *adminapi.LifecycleRequest) (empty, error) {
	encoded, err := request.Rules.Encode()
	if err != nil {
		return empty{}, wire.WrapInvalid(err)
	}
	_, err = s.updateSettingsAs(ctx, principal, request.Name, originScope, func(settings *routing.Settings) { settings.Lifecycle = encoded })
	return empty{}, err
}

// startRestore changes no setting. The new state version separates the later writes from the earlier ones without a clock.
func (s *Service) startRestore(ctx context.Context, principal caller, request *adminapi.BucketRequest) (stateVersion uint64, err error) {
	config, err := s.updateSettingsAs(ctx, principal, request.Name, originScope, func(*routing.Settings) {})
	if err != nil {
		return 0, err
	}
	return config.StateVersion, nil
}

// updateSettingsAs is updateSettings for a principal that needs the admin right on the bucket.
func (s *Service) updateSettingsAs(ctx context.Context, principal caller, name string, scope settingsScope, update func(*routing.Settings)) (*routing.Config, error) {
	if err := routing.ValidateBucketName(name); err != nil {
		return nil, wire.WrapInvalid(err)
	}
	if err := principal.checkRight(name, directory.RightAdmin); err != nil {
		return nil, err
	}
	ctx = requester.WithAuthorizer(ctx, func(config *routing.Config) error { return principal.checkResolvedRight(config, directory.RightAdmin) })
	return s.updateSettings(ctx, name, scope, update)
}
