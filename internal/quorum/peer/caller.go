// Package peer sends fenced requests to the sources of a config and collects their replies (the caller's side of R3).
package peer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// DefaultTimeout applies to requests that take one round trip and at most one fsync.
const DefaultTimeout = 2 * time.Second

// probeTimeout is how much longer than its hedge delay a transfer waits for a source, which may be busy with other transfers.
const probeTimeout = 50 * time.Millisecond

// Caller is one node's connection to its peers.
type Caller struct {
	NodeID    routing.NodeID
	Transport rpc.Transport           // Must also reach the node itself.
	EventLoop *rpc.EventLoop          // The version queries of one of its passes share a message. It may be nil.
	Health    *health.Tracker         // By node ID.
	Addresses *addressbook.Book       // May be nil.
	Promises  *consensus.PromiseTable // Observes the rounds that peers report. It may be nil.
	// Install receives each chosen config that a peer reveals, and returns once it is durable.
	Install func(configs ...*routing.Config) error

	mutex  sync.Mutex
	pushes map[pushKey][]func(error)
	queues sync.Map // Of *versionQueue, by node ID.

	commits           commitQueue
	transferTimeouts  transferTimeouts
	hedgeBudget       health.HedgeBudget
	confirmationCount atomic.Int32
	stalledRoundCount atomic.Int32
	backlogBytes      atomic.Int64 // Of all endpoints.
}

type pushKey struct {
	nodeID routing.NodeID
	fence  wire.Fence
}

func newExchangeRequest(partitionID routing.PartitionID, config *routing.Config, forcedBallot *paxos.Ballot) rpc.Request {
	return rpc.Request{Method: wire.MethodExchangeConfig, Timeout: DefaultTimeout,
		Header: wire.Encode(&wire.ExchangeConfigRequest{PartitionID: partitionID, Config: config, ForcedBallot: forcedBallot})}
}

// PushConfig makes the node of recipient install config, and then calls done. Concurrent pushes share one request.
func (c *Caller) PushConfig(recipient *routing.Source, config *routing.Config, done func(error)) {
	config = config.GetChosen()
	key := pushKey{recipient.NodeID, wire.NewFence(config)}
	c.mutex.Lock()
	if c.pushes == nil {
		c.pushes = map[pushKey][]func(error){}
	}
	c.pushes[key] = append(c.pushes[key], done)
	isFirst := len(c.pushes[key]) == 1
	c.mutex.Unlock()
	if !isFirst {
		return
	}
	c.GetTransport(recipient.NodeID).Send(recipient.Address, newExchangeRequest(config.PartitionID, config, nil), func(response rpc.Response, err error) {
		if err == nil {
			_, err = wire.DecodeResponse(response, nil)
		}
		c.mutex.Lock()
		callbacks := c.pushes[key]
		delete(c.pushes, key)
		c.mutex.Unlock()
		for _, callback := range callbacks {
			callback(err)
		}
	})
}

// BroadcastConfig pushes config to the nodes of recipients, and waits until most have installed it or all have
// answered. A node that misses it learns of it with the next request or announcement.
func (c *Caller) BroadcastConfig(ctx context.Context, config *routing.Config, recipients []routing.Source) {
	results := make(chan error, len(recipients))
	for _, recipient := range recipients {
		c.PushConfig(&recipient, config, func(err error) { results <- err })
	}
	for answerCount, installCount := 0, 0; answerCount < len(recipients) && 2*installCount <= len(config.Sources); answerCount++ {
		select {
		case err := <-results:
			if err == nil {
				installCount++
			}
		case <-ctx.Done():
			return
		}
	}
}

// ExchangeConfig offers known, which may be nil, to nodeID, or to any node at address if that is "". It
// installs and returns that node's config if it is newer, and otherwise returns nil.
func (c *Caller) ExchangeConfig(ctx context.Context, nodeID routing.NodeID, address string, partitionID routing.PartitionID, known *routing.Config) (*routing.Config, error) {
	return c.sendExchangeRequest(ctx, nodeID, address, newExchangeRequest(partitionID, known, nil))
}

