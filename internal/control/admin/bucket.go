package admin

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// DeleteBucket deletes an empty bucket (R13). The caller has checked the right to do so.
func (s *Service) DeleteBucket(ctx context.Context, name string) error {
	return s.deleteBucket(ctx, &adminapi.DeleteBucketRequest{Name: name})
}

func (s *Service) deleteBucket(ctx context.Context, request *adminapi.DeleteBucketRequest) error {
	// An earlier bucket of this name is deleted already, so the request would succeed and leave the current one.
	config, err := s.readNameAfterFence(ctx, request.Name)
	if err != nil {
		return err
	}
	if request.BucketID != 0 && request.BucketID != config.PartitionID {
		return wire.NewError(wire.CodeConflict, "bucket %s with ID %s was deleted, and a later bucket has the name", request.Name, request.BucketID)
	}
	if err := requester.Authorize(ctx, config); err != nil {
		return err
	}
	return s.options.Reconfigurer.DeleteBucket(ctx, config.PartitionID, s.flushEvents)
}

// SetEventFlusher makes flushEvents precede the deletion of an empty bucket. It is called before the node serves requests.
func (s *Service) SetEventFlusher(flushEvents func(context.Context, *routing.Config) error) {
	s.flushEvents = flushEvents
}

// readNameAfterFence is Directory.ReadName, but reports a free name only once no earlier command can take it.
func (s *Service) readNameAfterFence(ctx context.Context, name string) (*routing.Config, error) {
	config, err := s.options.Directory.ReadName(ctx, name)
	if wire.GetCode(err) != wire.CodeNoSuchBucket || routing.ValidateBucketName(name) != nil {
		return config, err
	}
	if err := s.options.Directory.FenceCreation(ctx, name); err != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "an earlier creation of bucket %s is undecided: %v", name, err)
	}
	return s.options.Directory.ReadName(ctx, name)
}

func (s *Service) serveDeleteBucket(ctx context.Context, principal caller, request *adminapi.DeleteBucketRequest) (empty, error) {
	if err := principal.checkRight(request.Name, directory.RightAdmin); err != nil {
		return empty{}, err
	}
	ctx = requester.WithAuthorizer(ctx, func(config *routing.Config) error { return principal.checkResolvedRight(config, directory.RightAdmin) })
	return empty{}, s.deleteBucket(ctx, request)
}

// UpdateSettings changes a bucket's settings by a new config version. update may run several times. The caller has
// checked the right to do so.
func (s *Service) UpdateSettings(ctx context.Context, name string, update func(*routing.Settings)) error {
	_, err := s.updateSettings(ctx, name, originScope, update)
	return err
}

// settingsScope says where a setting of a standby comes from.
type settingsScope uint8

const (
	originScope settingsScope = iota // The copy or the handover replaces it with the origin's.
	localScope                       // The standby keeps its own.
)

// updateSettings returns the root's config with the new settings. It refuses a change that the bucket's site role would leave without effect.
func (s *Service) updateSettings(ctx context.Context, name string, scope settingsScope, update func(*routing.Settings)) (*routing.Config, error) {
	config, err := s.proposeByName(ctx, name, func(current *routing.Config) (*routing.Config, error) {
		if current.Status != routing.StatusOpen {
			return nil, wire.NewError(wire.CodeUnavailable, "bucket %s is %s", name, current.Status)
		}
		// The commit of a handover follows any change under its fence, and passes it to the standby.
		if role := current.Settings.Site.Role; role == routing.RoleHandedOver || role == routing.RoleStandby && scope == originScope {
			return nil, wire.NewRoleError(current)
		}
		settings := current.Settings
		update(&settings)
		affectsHistory := settings.Versioning != current.Settings.Versioning || settings.Lifecycle != current.Settings.Lifecycle
		if affectsHistory && s.options.Directory.GetClusterVersion() >= version.Cluster5 {
			settings.HistoryStart = computeHistoryStart(&current.Settings, &settings, s.options.ReadClusterTime(ctx, current))
		}
		return current.ChangeSettings(settings), nil // Proposed even if equal, because another change may be chosen and not installed yet.
	})
	if err != nil {
		return nil, err
	}
	// A chosen config decides no read until a majority of each partition has installed it (R17).
	if err := s.options.Reconfigurer.PropagateState(ctx, config); err != nil {
		return nil, wire.NewError(wire.CodeOutcomeUnknown, "the settings of bucket %s are changed, but its sources have not confirmed that: %v", name, err)
	}
	return config, nil
}

// proposeByName is Reconfigurer.Propose for the bucket that has name now, even if this node has not seen a re-creation yet.
func (s *Service) proposeByName(ctx context.Context, name string, plan func(*routing.Config) (*routing.Config, error)) (*routing.Config, error) {
	for {
		known, err := s.options.Directory.LookupName(ctx, name)
		if err != nil {
			return nil, err
		}
		var planned *routing.Config
		config, err := s.options.Reconfigurer.Propose(ctx, known.PartitionID, func(current *routing.Config) (*routing.Config, error) {
			planned = current
			if err := requester.Authorize(ctx, current); err != nil {
				return nil, err
			}
			return plan(current)
		})
		switch {
		case config == nil:
		case config.Status == routing.StatusDeleted:
			continue // The node's copy has the deletion now, so the next lookup reads the system bucket.
		case config == planned: // No Paxos round has shown that plan saw the newest config.
			if newest, err := s.options.Directory.ConfirmOpen(ctx, config); newest.Version > config.Version {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		return config, err
	}
}
