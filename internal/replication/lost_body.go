package replication

import (
	"context"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// importDamagedEntry lets a sync pass a row that a majority of the old set holds damaged, and the rest not at all. That
// write may have been acknowledged, so it is not rolled back. The sink stores it as damaged: reads of its key are refused,
// and a body that becomes readable again repairs every copy.
func (t transfer) importDamagedEntry(ctx context.Context, row *wire.FeedRow) (isImported bool, err error) {
	local, isReplica := t.sink.(*replica.Replica)
	if !isReplica || t.batchSlots == nil { // A repair has other remedies.
		return false, nil
	}
	// The body may only be unreadable for a while. A move or a split would go on to remove copies that have it.
	oldSet := t.config.GetOldSet()
	if isRebuild := oldSet.Count() < routing.CopyCount; t.config.IsView() || !isRebuild && !oldSet.Contains(t.config.FindIndex(t.caller.NodeID)) {
		return false, nil
	}
	var damaged *object.Entry
	var holders routing.Set
	for index := range oldSet.All() {
		fetched, err := t.fetchEntryState(ctx, local, index, row.Key)
		switch {
		case err != nil && peer.GetNewerConfig(t.config, err) != nil:
			return false, err
		case err != nil || !fetched.IsDamaged && !fetched.Entry.Version.IsBelow(row.Version):
			return false, nil //nolint:nilerr // That source may hold the body. The caller's error names the key.
		case fetched.Entry.Version == row.Version:
			damaged, holders = &fetched.Entry, holders|routing.NewSet(index)
		}
	}
	if !holders.HasMajorityOf(oldSet) {
		return false, nil
	}
	t.logger.Error("no source holds an object undamaged; reads of its key are refused until it is written or deleted",
		"bucket", t.config.Name, "key", row.Key, "version", row.Version.String())
	return true, local.ApplyDamaged(t.config.Version, damaged)
}

func (t transfer) fetchEntryState(ctx context.Context, local *replica.Replica, index int, key string) (wire.FetchedEntry, error) {
	if t.config.Sources[index].NodeID == t.caller.NodeID {
		stored, err := local.GetEntry(t.config.Version, key)
		return wire.FetchedEntry{Entry: stored.Entry, IsDamaged: stored.IsDamaged}, err
	}
	request := &wire.FetchRequest{Fence: wire.NewFence(t.config), Keys: []string{key}}
	reply, bodies, err := peer.Call[wire.FetchReply](ctx, t.caller, index, t.newRequest(t.config, index, wire.MethodBackfill, request))
	if err == nil {
		_, err = replica.SplitFetched(reply, bodies)
	}
	if err != nil {
		return wire.FetchedEntry{}, err
	}
	return reply.Entries[0], nil
}
