package replication

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// repairSoleCopy handles a damaged entry that no other source has supplied. An entry that R7 has chosen is never
// rolled back, which would free its version for another content. It is rebuilt from the value that the acceptors hold.
func (r *Repairer) repairSoleCopy(ctx context.Context, local *replica.Replica, config *routing.Config, damaged *storage.Stored) error {
	if !isChosen(&damaged.Entry) {
		return r.rollBackEntry(ctx, local, config, damaged)
	}
	accepted, err := r.fetchHighestEntry(ctx, local, config, formatChoosingInstanceKey(damaged.Key, damaged.Version))
	if err != nil {
		return err
	}
	if accepted.Entry.WriterID != damaged.WriterID {
		return wire.NewError(wire.CodeUnavailable, "no acceptor holds the value of key %q at version %s", damaged.Key, damaged.Version)
	}
	return r.puller.newRepair(local, config, wire.MethodBackfillChunk).storeWithChunks(ctx, func() error {
		return local.Apply(config.Version, replica.Item{Entry: &damaged.Entry, Body: accepted.Body})
	})
}

// rollBackEntry replaces a damaged entry that no other source holds by the highest version that they do hold. Such an
// entry is a write that was never acknowledged, and it would otherwise stall this source's feed for good.
//
// This source's vote for the write may still be in flight. So the other sources are asked again under a new config
// version, where that vote no longer counts (R3).
func (r *Repairer) rollBackEntry(ctx context.Context, local *replica.Replica, config *routing.Config, damaged *storage.Stored) error {
	if _, err := r.fetchLowerEntry(ctx, local, config, damaged); err != nil {
		return err
	}
	fenced, err := r.advanceConfig(ctx, config.GetChosen().PartitionID)
	if err == nil && config.IsView() {
		fenced = fenced.GetChildView()
	}
	if err != nil || fenced == nil || fenced.PartitionID != config.PartitionID || !fenced.HoldsKey(damaged.Key) {
		return cmp.Or(err, error(wire.NewError(wire.CodeUnavailable, "the split of bucket %s has ended during the repair", config.Name)))
	}
	replacement, err := r.fetchLowerEntry(ctx, local, fenced, damaged)
	if err != nil {
		return err
	}
	r.puller.logger.Warn("discarding a damaged write that was never acknowledged", "bucket", config.Name, "key", damaged.Key, "version", damaged.Version.String())
	return r.puller.newRepair(local, fenced, wire.MethodBackfillChunk).storeWithChunks(ctx, func() error {
		return local.RollBack(fenced.Version, damaged, replacement)
	})
}

// fetchLowerEntry is fetchHighestEntry, but returns an error unless the result is below damaged. An accepted value that a
// source has dropped for a later entry may have been chosen.
func (r *Repairer) fetchLowerEntry(ctx context.Context, local *replica.Replica, config *routing.Config, damaged *storage.Stored) (replica.Item, error) {
	highest, err := r.fetchHighestEntry(ctx, local, config, damaged.Key)
	if err == nil && (highest.isSuperseded || !highest.Entry.Version.IsBelow(damaged.Version)) {
		err = wire.NewError(wire.CodeUnavailable, "another source holds key %q at version %s or a successor, but its import failed", damaged.Key, damaged.Version)
	}
	if err == nil && !highest.hasQuorum && object.IsInstanceKey(damaged.Key) {
		err = checkBodyLost(local, config, damaged)
	}
	return highest.Item, err
}

// checkBodyLost returns an error while the body of damaged, an accepted value, is only unreadable. That value may have been
// acknowledged (W4) together with a source that has restarted since, and whose disk may have been restored.
func checkBodyLost(local *replica.Replica, config *routing.Config, damaged *storage.Stored) error {
	lost, err := local.FindLostBody(&wire.LostBodyRequest{Fence: wire.NewFence(config), Key: damaged.Key, Version: damaged.Version})
	if err == nil && !lost.IsInlineBodyLost && len(lost.LostChunks) == 0 {
		err = wire.NewError(wire.CodeUnavailable, "the accepted value of key %q may have been acknowledged, and its body may become readable again", damaged.Key)
	}
	return err
}

// highestEntry is the highest entry of the other sources, whose version is zero if they have none.
type highestEntry struct {
	replica.Item
	// isSuperseded reports that the key is that of an R7 instance, and that one of them holds a version above its base.
	isSuperseded bool
	hasQuorum    bool // The voters among them form a quorum.
}

// fetchHighestEntry returns an error unless the replies of the other sources would suffice for this one to recover from a
// lost disk (R11).
func (r *Repairer) fetchHighestEntry(ctx context.Context, local *replica.Replica, config *routing.Config, key string) (highest highestEntry, err error) {
	keys := []string{key}
	objectKey, base, isInstance := object.ParseInstanceKey(key)
	if isInstance { // A source drops its accepted value only for the entry, so in this order no reply misses both.
		keys = append(keys, objectKey)
	}
	own := routing.NewSet(config.FindIndex(r.puller.caller.NodeID))
	request := peer.Request{Config: config, Targets: config.GetMembers() &^ own, Method: wire.MethodBackfill,
		Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: keys}}
	for index := range request.Targets.All() {
		request.Timeout = max(request.Timeout, r.puller.caller.GetTransferTimeout(config.Sources[index].Address))
	}
	var evidence routing.SyncEvidence
	isCovered := func() bool { return evidence.CoversSet(config.GetOldSet()) && evidence.CoversSet(config.GetNewSet()) }
	_, err = peer.Gather(ctx, r.puller.caller, request, func(replies *peer.Replies[wire.FetchReply]) bool {
		evidence = routing.SyncEvidence{Synced: own, Lost: own}
		for index := range replies.Responders.All() {
			if items, err := replica.SplitFetched(replies.Messages[index], replies.Bodies[index]); err == nil && len(items) == len(keys) && items[0].Entry != nil {
				highest.isSuperseded = highest.isSuperseded || isInstance && base.IsBelow(replies.Messages[index].Entries[1].Entry.Version)
				evidence.Add(config, index, replies.Messages[index].Standing)
				if highest.Entry == nil || highest.Entry.Version.IsBelow(items[0].Entry.Version) {
					highest.Item = items[0]
				}
			}
		}
		return isCovered()
	})
	if highest.hasQuorum = config.HasQuorum(evidence.Voters); err != nil || highest.hasQuorum {
		return highest, err
	}
	restored, err := r.puller.findRestoredSources(ctx, local, config, evidence.Synced)
	if evidence.Lost |= restored; err == nil && !isCovered() {
		err = wire.NewError(wire.CodeUnavailable, "a source whose disk was restored may have held key %q", key)
	}
	return highest, err
}
