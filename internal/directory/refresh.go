package directory

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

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
	ticket, startedAt := d.refreshTicket.Load(), time.Now()
	config, err := d.getSystemConfig()
	if err == nil {
		err = peer.RunOnNewest(config, func(config *routing.Config) error { return d.syncFromQuorum(ctx, config) })
	}
	if err == nil {
		d.refreshedThrough = ticket
		d.keys.followedAt.Store(&startedAt)
		d.recordRefresh()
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
