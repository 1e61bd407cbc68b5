package directory

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	discoveryConcurrency      = 64
	discoverySampleSize       = 3
	recoveryDiscoveryInterval = 2 * time.Second
)

// listNodes returns all known nodes, and the other seeds without a node ID.
func (d *Directory) listNodes() (nodes []routing.Destination) {
	seeds := slices.Clone(d.options.Seeds)
	for _, node := range d.Nodes.List() {
		if !node.IsRemoved {
			nodes, seeds = append(nodes, node.Destination), slices.DeleteFunc(seeds, func(seed string) bool { return seed == node.Address })
		}
	}
	if len(nodes) == 0 { // Without a copy of the directory, the node knows at most the sources of its own buckets.
		for _, config := range d.listKnownConfigs() {
			for _, source := range config.Sources {
				if !slices.ContainsFunc(nodes, func(node routing.Destination) bool { return node.NodeID == source.NodeID }) {
					nodes = append(nodes, routing.Destination{NodeID: source.NodeID, Address: source.Address})
				}
			}
		}
	}
	return append(nodes, convertSeeds(seeds...)...)
}

func convertSeeds(addresses ...string) (nodes []routing.Destination) {
	for _, address := range addresses {
		nodes = append(nodes, routing.Destination{Address: address})
	}
	return nodes
}

// sampleNodes returns the nodes for one discovery.
func (d *Directory) sampleNodes() []routing.Destination {
	nodes := d.listNodes()
	connectedCount := d.shuffleConnectedFirst(nodes)
	if connectedCount >= discoverySampleSize && d.contacts.ReserveContact(len(nodes)) {
		index := rand.N(len(nodes))
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes[:min(len(nodes), discoverySampleSize)]
}

// shuffleConnectedFirst shuffles nodes, and moves those that need no handshake to the front. Samples of all nodes would connect
// each node to every other while the system bucket is down.
func (d *Directory) shuffleConnectedFirst(nodes []routing.Destination) (connectedCount int) {
	rand.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	for index, node := range nodes {
		if d.options.Caller.GetTransport(node.NodeID).IsConnected(node.Address) {
			nodes[connectedCount], nodes[index] = node, nodes[connectedCount]
			connectedCount++
		}
	}
	return connectedCount
}

// discoverSystemConfig exchanges the system config with each of nodes, and returns the failures.
func (d *Directory) discoverSystemConfig(ctx context.Context, nodes []routing.Destination) []error {
	var group errgroup.Group
	var mutex sync.Mutex
	var failures []error
	group.SetLimit(discoveryConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			if _, err := d.options.Caller.ExchangeConfig(ctx, node.NodeID, node.Address, routing.SystemBucketID, d.GetSystemConfig()); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures = append(failures, err)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return failures
}

// discoverWhileRecovering asks other nodes for the system config while this node's source of it does not vote, until ctx ends.
// Sources that a forced recovery has excluded can follow each other's feeds, so no failed poll would start a discovery (R19).
func (d *Directory) discoverWhileRecovering(ctx context.Context) {
	for clock.Sleep(ctx, recoveryDiscoveryInterval) == nil {
		if local := d.options.Replicas.GetReplica(routing.SystemBucketID); local != nil && local.HasData() && !local.IsVoter() {
			d.discoverSystemConfig(ctx, d.sampleNodes())
		}
	}
}

// RequestDiscovery has the system config exchanged with the node at address, which has refused this node's cluster ID or
// has another node ID. It does not block. The refusals recur, so it may drop one.
func (d *Directory) RequestDiscovery(address string) {
	select {
	case d.refusingNodes <- address:
	default:
	}
}

// discoverAfterRefusals serves RequestDiscovery until ctx ends. Voters that a forced recovery has excluded can follow each
// other's feeds without a failed poll, and would go on serving their buckets (R19).
func (d *Directory) discoverAfterRefusals(ctx context.Context) {
	for {
		select {
		case address := <-d.refusingNodes:
			d.discoverSystemConfig(ctx, convertSeeds(address))
		case <-ctx.Done():
			return
		}
	}
}

// JoinCluster learns the system config from the node at address, as from a seed.
func (d *Directory) JoinCluster(ctx context.Context, address string) error {
	return errors.Join(d.discoverSystemConfig(ctx, convertSeeds(address))...)
}

// SurveySystemConfig returns the newest system config that any reachable node knows (R12).
func (d *Directory) SurveySystemConfig(ctx context.Context) (*routing.Config, error) {
	d.discoverSystemConfig(ctx, d.listNodes())
	return d.GetSystemConfig(), ctx.Err()
}

// CreateSystemBucket creates the system bucket on destinations. It returns CodeAlreadyExists if one of them, or a seed, knows one.
func (d *Directory) CreateSystemBucket(ctx context.Context, destinations []routing.Destination) error {
	// The first node in this order decides between concurrent calls, because it installs only one config of version 1.
	destinations = slices.SortedFunc(slices.Values(destinations), func(first, second routing.Destination) int { return cmp.Compare(first.NodeID, second.NodeID) })
	config, err := routing.NewConfig(routing.SystemBucketID, routing.SystemBucketName, 1, destinations, d.options.Clock().UnixNano())
	if err != nil {
		return wire.WrapInvalid(err)
	}
	config.Settings.ClusterID = max(rand.Uint32(), 1)
	d.discoverSystemConfig(ctx, convertSeeds(d.options.Seeds...))
	if failures := d.discoverSystemConfig(ctx, destinations); len(failures) > 0 {
		return failures[0]
	}
	if existing := d.GetSystemConfig(); existing != nil {
		d.options.Caller.BroadcastConfig(ctx, existing, existing.Sources)
		return wire.NewError(wire.CodeAlreadyExists, "the cluster is already initialized")
	}
	for index, destination := range destinations {
		newer, err := d.options.Caller.ExchangeConfig(ctx, destination.NodeID, destination.Address, routing.SystemBucketID, config)
		if err == nil && newer != nil && index == 0 {
			err = wire.NewError(wire.CodeAlreadyExists, "the cluster is already initialized")
		}
		if err != nil {
			return err
		}
	}
	return d.options.Caller.Install(config)
}

func (d *Directory) serveExchangeConfig(_ context.Context, call *rpc.Call, request *wire.ExchangeConfigRequest) (wire.Reply, error) {
	// Being another node's seed does not make this one a member of that node's cluster.
	if request.Config != nil && (call.Recipient.NodeHash != 0 || d.GetSystemConfig() != nil) {
		if request.ForcedBallot != nil {
			if err := d.options.Replicas.InstallForced(*request.ForcedBallot, request.Config); err != nil {
				return wire.Reply{}, err
			}
		}
		if err := d.options.Caller.Install(request.Config); err != nil {
			return wire.Reply{}, err
		}
	}
	reply := new(wire.ExchangeConfigReply)
	if known := d.GetConfig(request.PartitionID); known.GetVersion() > request.Config.GetVersion() {
		reply.Newer = known
	}
	return wire.Reply{Message: reply}, nil
}
