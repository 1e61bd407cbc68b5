package reconfig

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	partitionConcurrency = 64
	// adoptionDelay is how long the sources of a partition leave a change of state to the node that has made it.
	adoptionDelay = 500 * time.Millisecond
)

// coverKeys calls visit until the intervals that it reports cover all keys of the bucket of root (R17). visit receives a
// routing key and a config that has covered it, and returns the end of the interval from there that it has handled.
func (r *Reconfigurer) coverKeys(ctx context.Context, root *routing.Config, visit func(ctx context.Context, config *routing.Config, from string) (end string, err error)) error {
	var ends sync.Map // By start.
	visitFrom := func(ctx context.Context, config *routing.Config, from string) error {
		end, err := visit(ctx, config, from)
		ends.Store(from, end)
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(partitionConcurrency)
	for _, config := range r.Directory.ListBucketPartitions(root) {
		group.Go(func() error { return visitFrom(groupContext, config, config.Interval.Start) })
	}
	err := group.Wait()
	for from := ""; err == nil; {
		if end, isVisited := ends.Load(from); isVisited {
			if from = end.(string); from == "" {
				return nil
			}
			continue
		}
		config := root.FindOwner(from)
		if config == nil {
			config, err = r.Directory.Lookup(ctx, wire.LookupRequest{PartitionID: root.PartitionID, RoutingKey: from})
		}
		if err == nil {
			err = visitFrom(ctx, config, from)
		}
	}
	return err
}

// proposeState returns a config of a partition other than the root, with the state of root or a later one.
func (r *Reconfigurer) proposeState(ctx context.Context, partitionID routing.PartitionID, root *routing.Config) (*routing.Config, error) {
	// The root has chosen the state, so it applies whether or not a client still waits.
	return r.Propose(requester.WithWaitCheck(ctx, nil), partitionID, func(current *routing.Config) (*routing.Config, error) {
		return current.AdoptState(root), nil
	})
}

// PropagateState returns once no key of the bucket can be served under a state before that of root, a chosen config (R17).
func (r *Reconfigurer) PropagateState(ctx context.Context, root *routing.Config) error {
	return r.coverKeys(ctx, root, func(ctx context.Context, config *routing.Config, from string) (end string, err error) {
		if !config.IsRoot() {
			config, err = r.proposeState(ctx, config.PartitionID, root)
		}
		switch {
		case config != nil && config.Status == routing.StatusDeleted: // Every partition was sealed before.
			return "", nil
		case err != nil:
			return "", err
		case !config.Interval.Contains(from):
			return "", wire.NewError(wire.CodeUnavailable, "bucket %s has split again during the change of its state", root.Name)
		}
		return config.Interval.End, r.confirmInstalled(ctx, config)
	})
}

// tryPropagateState spares clients the wait until the partitions adopt the state of root by themselves.
func (r *Reconfigurer) tryPropagateState(ctx context.Context, root *routing.Config) {
	if root.Interval.IsWhole() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	if err := r.PropagateState(ctx, root); err != nil {
		r.Logger.Debug("not all partitions have the bucket's state yet", "config", root.String(), "error", err)
	}
}

// confirmInstalled returns once a majority of the old set has installed config or a later one. Choosing a later one
// needs such a majority.
func (r *Reconfigurer) confirmInstalled(ctx context.Context, config *routing.Config) error {
	oldSet := config.GetOldSet()
	_, err := r.Caller.Probe(ctx, config, oldSet, func(replies *peer.Replies[wire.Vote]) bool { return replies.Responders.HasMajorityOf(oldSet) })
	if peer.GetNewerConfig(config, err) != nil {
		return nil
	}
	return err
}

// adoptState runs on the sources of a partition whose root has a later state in this node's copy of the directory.
func (t *task) adoptState(ctx context.Context) (time.Duration, error) {
	if delay := adoptionDelay + t.computeProposalDelay(t.config, t.config.GetAllSources()) - time.Since(t.startedAt); delay > 0 {
		return delay, nil
	}
	return t.proposeSuccessor(ctx, t.config.AdoptState(t.Directory.GetConfig(t.config.RootID)))
}
