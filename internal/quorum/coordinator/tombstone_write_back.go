package coordinator

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// tombstoneBatchSize bounds the keys of one fetch and one write-back.
const tombstoneBatchSize = 256

// resolveTombstones writes back, in batches, the highest versions of unresolved candidates that are tombstones (R4). The
// candidates of a failed batch stay unresolved, for a read that may use another quorum. The only error is a newer config.
func (c *Coordinator) resolveTombstones(ctx context.Context, config *routing.Config, candidates []candidate) error {
	var candidatesByHolder [routing.MaxSourceCount][]*candidate
	for index := range candidates {
		if candidate := &candidates[index]; !candidate.isResolved && candidate.isTombstone {
			candidatesByHolder[candidate.holderIndex] = append(candidatesByHolder[candidate.holderIndex], candidate)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for holderIndex, heldCandidates := range candidatesByHolder {
		for batch := range slices.Chunk(heldCandidates, tombstoneBatchSize) {
			group.Go(func() error {
				if err := c.writeBackTombstones(ctx, config, holderIndex, batch); peer.GetNewerConfig(config, err) != nil {
					return err
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// writeBackTombstones resolves the candidates of batch whose listed version the source at holderIndex still holds undamaged.
func (c *Coordinator) writeBackTombstones(ctx context.Context, config *routing.Config, holderIndex int, batch []*candidate) error {
	items, err := c.fetchCandidates(ctx, config, holderIndex, batch)
	if err != nil {
		return err
	}
	var tombstones []object.Entry
	var fetched []*candidate
	for index, item := range items[:min(len(items), len(batch))] {
		if item.Entry != nil && item.Entry.Version == batch[index].Version {
			tombstones, fetched = append(tombstones, *item.Entry), append(fetched, batch[index])
		}
	}
	if len(tombstones) == 0 {
		return nil
	}
	err = c.replicateToQuorum(ctx, config, routing.NewSet(holderIndex), func(holders routing.Set, mayUseReserve bool) peer.Request {
		return peer.Request{Config: config, Targets: config.GetMembers() &^ holders, Method: wire.MethodReplicateTombstones, Timeout: getTimeout(ctx),
			Message: &wire.ReplicateTombstonesRequest{Fence: wire.NewFence(config), Tombstones: tombstones, MayUseReserve: mayUseReserve}}
	})
	for _, candidate := range fetched {
		candidate.isResolved = err == nil
	}
	return err
}

// fetchCandidates returns the entries that the voter at holderIndex has for a prefix of batch.
func (c *Coordinator) fetchCandidates(ctx context.Context, config *routing.Config, holderIndex int, batch []*candidate) ([]replica.Item, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request := &wire.FetchRequest{Fence: wire.NewFence(config)}
	for _, candidate := range batch {
		request.Keys = append(request.Keys, candidate.Key)
	}
	replies, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: routing.NewSet(holderIndex), Method: wire.MethodFetch, Message: request},
		func(replies *peer.Replies[wire.FetchReply]) bool { return replies.Voters != 0 })
	if err != nil {
		return nil, err
	}
	return replica.SplitFetched(replies.Messages[holderIndex], replies.Bodies[holderIndex])
}
