package admin

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxPlacementCount bounds the choices of nodes for one creation.
const maxPlacementCount = 4

// chooserLifetime is how long creations share one count of the sources per node.
const chooserLifetime = time.Second

// creationCache spares each creation a scan of all configs.
type creationCache struct {
	mutex     sync.Mutex
	chooser   *placement.Chooser
	cells     map[routing.NodeID]routing.CellID
	expiresAt time.Time
}

func (c *creationCache) expireChooser() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiresAt = time.Time{}
}

// CreateBucket creates a bucket on nodes that it chooses. The caller has checked the right of creation.Creator to do so.
func (s *Service) CreateBucket(ctx context.Context, creation directory.Creation) (*routing.Config, error) {
	creation.RequestID = rand.Uint64()
	return s.createBucketOnChosenNodes(ctx, creation)
}

func (s *Service) createBucketOnChosenNodes(ctx context.Context, creation directory.Creation) (*routing.Config, error) {
	if err := routing.ValidateBucketName(creation.Name); err != nil {
		return nil, wire.WrapInvalid(err)
	}
	var rejectedIDs []routing.NodeID
	for placementCount := 1; ; placementCount++ {
		var err error
		creation.AvoidsDestroyedNodes = placementCount == 1 // A later choice knows them all, and takes one only as the last resort.
		if creation.Destinations, err = s.chooseSources(rejectedIDs); err == nil {
			var config *routing.Config
			config, err = s.createBucket(ctx, creation)
			rejection, isRejected := errors.AsType[*directory.DestinationError](err)
			if !isRejected {
				return config, err
			}
			rejectedIDs = append(rejectedIDs, rejection.NodeIDs...)
		}
		if placementCount == maxPlacementCount {
			return nil, wire.NewError(wire.CodeUnavailable, "create bucket %s: %v", creation.Name, err)
		}
		// Nodes may have joined, started to drain or restarted since the cache was filled.
		if err := s.options.Directory.Refresh(ctx); err != nil {
			return nil, err
		}
		s.creation.expireChooser()
	}
}

// createBucket is Directory.CreateBucketOnce, but reports an existing bucket only once no earlier command can delete it.
func (s *Service) createBucket(ctx context.Context, creation directory.Creation) (*routing.Config, error) {
	for {
		config, err := s.options.Directory.CreateBucketOnce(ctx, creation)
		if wire.GetCode(err) != wire.CodeAlreadyExists {
			return config, err
		}
		if isOpen, fenceErr := s.fenceDeletion(ctx, creation.Name); isOpen || fenceErr != nil {
			return nil, cmp.Or(fenceErr, err)
		}
	}
}

// fenceDeletion has a successor chosen if a seal may have been proposed for the bucket's next version. Some tools create
// their bucket before each upload, so it leaves the config alone otherwise.
func (s *Service) fenceDeletion(ctx context.Context, name string) (isOpen bool, err error) {
	sealVersion, err := s.options.Directory.ReadDeletionIntent(ctx, name)
	if err != nil {
		return false, err
	}
	config := s.options.Directory.GetConfigByName(name)
	if config.Version < sealVersion {
		config, err = s.options.Reconfigurer.Propose(ctx, config.PartitionID, func(current *routing.Config) (*routing.Config, error) {
			if current.Version >= sealVersion {
				return nil, nil
			}
			return current.CreateSuccessor(), nil
		})
	}
	switch {
	case wire.GetCode(err) == wire.CodeNoSuchBucket:
		return false, nil
	case err != nil: // The successor changes nothing, so the creation is refused whether or not it is chosen.
		return false, wire.NewError(wire.CodeUnavailable, "an earlier deletion of bucket %s is undecided: %v", name, err)
	}
	return config.Status == routing.StatusOpen, nil
}

var errNodeChanged = errors.New("a node changed during the placement")

