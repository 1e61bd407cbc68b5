package replication

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A sync stops at the first entry for which the disk has no space, but the deletes after that entry would free space.
// They are imported with a cursor of their own, which stays in memory and proves nothing about the copy (R8).

type deleteCursorKey struct{ ownID, peerID routing.SourceID }

func (p *Puller) getDeleteCursorKey(config *routing.Config, index int) deleteCursorKey {
	return deleteCursorKey{config.FindSource(p.caller.NodeID).ID, config.Sources[index].ID}
}

// Sync applies the feed of the source at index through a page that this source, with config installed, marks as the
// end (R8). It returns that source's standing. If it fails with CodeDiskFull, it has still imported the deletes.
func (p *Puller) Sync(ctx context.Context, sink Sink, config *routing.Config, index int) (routing.Standing, error) {
	return p.syncRegulated(ctx, sink, config, index, nil)
}

func (p *Puller) syncRegulated(ctx context.Context, sink Sink, config *routing.Config, index int, regulator *regulator) (routing.Standing, error) {
	return p.newBackfill(sink, config, index, regulator).syncFeed(ctx)
}

func (t transfer) syncFeed(ctx context.Context) (routing.Standing, error) {
	standing, err := t.applyFeed(ctx)
	local, isReplica := t.sink.(*replica.Replica)
	switch {
	case !isReplica:
	case err == nil:
		t.deleteCursors.Delete(t.getDeleteCursorKey(t.config, t.index))
	case wire.GetCode(err) == wire.CodeDiskFull:
		err = cmp.Or(t.importMissedDeletes(ctx, local, t.config, t.index), err)
	}
	return standing, err
}

// importMissedDeletes imports the tombstones in the feed of the source at index whose keys are live in local.
func (p *Puller) importMissedDeletes(ctx context.Context, local *replica.Replica, config *routing.Config, index int) error {
	key, cursor := p.getDeleteCursorKey(config, index), local.GetCursor(config.Sources[index].ID)
	if saved, isFound := p.deleteCursors.Load(key); isFound {
		cursor = saved.(wire.Cursor)
	}
	for {
		page, err := p.newBackfill(local, config, index, nil).readPage(ctx, cursor, false)
		if err != nil {
			return err
		}
		keys, err := selectDeletedKeys(local, config, page.Rows)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(keys, maxBatchRows) {
			if err := p.importTombstones(ctx, local, config, index, batch); err != nil {
				return err
			}
		}
		cursor = page.Cursor
		if p.deleteCursors.Store(key, cursor); page.IsEnd {
			return nil
		}
	}
}

// selectDeletedKeys returns the keys of the rows without a body that would replace a live entry of local.
func selectDeletedKeys(local *replica.Replica, config *routing.Config, rows []wire.FeedRow) (keys []string, err error) {
	for _, row := range rows {
		if row.Key == "" || row.Size > 0 || !config.HoldsKey(row.Key) {
			continue
		}
		held, err := local.GetEntry(config.Version, row.Key)
		if err != nil {
			return nil, err
		}
		if held.IsLive() && held.Version.IsBelow(row.Version) {
			keys = append(keys, row.Key)
		}
	}
	return keys, nil
}

// importTombstones fetches the entries of keys, and stores those that are tombstones.
func (p *Puller) importTombstones(ctx context.Context, local *replica.Replica, config *routing.Config, index int, keys []string) error {
	for len(keys) > 0 {
		reply, bodies, err := peer.Call[wire.FetchReply](ctx, p.caller, index,
			p.newRequest(config, index, wire.MethodBackfill, &wire.FetchRequest{Fence: wire.NewFence(config), Keys: keys}))
		if err != nil {
			return err
		}
		items, err := replica.SplitFetched(reply, bodies)
		if err != nil {
			return err
		}
		keys = keys[min(len(items), len(keys)):]
		items = slices.DeleteFunc(items, func(item replica.Item) bool { return item.Entry == nil || !item.Entry.IsTombstone })
		if err := local.Apply(config.Version, items...); err != nil && !errors.Is(err, replica.ErrHeldDamaged) {
			return err
		}
	}
	return nil
}
