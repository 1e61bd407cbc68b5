// Package coordinator runs a client's operation against a quorum: reads and listings (R4), writes (R5, R6) and
// conditional writes (R7). Any node can coordinate; a source saves one round trip.
package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/clustertime"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// catchUpTimeout bounds the search for a config that a client claims to have.
const catchUpTimeout = 250 * time.Millisecond

// Coordinator serves operations on one node. Its exported fields are set before first use. Its errors are *wire.Status.
type Coordinator struct {
	Context  context.Context // It ends when the node stops.
	Caller   *peer.Caller
	Replicas *replica.Registry
	Clock    clock.Clock
	TokenKey []byte
	// ClusterClock dates writes. Clock only answers the readings of other nodes.
	ClusterClock *clustertime.Clock
	// OtherTokenKeys are accepted too. Other nodes issue tokens with them while the cluster secret rotates.
	OtherTokenKeys [][]byte
	// GetKnownConfig returns the newest config in this node's copy of the directory, or nil.
	GetKnownConfig func(routing.PartitionID) *routing.Config
	// FetchUnwrittenKey returns nil once key has been written, or the source of the import of config is known to lack it (R24).
	FetchUnwrittenKey func(ctx context.Context, config *routing.Config, key string) error
	// FetchUnwrittenPrefix returns nil once every key with prefix in that source has been written (R24).
	FetchUnwrittenPrefix func(ctx context.Context, config *routing.Config, prefix string) error

	catchUps          singleflight.Group
	completions       singleflight.Group // By instance.
	macs              sync.Pool          // Of hash.Hash.
	waitingBodyBytes  atomic.Int64
	writeBackBytes    atomic.Int64
	startedWriteBytes atomic.Int64
	writeLimits       writeLimits
	chunkWindows      chunkWindows
	keys              keyTable
}

// AdmitClient decides whether this node serves a client's request, and returns the config to serve it under. An active
// or joining voter serves any config version; every other node refuses, and attaches its config.
func (c *Coordinator) AdmitClient(ctx context.Context, target wire.Target) (*routing.Config, error) {
	local := c.Replicas.GetReplica(target.PartitionID)
	if local == nil || local.GetConfig().Version < target.ConfigVersion {
		err := c.catchUp(ctx, target)
		if local = c.Replicas.GetReplica(target.PartitionID); err != nil && local != nil && local.GetConfig().Version < target.ConfigVersion {
			return nil, wire.NewError(wire.CodeUnknownBucket, "node %s has not reached config version %d: %v", c.Caller.NodeID, target.ConfigVersion, err)
		}
	}
	var config *routing.Config
	if local != nil && local.GetConfig().IsView() {
		return nil, wire.NewError(wire.CodeUnknownBucket, "node %s has not seen the split of bucket %s commit", c.Caller.NodeID, local.GetConfig().Name)
	} else if local != nil {
		config = local.GetConfig()
		local.CountRequest(target.ConfigVersion < config.Version)
	} else if config = c.GetKnownConfig(target.PartitionID); config == nil {
		return nil, wire.NewError(wire.CodeUnknownBucket, "node %s knows nothing of bucket %s", c.Caller.NodeID, target.PartitionID)
	}
	source := config.FindSource(c.Caller.NodeID)
	switch {
	case config.Status == routing.StatusDeleted:
		return nil, checkStatus(config)
	case source != nil && source.Incarnation != c.Replicas.GetIncarnation():
		// The disk may have been rolled back, so its config may be outdated. Any chosen config advances a client that is behind it.
		if known := c.GetKnownConfig(target.PartitionID); known.GetVersion() > config.Version {
			config = known
		}
		if config.Status == routing.StatusDeleted {
			return nil, checkStatus(config)
		} else if config.Version > target.ConfigVersion {
			return nil, &wire.Status{Code: wire.CodeRedirect, Config: config}
		}
		return nil, wire.NewError(wire.CodeUnknownBucket, "node %s is recovering and knows no config above version %d", c.Caller.NodeID, target.ConfigVersion)
	case source == nil || !source.ServesClients() || local == nil:
		return nil, &wire.Status{Code: wire.CodeRedirect, Config: config}
	}
	return config, checkStatus(config)
}

