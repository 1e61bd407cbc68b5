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

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	// Each node polls one system source every pollInterval plus pollIntervalPerNode for each node, which bounds the polls
	// of a cluster of any size at 1,000 a second.
	pollInterval        = 250 * time.Millisecond
	pollIntervalPerNode = time.Millisecond
	// pollsPerSource is how long a node follows one source. Rotation bounds how long a source that lags can hide a change.
	pollsPerSource       = 8
	discoveryConcurrency = 64
	discoverySampleSize  = 3
)

// Run follows the system bucket's feed until ctx ends. Until the node knows the system bucket, it asks its seeds.
func (d *Directory) Run(ctx context.Context) {
	if err := d.options.Replicas.Install(d.listKnownConfigs()...); err != nil {
		d.options.Logger.Error("configs from the directory were not installed", "error", err)
	}
	for pollCount := rand.N(routing.MaxSourceCount) * pollsPerSource; ; pollCount++ {
		if err := d.pollFeed(ctx, pollCount/pollsPerSource); err != nil {
			d.options.Logger.Debug("directory poll failed", "error", err)
			pollCount += pollsPerSource
			d.discoverSystemConfig(ctx, d.sampleAddresses())
		}
		d.mutex.RLock()
		timer := time.NewTimer(clock.AddJitter(pollInterval + time.Duration(len(d.tables[nodeTable]))*pollIntervalPerNode))
		d.mutex.RUnlock()
		select {
		case <-timer.C:
		case <-d.systemConfigSet:
		case <-ctx.Done():
			return
		}
	}
}

func (d *Directory) listKnownConfigs() []*routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	configs := make([]*routing.Config, 0, len(d.configs))
	for _, known := range d.configs {
		configs = append(configs, known.config)
	}
	return configs
}

func (d *Directory) pollFeed(ctx context.Context, rotation int) error {
	config, err := d.getSystemConfig()
	if err != nil {
		return err
	}
	err = peer.RunOnNewest(config, func(config *routing.Config) error {
		candidates := cmp.Or(d.options.Caller.SelectReachable(config, config.GetPossibleVoters()), config.GetMembers())
		_, err := d.options.Puller.Sync(ctx, d.mirror, config, slices.Collect(candidates.All())[rotation%candidates.Count()])
		return err
	})
	return errors.Join(err, d.mirror.save())
}

// Refresh returns once this node's copy holds every directory write that was acknowledged before the call.
func (d *Directory) Refresh(ctx context.Context) error {
	ticket := d.refreshTicket.Add(1)
	select {
	case d.refreshLock <- struct{}{}:
		defer func() { <-d.refreshLock }()
	case <-ctx.Done():
		return wire.NewError(wire.CodeUnavailable, "the refresh of the directory timed out")
	}
	if d.refreshedThrough >= ticket {
		return nil
	}
	ticket = d.refreshTicket.Load()
	config, err := d.getSystemConfig()
	if err == nil {
		err = peer.RunOnNewest(config, func(config *routing.Config) error { return d.syncFromQuorum(ctx, config) })
	}
	if err == nil {
		d.refreshedThrough = ticket
	}
	return err
}

// syncFromQuorum pulls from the voters that answer a probe, so that a silent source does not delay it.
func (d *Directory) syncFromQuorum(ctx context.Context, config *routing.Config) error {
	replies, err := d.options.Caller.Probe(ctx, config, config.GetPossibleVoters(),
		func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
	if err != nil {
		return err
	}
	for index := range replies.Voters.All() {
		standing, err := d.options.Puller.Sync(ctx, d.mirror, config, index)
		if err != nil {
			return err
		}
		if !config.IsVoter(index, standing) {
			return wire.NewError(wire.CodeUnavailable, "node %s restarted during the refresh of the directory", config.Sources[index].NodeID)
		}
	}
	return nil
}

// listAddresses returns the seeds and the addresses of all known nodes.
func (d *Directory) listAddresses() []string {
	addresses := slices.Clone(d.options.Seeds)
	for _, node := range d.Nodes.List() {
		if !node.IsRemoved {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (d *Directory) sampleAddresses() []string {
	addresses := d.listAddresses()
	rand.Shuffle(len(addresses), func(first, second int) { addresses[first], addresses[second] = addresses[second], addresses[first] })
	return addresses[:min(len(addresses), discoverySampleSize)]
}

// discoverSystemConfig exchanges the system config with each address, and returns the failures.
func (d *Directory) discoverSystemConfig(ctx context.Context, addresses []string) []error {
	var group errgroup.Group
	var mutex sync.Mutex
	var failures []error
	group.SetLimit(discoveryConcurrency)
	for _, address := range addresses {
		group.Go(func() error {
			if _, err := d.options.Caller.ExchangeConfig(ctx, address, routing.SystemBucketID, d.GetSystemConfig()); err != nil {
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

// Join learns the system config from the node at address, as from a seed.
func (d *Directory) Join(ctx context.Context, address string) error {
	return errors.Join(d.discoverSystemConfig(ctx, []string{address})...)
}

// SurveySystemConfig returns the newest system config that any reachable node knows (R12).
func (d *Directory) SurveySystemConfig(ctx context.Context) (*routing.Config, error) {
	d.discoverSystemConfig(ctx, d.listAddresses())
	return d.GetSystemConfig(), ctx.Err()
}

// Initialize creates the system bucket on destinations. It returns CodeAlreadyExists if one of them, or a seed, knows one.
func (d *Directory) Initialize(ctx context.Context, destinations []routing.Destination) error {
	// The first node in this order decides between concurrent calls, because it installs only one config of version 1.
	destinations = slices.SortedFunc(slices.Values(destinations), func(first, second routing.Destination) int { return cmp.Compare(first.NodeID, second.NodeID) })
	config, err := routing.NewConfig(routing.SystemBucketID, routing.SystemBucketName, 1, destinations, d.options.Clock().UnixNano())
	if err != nil {
		return wire.NewError(wire.CodeInvalid, "%v", err)
	}
	var addresses []string
	for _, destination := range destinations {
		addresses = append(addresses, destination.Address)
	}
	d.discoverSystemConfig(ctx, d.options.Seeds)
	if failures := d.discoverSystemConfig(ctx, addresses); len(failures) > 0 {
		return failures[0]
	}
	if existing := d.GetSystemConfig(); existing != nil {
		d.options.Caller.BroadcastConfig(ctx, existing, existing.Sources)
		return wire.NewError(wire.CodeAlreadyExists, "the cluster is already initialized")
	}
	for _, address := range addresses {
		newer, err := d.options.Caller.ExchangeConfig(ctx, address, routing.SystemBucketID, config)
		if err == nil && newer != nil && address == addresses[0] {
			err = wire.NewError(wire.CodeAlreadyExists, "the cluster is already initialized")
		}
		if err != nil {
			return err
		}
	}
	return d.options.Caller.Install(config)
}

// Register adds the handler by which peers exchange configs.
func (d *Directory) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodExchangeConfig, func(_ context.Context, _ *rpc.Call, request *wire.ExchangeConfigRequest) (wire.Reply, error) {
		if request.Config != nil {
			if err := d.options.Caller.Install(request.Config); err != nil {
				return wire.Reply{}, err
			}
		}
		reply := new(wire.ExchangeConfigReply)
		if known := d.GetConfig(request.BucketID); known.GetVersion() > request.Config.GetVersion() {
			reply.Newer = known
		}
		return wire.Reply{Message: reply}, nil
	})
}
