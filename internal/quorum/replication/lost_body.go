package replication

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// lostBodyDelay is how long a move or a split waits for disks that return wrong bytes, in case they share a passing fault.
const lostBodyDelay = 30 * time.Second

// importDamagedEntry lets a sync pass a row that the old set holds damaged or not at all, if that write may have been
// acknowledged and so is not rolled back. The sink stores it as damaged: reads of its key are refused, and a body that
// becomes readable again repairs every copy.
func (t transfer) importDamagedEntry(ctx context.Context, row *wire.FeedRow) (isImported bool, err error) {
	local, isReplica := t.sink.(*replica.Replica)
	if !isReplica || t.window == nil { // A repair has other remedies.
		return false, nil
	}
	oldSet := t.config.GetOldSet()
	// A move or a split would go on to remove copies whose body may only be unreadable for a while.
	if isRebuild := oldSet.Count() < routing.CopyCount; t.config.IsView() || !isRebuild && !oldSet.Contains(t.config.FindIndex(t.caller.NodeID)) {
		if isLost, err := t.isBodyLost(ctx, row); err != nil || !isLost {
			return false, err
		}
		if lostAt, _ := t.bodyLostAt.LoadOrStore(local.GetSourceID(), time.Now()); time.Since(lostAt.(time.Time)) < lostBodyDelay {
			return false, nil
		}
	}
	// A source drops its accepted value only for the entry, so in this order no query misses both.
	acceptedWriters, isComplete := t.listAcceptedWriters(ctx, local, row)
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
	// A majority has accepted the value of an entry that R7 has chosen. If no acceptor has it, a disk has lost writes.
	isForgotten := isComplete && damaged != nil && isChosen(damaged) && !slices.Contains(acceptedWriters, damaged.WriterID)
	if !isForgotten && !holders.HasMajorityOf(oldSet) {
		return false, nil
	}
	t.logger.Error("no source holds an object undamaged; reads of its key are refused until it is written or deleted",
		"bucket", t.config.Name, "key", row.Key, "version", row.Version.String())
	return true, local.ApplyDamaged(t.config.Version, damaged)
}

// isChosen reports whether entry is the successor that an R7 instance has chosen.
func isChosen(entry *object.Entry) bool {
	_, _, isInstance := object.ParseInstanceKey(entry.Key)
	return entry.WriterID != 0 && !isInstance
}

// formatChoosingInstanceKey returns the key of the instance that chooses version of key.
func formatChoosingInstanceKey(key string, version object.Version) string {
	version.CASCount--
	return object.FormatInstanceKey(key, version)
}

// listAcceptedWriters returns the writers of the intact values that the old set has accepted for the version of row.
// isComplete is false if a source has not answered.
func (t transfer) listAcceptedWriters(ctx context.Context, local *replica.Replica, row *wire.FeedRow) (writerIDs []uint64, isComplete bool) {
	for index := range t.config.GetOldSet().All() {
		accepted, err := t.fetchEntryState(ctx, local, index, formatChoosingInstanceKey(row.Key, row.Version))
		if err != nil {
			return nil, false
		}
		if !accepted.IsDamaged {
			writerIDs = append(writerIDs, accepted.Entry.WriterID)
		}
	}
	return writerIDs, true
}

// isBodyLost reports whether every source of the old set has lost the inline body of row, or the same chunk of it.
func (t transfer) isBodyLost(ctx context.Context, row *wire.FeedRow) (bool, error) {
	var common *wire.LostBodyReply
	request := &wire.LostBodyRequest{Fence: wire.NewFence(t.config), Key: row.Key, Version: row.Version}
	for index := range t.config.GetOldSet().All() {
		reply, _, err := peer.Call[wire.LostBodyReply](ctx, t.caller, index, t.newRequest(t.config, index, wire.MethodLostBody, request))
		if peer.GetNewerConfig(t.config, err) != nil {
			return false, err
		} else if err != nil {
			return false, nil //nolint:nilerr // That source may hold the body. The caller's error names the key.
		}
		if common != nil {
			reply.LostChunks = slices.DeleteFunc(reply.LostChunks, func(chunk object.ChunkID) bool { return !slices.Contains(common.LostChunks, chunk) })
		}
		if common = reply; !reply.IsInlineBodyLost && len(reply.LostChunks) == 0 {
			return false, nil
		}
	}
	return true, nil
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