// mayLeave reports whether source, which may be nil, is the outgoing source of a move, or one that an abort would remove.
func mayLeave(source *routing.Source) bool {
	return source != nil && (source.WriteUntil != 0 || source.State == routing.StateJoining)
}

// catchUp asks the bucket's sources for the config that a client has named. A client's word installs nothing (R2).
// It also succeeds if a quorum has nothing newer than this node, which then serves under the config that it has, unless
// a move is in progress that can take its source out of service in the next version.
func (c *Coordinator) catchUp(ctx context.Context, target wire.Target) error {
	config := c.GetKnownConfig(target.PartitionID)
	if local := c.Replicas.GetReplica(target.PartitionID); local != nil && local.GetConfig().Version > config.GetVersion() {
		config = local.GetConfig().GetChosen()
	}
	if config == nil {
		return nil
	}
	done := c.catchUps.DoChan(fmt.Sprint(target.PartitionID, target.ConfigVersion), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), catchUpTimeout)
		defer cancel()
		if err := c.Caller.Install(config); err != nil {
			return nil, err
		}
		return nil, peer.RunOnNewest(config, func(config *routing.Config) error {
			if config.Version >= target.ConfigVersion {
				return nil
			}
			replies, err := c.Caller.Probe(ctx, config, c.Caller.SelectReachable(config, config.GetAllSources()), nil)
			switch {
			case peer.GetNewerConfig(config, err) != nil:
				return err
			case mayLeave(config.FindSource(c.Caller.NodeID)):
				return wire.NewError(wire.CodeUnavailable, "its source may be leaving or removed after version %d", config.Version)
			case config.HasQuorum(replies.Responders):
				return nil
			}
			return peer.DescribeFailure(config, config.GetMembers(), replies.Responders, replies.Responders, replies.Errors)
		})
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkStatus returns an error unless config admits client operations (R13).
func checkStatus(config *routing.Config) error {
	switch config.Status {
	case routing.StatusSealed:
		return wire.NewError(wire.CodeUnavailable, "bucket %s is sealed for deletion", config.Name)
	case routing.StatusDeleted:
		return &wire.Status{Code: wire.CodeNoSuchBucket, Message: "bucket " + config.Name + " was deleted", Config: config}
	}
	return nil
}

// runOperation runs a client's operation on routingKey under config and under each newer config that it meets. operation
// receives the config whose quorums decide the key. Once the key has left for an unknown partition, the result is a redirect.
func runOperation(config *routing.Config, routingKey string, operation func(*routing.Config) error) error {
	for {
		owner := config.FindOwner(routingKey)
		if owner == nil {
			return cmp.Or(checkStatus(config), error(&wire.Status{Code: wire.CodeRedirect, Config: config}))
		}
		err := checkStatus(owner)
		if err == nil {
			err = operation(owner.SelectQuorums(routingKey))
		}
		if config = peer.GetNewerConfig(owner, err); config == nil {
			return err
		}
	}
}

// getLocalVoter returns this node's replica if it is a voter under config, or nil.
func (c *Coordinator) getLocalVoter(config *routing.Config) *replica.Replica {
	if !c.Replicas.IsVoter(config) {
		return nil
	}
	return c.Replicas.GetReplica(config.PartitionID)
}

// reachesQuorum reports whether a quorum is not known to be unreachable.
func (c *Coordinator) reachesQuorum(config *routing.Config) bool {
	return config.HasQuorum(c.Caller.SelectReachable(config, config.GetPossibleVoters()))
}

// getTimeout returns the time that a peer may spend on a request made under ctx.
func getTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return getPeerTimeout(deadline)
	}
	return peer.DefaultTimeout
}

func getPeerTimeout(deadline time.Time) time.Duration {
	return max(time.Until(deadline), peer.DefaultTimeout)
}
