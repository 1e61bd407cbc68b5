package directory

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Refresh returns once this node's copy holds every directory write that was acknowledged before the call.
func (d *Directory) Refresh(ctx context.Context) error {
	startedAt := time.Now()
	err := d.runAfterCollection(ctx, d.pullStoredEntries)
	if err == nil {
		d.keys.followedAt.Store(&startedAt)
		err = d.recordFirstRefresh(ctx)
	}
	return err
}

func (d *Directory) recordFirstRefresh(ctx context.Context) error {
	if d.HasRefreshed() {
		return nil
	}
	return d.runWithRefreshLock(ctx, func() error {
		d.recordRefresh()
		return nil
	})
}

// pullStoredEntries is Refresh, but may miss the entries that a forced recovery has lost, and confirms no access key.
func (d *Directory) pullStoredEntries(ctx context.Context) error {
	ticket := d.refreshTicket.Add(1)
	return d.runWithRefreshLock(ctx, func() error {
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
	})
}

func (d *Directory) runWithRefreshLock(ctx context.Context, run func() error) error {
	select {
	case d.refreshLock <- struct{}{}:
		defer func() { <-d.refreshLock }()
		return run()
	case <-ctx.Done():
		return wire.NewError(wire.CodeUnavailable, "the refresh of the directory timed out")
	}
}

// syncHedgeDelay is how long a refresh waits for one source before it also pulls from the next.
const syncHedgeDelay = 300 * time.Millisecond

// syncFromQuorum pulls from the voters that answer a probe, and from the others if one of those then fails or is late,
// so that a silent source does not delay it.
func (d *Directory) syncFromQuorum(ctx context.Context, config *routing.Config) error {
	replies, err := d.options.Caller.Probe(ctx, config, config.GetPossibleVoters(),
		func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
	if err != nil {
		return err
	}
	var syncs sync.WaitGroup
	defer syncs.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type syncResult struct {
		index int
		err   error
	}
	remaining := slices.AppendSeq(slices.Collect(replies.Voters.All()), (config.GetPossibleVoters() &^ replies.Voters).All())
	results, possible, synced := make(chan syncResult, len(remaining)), config.GetPossibleVoters(), routing.Set(0)
	for !config.HasQuorum(synced) {
		var hedge <-chan time.Time
		if len(remaining) > 0 {
			index := remaining[0]
			remaining, hedge = remaining[1:], time.After(syncHedgeDelay)
			syncs.Go(func() { results <- syncResult{index, d.syncFromVoter(ctx, config, index)} })
		}
		select {
		case <-hedge:
		case result := <-results:
			if result.err == nil {
				synced |= routing.NewSet(result.index)
			} else if possible &^= routing.NewSet(result.index); !config.HasQuorum(possible) || peer.GetNewerConfig(config, result.err) != nil {
				return result.err
			}
		}
	}
	return nil
}

func (d *Directory) syncFromVoter(ctx context.Context, config *routing.Config, index int) error {
	standing, err := d.options.Puller.Sync(ctx, d.mirror, config, index)
	if err == nil && !config.IsVoter(index, standing) {
		return wire.NewError(wire.CodeUnavailable, "node %s restarted during the refresh of the directory", config.Sources[index].NodeID)
	}
	return err
}