// OfferForcedConfig is ExchangeConfig with the survivor of forced, whose sources have promised ballot. It returns
// CodeAlreadyExists if the survivor has installed another forced recovery, and CodeConflict after any other change.
func (c *Caller) OfferForcedConfig(ctx context.Context, survivor routing.Destination, ballot paxos.Ballot, forced *routing.Config) (*routing.Config, error) {
	return c.sendExchangeRequest(ctx, survivor.NodeID, survivor.Address, newExchangeRequest(forced.PartitionID, forced, &ballot))
}

func (c *Caller) sendExchangeRequest(ctx context.Context, nodeID routing.NodeID, address string, request rpc.Request) (*routing.Config, error) {
	response, err := wire.Call(ctx, c.GetTransport(nodeID), address, request)
	if err != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "exchange config with %s: %v", address, err)
	}
	var reply wire.ExchangeConfigReply
	if status, err := wire.DecodeResponse(response, &reply); status.Config != nil && err != nil { // See wire.Identity.GetSystemConfig.
		return nil, cmp.Or(c.Install(status.Config), err)
	} else if err != nil || reply.Newer == nil {
		return nil, err
	}
	return reply.Newer, c.Install(reply.Newer)
}

// SelectReachable returns the sources in set that are not known to be unreachable.
func (c *Caller) SelectReachable(config *routing.Config, set routing.Set) routing.Set {
	now := time.Now()
	for index := range set.All() {
		if source := &config.Sources[index]; source.NodeID != c.NodeID && c.GetEndpoint(source).IsUnreachable(now) {
			set &^= routing.NewSet(index)
		}
	}
	return set
}

// SelectResponsive returns the sources in set that have just answered, or that answer a probe promptly. A transfer that
// starts with one of them does not wait out a timeout on a silent source.
func (c *Caller) SelectResponsive(ctx context.Context, config *routing.Config, set routing.Set) routing.Set {
	now := time.Now()
	responsive := set & config.SelectSources(func(source *routing.Source) bool { return c.GetEndpoint(source).IsResponsive(now) })
	if unknown := c.SelectReachable(config, set) &^ responsive; unknown != 0 {
		ctx, cancel := context.WithTimeout(ctx, c.computeHedgeDelay(config, unknown)+probeTimeout)
		defer cancel()
		replies, _ := c.Probe(ctx, config, unknown, nil) // The transfer meets any error again.
		responsive |= replies.Responders
	}
	return responsive
}

// SortByLatency appends the indexes in set to order, this node first and then the fastest.
func (c *Caller) SortByLatency(order []int, config *routing.Config, set routing.Set) []int {
	var latencies [routing.MaxSourceCount]time.Duration
	now, start := time.Now(), len(order)
	for index := range set.All() {
		order = append(order, index)
		if source := &config.Sources[index]; source.NodeID == c.NodeID {
			latencies[index] = -1
		} else {
			latencies[index] = c.probeEndpoint(source, now).EstimateLatency(now)
		}
	}
	slices.SortFunc(order[start:], func(first, second int) int { return cmp.Compare(latencies[first], latencies[second]) })
	return order
}

// GetNewerConfig returns the config that err carries if it is a redirect to a version above that of config, or nil.
// If config is a view, the result may be of the parent or of the child.
func GetNewerConfig(config *routing.Config, err error) *routing.Config {
	if err == nil {
		return nil
	}
	if status := wire.GetStatus(err); status.Code == wire.CodeRedirect && status.Config.GetVersion() > config.Version {
		return status.Config
	}
	return nil
}

// RunOnNewest runs operation under config, and again under each newer config that a source reveals: replies from
// different versions never add up to a quorum (R3).
func RunOnNewest(config *routing.Config, operation func(*routing.Config) error) error {
	for {
		err := operation(config)
		if config = GetNewerConfig(config, err); config == nil {
			return err
		}
	}
}
