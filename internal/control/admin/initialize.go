package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Operations between nodes during an initialization.
const (
	operationDescribe = "peer.describe"
	operationJoin     = "peer.join"
)

const (
	describeTimeout      = 5 * time.Second
	joinTimeout          = 15 * time.Second // A repeated join keeps the progress of the previous one.
	registrationInterval = 10 * time.Millisecond
	fanOutConcurrency    = 128
	fanOutRetryDelay     = 500 * time.Millisecond
	nodesPerRetry        = 64 // A call to one node is repeated once for each this many nodes.
	firstKeyDescription  = "first admin key, created by cluster init"
)

type nodeDescription struct {
	routing.Destination
	ClusterID uint32 // 0 unless the node knows a config of the system bucket.
}

type joinRequest struct {
	Address string // Of a node that knows the system bucket.
}

// firstKeyRecord fixes the ID of the first access key, so that repeated initializations return the same key.
type firstKeyRecord struct{ AccessKey string }

// initializeCluster is idempotent: each step finds and keeps what an interrupted run has left.
func (s *Service) initializeCluster(ctx context.Context, _ caller, request *adminapi.InitializeRequest) (*adminapi.InitializeReply, error) {
	nodes, err := s.describeNodes(ctx, request.Addresses)
	if err != nil {
		return nil, err
	}
	reply := new(adminapi.InitializeReply)
	if reply.IsCreated, err = s.createSystemBucket(ctx, nodes); err != nil {
		return nil, err
	}
	if err := s.joinNodes(ctx, nodes); err != nil {
		return nil, err
	}
	key, err := s.createFirstKey(ctx)
	if err != nil {
		return nil, err
	}
	// The second round gives every node the key and the records of the other nodes.
	if err := cmp.Or(s.joinNodes(ctx, nodes), s.options.Directory.Refresh(ctx)); err != nil {
		return nil, err
	}
	if reply.IsCreated {
		s.finalizeNewCluster(ctx)
		s.leadership.TakeOver()
		s.pollSignal.notifyWaiter()
	}
	reply.AccessKey, reply.SecretKey, reply.SystemNodeIDs = key.ID, key.Secret, listSourceNodes(s.options.Directory.GetSystemConfig())
	reply.Nodes = s.listNodeIdentities()
	return reply, nil
}