// refreshCreationCache fills the cache if it has expired or there are rejectedIDs. The caller holds its mutex.
func (s *Service) refreshCreationCache(rejectedIDs []routing.NodeID) {
	if now := time.Now(); now.After(s.creation.expiresAt) || len(rejectedIDs) > 0 {
		candidates := s.listCreationCandidates(rejectedIDs)
		s.creation.chooser, s.creation.cells = placement.NewChooser(candidates, rand.New(rand.NewPCG(rand.Uint64(), 0))), placement.MapCells(candidates)
		if s.creation.expiresAt = now.Add(chooserLifetime); len(rejectedIDs) > 0 {
			s.creation.expiresAt = time.Time{} // The rejected nodes may answer the next creation.
		}
	}
}

// setCells sets the Cell of each of destinations, which an operator has named.
func (s *Service) setCells(destinations []routing.Destination) {
	s.creation.mutex.Lock()
	defer s.creation.mutex.Unlock()
	s.refreshCreationCache(nil)
	for index := range destinations {
		destinations[index].Cell = s.creation.cells[destinations[index].NodeID]
	}
}

// chooseSources treats the nodes in rejectedIDs as down.
func (s *Service) chooseSources(rejectedIDs []routing.NodeID) ([]routing.Destination, error) {
	s.creation.mutex.Lock()
	defer s.creation.mutex.Unlock()
	s.refreshCreationCache(rejectedIDs)
	destinations, err := s.creation.chooser.ChooseSources()
	for _, destination := range destinations {
		destination.Cell = 0 // As in the record.
		if record, isFound := s.options.Directory.Nodes.Get(string(destination.NodeID)); !isFound || record.IsDraining || record.IsRemoved || record.Destination != destination {
			return nil, errNodeChanged
		}
	}
	return destinations, err
}

// listCreationCandidates uses the leader's advisory in place of load reports, which only the leader has.
func (s *Service) listCreationCandidates(rejectedIDs []routing.NodeID) []*placement.Node {
	snapshot := s.takeSnapshot()
	snapshot.View = monitor.View{}
	candidates := snapshot.ListCandidates()
	for _, node := range candidates {
		downSince := s.leadership.GetDownSince(node.NodeID)
		node.IsDown, node.SpareBytes = !downSince.IsZero(), s.leadership.EstimateSpareBytes(node.NodeID)
		isDestroyed := (node.IsDown || len(rejectedIDs) > 0) && s.options.Directory.IsDestroyed(node.Destination)
		if isDestroyed || node.IsDown && time.Since(downSince) >= s.options.DeadTimeout {
			node.SpareBytes = -1 // The chooser takes such a node only if it finds too few others.
		}
		node.IsDown = node.IsDown || slices.Contains(rejectedIDs, node.NodeID)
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
	creation := directory.Creation{Name: request.Name, RequestID: cmp.Or(request.RequestID, rand.Uint64()), Creator: principal.key,
		IsHashed: request.PartitionBy == adminapi.PartitionByHash}
	if len(request.NodeIDs) == 0 {
		config, err = s.createBucketOnChosenNodes(ctx, creation)
	} else if err = principal.checkRight(directory.AllBuckets, directory.RightAdmin); err == nil {
		config, err = s.createBucketOnNodes(ctx, creation, request.NodeIDs)
	}
	if err != nil {
		return reply, err
	}
	return adminapi.NewConfig(config), nil
}

func (s *Service) createBucketOnNodes(ctx context.Context, creation directory.Creation, nodeIDs []routing.NodeID) (*routing.Config, error) {
	if len(nodeIDs) != routing.CopyCount {
		return nil, wire.NewError(wire.CodeInvalid, "a bucket has %d sources; got %d node IDs", routing.CopyCount, len(nodeIDs))
	}
	for index, nodeID := range nodeIDs {
		if slices.Index(nodeIDs, nodeID) != index {
			return nil, wire.NewError(wire.CodeInvalid, "node %q is named twice; a bucket needs %d distinct nodes", nodeID, routing.CopyCount)
		}
		destination, err := s.findDestination(ctx, nodeID)
		if err != nil {
			return nil, err
		}
		creation.Destinations = append(creation.Destinations, destination)
	}
	s.setCells(creation.Destinations)
	return s.createBucket(ctx, creation)
}
