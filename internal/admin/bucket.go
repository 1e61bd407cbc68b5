package admin

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/admin/monitor"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/placement"
	"github.com/reelhouse/reelstore/internal/requester"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// chooserLifetime is how long creations share one count of the sources per node.
const chooserLifetime = time.Second

// creationCache spares each creation a scan of all configs.
type creationCache struct {
	mutex     sync.Mutex
	chooser   *placement.Chooser
	expiresAt time.Time
}

func (c *creationCache) expireChooser() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiresAt = time.Time{}
}

// CreateBucket creates a bucket on nodes that it chooses. The caller has checked the right of creator to do so.
func (s *Service) CreateBucket(ctx context.Context, name string, creator *directory.AccessKey) (*routing.Config, error) {
	return s.createBucketOnChosenNodes(ctx, &adminapi.CreateBucketRequest{Name: name, RequestID: rand.Uint64()}, creator)
}

func (s *Service) createBucketOnChosenNodes(ctx context.Context, request *adminapi.CreateBucketRequest, creator *directory.AccessKey) (*routing.Config, error) {
	if err := routing.ValidateBucketName(request.Name); err != nil {
		return nil, wire.WrapInvalid(err)
	}
	destinations, err := s.chooseSources()
	if err != nil {
		// Nodes may have joined, started to drain or restarted since the cache was filled.
		if err := s.options.Directory.Refresh(ctx); err != nil {
			return nil, err
		}
		s.creation.expireChooser()
		if destinations, err = s.chooseSources(); err != nil {
			return nil, wire.NewError(wire.CodeUnavailable, "create bucket %s: %v", request.Name, err)
		}
	}
	return s.options.Directory.CreateBucketOnce(ctx, request.Name, request.RequestID, creator, destinations, request.PartitionBy == adminapi.PartitionByHash)
}

var errNodeChanged = errors.New("a node changed during the placement")

func (s *Service) chooseSources() ([]routing.Destination, error) {
	s.creation.mutex.Lock()
	defer s.creation.mutex.Unlock()
	if now := time.Now(); now.After(s.creation.expiresAt) {
		s.creation.chooser = placement.NewChooser(s.listCreationCandidates(), rand.New(rand.NewPCG(rand.Uint64(), 0)))
		s.creation.expiresAt = now.Add(chooserLifetime)
	}
	destinations, err := s.creation.chooser.ChooseSources()
	for _, destination := range destinations {
		if record, isFound := s.options.Directory.Nodes.Get(string(destination.NodeID)); !isFound || record.IsDraining || record.IsRemoved || record.Destination != destination {
			return nil, errNodeChanged
		}
	}
	return destinations, err
}

// listCreationCandidates uses the leader's advisory in place of load reports, which only the leader has.
func (s *Service) listCreationCandidates() []*placement.Node {
	snapshot := s.takeSnapshot()
	snapshot.View = monitor.View{}
	candidates := snapshot.ListCandidates()
	for _, node := range candidates {
		downSince := s.leadership.GetDownSince(node.NodeID)
		node.IsDown, node.SpareBytes = !downSince.IsZero(), s.leadership.EstimateSpareBytes(node.NodeID)
		if node.IsDown && time.Since(downSince) >= s.options.DeadTimeout {
			node.SpareBytes = -1 // The chooser takes such a node only if it finds too few others.
		}
	}
	return candidates
}

func (s *Service) serveCreateBucket(ctx context.Context, principal caller, request *adminapi.CreateBucketRequest) (reply adminapi.Config, err error) {
	if err := principal.checkRight(request.Name, directory.RightAdmin); err != nil {
		return reply, err
	}
	if !slices.Contains([]adminapi.Partitioning{"", adminapi.PartitionByRange, adminapi.PartitionByHash}, request.PartitionBy) {
		return reply, wire.NewError(wire.CodeInvalid, "a bucket is partitioned by %s or by %s; got %q", adminapi.PartitionByRange, adminapi.PartitionByHash, request.PartitionBy)
	}
	var config *routing.Config
	if request.RequestID = cmp.Or(request.RequestID, rand.Uint64()); len(request.NodeIDs) == 0 {
		config, err = s.createBucketOnChosenNodes(ctx, request, principal.key)
	} else if err = principal.checkRight(directory.AllBuckets, directory.RightAdmin); err == nil {
		config, err = s.createBucketOnNodes(ctx, request)
	}
	if err != nil {
		return reply, err
	}
	return adminapi.NewConfig(config), nil
}

func (s *Service) createBucketOnNodes(ctx context.Context, request *adminapi.CreateBucketRequest) (*routing.Config, error) {
	if len(request.NodeIDs) != routing.CopyCount {
		return nil, wire.NewError(wire.CodeInvalid, "a bucket has %d sources; got %d node IDs", routing.CopyCount, len(request.NodeIDs))
	}
	var destinations []routing.Destination
	for index, nodeID := range request.NodeIDs {
		if slices.Index(request.NodeIDs, nodeID) != index {
			return nil, wire.NewError(wire.CodeInvalid, "node %q is named twice; a bucket needs %d distinct nodes", nodeID, routing.CopyCount)
		}
		destination, err := s.findDestination(ctx, nodeID)
		if err != nil {
			return nil, err
		}
		destinations = append(destinations, destination)
	}
	return s.options.Directory.CreateBucketOnce(ctx, request.Name, request.RequestID, nil, destinations, request.PartitionBy == adminapi.PartitionByHash)
}

// DeleteBucket deletes an empty bucket (R13). The caller has checked the right to do so.
func (s *Service) DeleteBucket(ctx context.Context, name string) error {
	return s.deleteBucket(ctx, &adminapi.DeleteBucketRequest{Name: name})
}

func (s *Service) deleteBucket(ctx context.Context, request *adminapi.DeleteBucketRequest) error {
	// An earlier bucket of this name is deleted already, so the request would succeed and leave the current one.
	config, err := s.options.Directory.ReadName(ctx, request.Name)
	if err != nil {
		return err
	}
	if request.BucketID != 0 && request.BucketID != config.PartitionID {
		return wire.NewError(wire.CodeConflict, "bucket %s with ID %s was deleted, and a later bucket has the name", request.Name, request.BucketID)
	}
	if err := requester.Authorize(ctx, config); err != nil {
		return err
	}
	return s.options.Reconfigurer.DeleteBucket(ctx, config.PartitionID)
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
	config, err := s.proposeByName(ctx, name, func(current *routing.Config) (*routing.Config, error) {
		if current.Status != routing.StatusOpen {
			return nil, wire.NewError(wire.CodeUnavailable, "bucket %s is %s", name, current.Status)
		}
		settings := current.Settings
		update(&settings)
		return current.ChangeSettings(settings), nil // Proposed even if equal, because another change may be chosen and not installed yet.
	})
	if err != nil {
		return err
	}
	// A chosen config decides no read until a majority of each partition has installed it (R17).
	if err := s.options.Reconfigurer.PropagateState(ctx, config); err != nil {
		return wire.NewError(wire.CodeOutcomeUnknown, "the settings of bucket %s are changed, but its sources have not confirmed that: %v", name, err)
	}
	return nil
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