func (s *Service) listAddresses(ctx context.Context, _ caller, _ *empty) ([]adminapi.NodeIdentity, error) {
	// Without the system bucket, the commands that recover it need the addresses that this node knows.
	if !s.refreshDirectory(ctx) && len(s.listNodeRecords()) == 0 {
		if err := s.options.Directory.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return s.listNodeIdentities(), nil
}

func (s *Service) listNodeIdentities() (nodes []adminapi.NodeIdentity) {
	for _, record := range s.resolveAddresses(s.listNodeRecords()) {
		nodes = append(nodes, newNodeIdentity(record))
	}
	return nodes
}

// resolveAddresses returns records with the addresses that the nodes have claimed since they last registered.
func (s *Service) resolveAddresses(records []*directory.NodeRecord) []*directory.NodeRecord {
	for index, record := range records {
		if address := s.options.Addresses.Resolve(record.NodeID, record.Address); address != record.Address {
			records[index] = new(*record)
			records[index].Address = address
		}
	}
	return records
}

// describeNodes returns the nodes at addresses, ordered by ID. All must answer, since any may hold a system bucket.
func (s *Service) describeNodes(ctx context.Context, addresses []string) ([]nodeDescription, error) {
	nodes := make([]nodeDescription, len(addresses))
	err := callEachNode(ctx, len(nodes), func(ctx context.Context, index int) error {
		err := s.callPeer(ctx, addresses[index], describeTimeout, adminapi.Envelope{Operation: operationDescribe}, empty{}, &nodes[index])
		if wire.GetCode(err) == wire.CodeUnknownBucket { // The refusal of a node of another cluster.
			return newMixedClustersError(s.options.Self.Address, addresses[index])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	members := slices.DeleteFunc(slices.Clone(nodes), func(node nodeDescription) bool { return node.ClusterID == 0 })
	for _, member := range members {
		if member.ClusterID != members[0].ClusterID {
			return nil, newMixedClustersError(members[0].Address, member.Address)
		}
	}
	slices.SortFunc(nodes, func(left, right nodeDescription) int { return cmp.Compare(left.NodeID, right.NodeID) })
	nodes = slices.CompactFunc(nodes, func(left, right nodeDescription) bool { return left.Destination == right.Destination })
	for index := 1; index < len(nodes); index++ {
		if nodes[index].NodeID == nodes[index-1].NodeID {
			return nil, wire.NewError(wire.CodeInvalid, "the nodes at %s and %s both have the ID %s", nodes[index-1].Address, nodes[index].Address, nodes[index].NodeID)
		}
	}
	return nodes, nil
}

func newMixedClustersError(firstAddress, secondAddress string) error {
	return wire.NewError(wire.CodeInvalid, "the nodes at %s and %s belong to different clusters", firstAddress, secondAddress)
}

func (s *Service) describeNode(context.Context, caller, *empty) (nodeDescription, error) {
	description := nodeDescription{Destination: s.options.Self}
	if config := s.options.Directory.GetSystemConfig(); config != nil {
		description.ClusterID = config.GetClusterID()
	}
	return description, nil
}

// createSystemBucket leaves this node knowing the system bucket, which it creates unless one of nodes knows one.
// Concurrent calls with the same nodes choose the same sources, the first of which accepts only one config.
func (s *Service) createSystemBucket(ctx context.Context, nodes []nodeDescription) (isCreated bool, err error) {
	var candidates []routing.Destination
	for _, node := range nodes {
		if node.ClusterID != 0 {
			return false, s.options.Directory.JoinCluster(ctx, node.Address)
		}
		candidates = append(candidates, node.Destination)
	}
	if s.options.Directory.GetSystemConfig() != nil {
		return false, nil
	}
	sources, err := placement.ChooseSystemSources(candidates)
	if err != nil {
		return false, wire.WrapInvalid(err)
	}
	if err = s.options.Directory.CreateSystemBucket(ctx, sources); wire.GetCode(err) != wire.CodeAlreadyExists {
		return err == nil, err
	}
	if s.options.Directory.GetSystemConfig() == nil {
		return false, wire.NewError(wire.CodeUnavailable, "a node belongs to a cluster whose system bucket none of these nodes knows; "+
			"add the address of a node that does, or erase the data directories to create a new cluster: %v", err)
	}
	return false, nil
}

func (s *Service) joinNodes(ctx context.Context, nodes []nodeDescription) error {
	// The sources go first: no node can register before a majority of them has the config.
	systemConfig := s.options.Directory.GetSystemConfig()
	nodes = slices.SortedStableFunc(slices.Values(nodes), func(left, right nodeDescription) int {
		return cmp.Compare(systemConfig.FindIndex(right.NodeID), systemConfig.FindIndex(left.NodeID))
	})
	return callEachNode(ctx, len(nodes), func(ctx context.Context, index int) error {
		return s.callPeer(ctx, nodes[index].Address, joinTimeout, adminapi.Envelope{Operation: operationJoin}, joinRequest{s.options.Self.Address}, nil)
	})
}

// callEachNode runs call for each index below nodeCount, and stops at the first error. Among hundreds of nodes one is
// nearly always slow or busy, so it repeats a call a few times rather than have the whole initialization start again.
func callEachNode(ctx context.Context, nodeCount int, call func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fanOutConcurrency)
	for index := range nodeCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			for attempt := 1; ; attempt++ {
				err := call(ctx, index)
				if code := wire.GetCode(err); code != wire.CodeUnavailable && code != wire.CodeOverloaded ||
					attempt > nodeCount/nodesPerRetry || clock.Sleep(ctx, clock.AddJitter(fanOutRetryDelay)) != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// joinCluster returns once this node has registered itself and has an up-to-date copy of the directory.
func (s *Service) joinCluster(ctx context.Context, _ caller, request *joinRequest) (empty, error) {
	if err := s.options.Directory.JoinCluster(ctx, request.Address); err != nil {
		return empty{}, err
	}
	for {
		if _, isRegistered := s.options.Directory.Nodes.Get(string(s.options.Self.NodeID)); isRegistered {
			defer s.creation.expireChooser()
			return empty{}, s.options.Directory.Refresh(ctx)
		}
		if clock.Sleep(ctx, registrationInterval) != nil {
			return empty{}, wire.NewError(wire.CodeUnavailable, "node %s could not register in the directory; see its log", s.options.Self.NodeID)
		}
	}
}

// createFirstKey returns the first admin key, or an empty one if that has been revoked.
func (s *Service) createFirstKey(ctx context.Context) (*directory.AccessKey, error) {
	key := &directory.AccessKey{Description: firstKeyDescription, CreatedAt: s.options.Clock().UnixNano(),
		Rights: map[string]directory.Right{directory.AllBuckets: directory.RightAdmin}}
	key.ID, key.Secret = auth.GenerateAccessKey()
	var first *firstKeyRecord
	err := directory.NewTable[firstKeyRecord](s.options.Directory, "init").Update(ctx, "first-key", func(current *firstKeyRecord) (*firstKeyRecord, error) {
		first = cmp.Or(current, &firstKeyRecord{key.ID})
		return first, nil
	})
	if err != nil {
		return nil, err
	}
	key.ID = first.AccessKey
	stored, err := s.storeKeyOnce(ctx, key)
	return cmp.Or(stored, new(directory.AccessKey)), err
}
