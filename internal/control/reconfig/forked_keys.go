package reconfig

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A node that was restored with its memory votes until it detects that. A write in that time can take the version of one
// that the restore has undone, and no feed carries such a difference. One of the two is written again by R7, as the
// successor of that version. So all sources get the same content, and no later write is replaced (R11).

const (
	forkRepairInterval = 2 * time.Second
	forkRewriteTimeout = time.Minute
)

// ForkRepairMessage is logged for each key that is written again.
const ForkRepairMessage = "a key had two contents under one version, as after the restore of a machine with its memory; one write is lost"

// forkScans holds the progress of one replica.ForkCheck.
type forkScans map[routing.PartitionID]*replication.ForkScan

// forkCheckRound is one attempt of all checks.
type forkCheckRound struct {
	restoredID routing.NodeID           // This node if its restore is proven, or "".
	nodeErrors map[routing.NodeID]error // So a silent node costs one timeout, however many partitions it has.
}

// RepairForkedKeys runs each replica.ForkCheck of this node, until ctx ends.
func (r *Reconfigurer) RepairForkedKeys(ctx context.Context) {
	progress := map[replica.ForkCheck]forkScans{}
	for clock.Sleep(ctx, forkRepairInterval) == nil {
		if err := r.runForkChecks(ctx, progress); err != nil {
			r.Logger.Debug("the search for forked keys will retry", "error", err)
			continue
		}
		clear(progress)
		select {
		case <-r.Replicas.GetForkCheckRequests():
		case <-ctx.Done():
		}
	}
}

func (r *Reconfigurer) runForkChecks(ctx context.Context, progress map[replica.ForkCheck]forkScans) error {
	if count, blockedCount := r.CountRecoveries(); count > blockedCount {
		return wire.NewError(wire.CodeUnavailable, "%d recoveries have priority", count-blockedCount)
	}
	checks, err := r.Replicas.ListForkChecks()
	if err != nil {
		return err
	}
	round := &forkCheckRound{nodeErrors: map[routing.NodeID]error{}}
	for _, check := range checks {
		if check.PartitionID == 0 {
			round.restoredID = r.Caller.NodeID
		}
		if progress[check] == nil {
			progress[check] = forkScans{}
		}
		err = cmp.Or(r.runForkCheck(ctx, check, progress[check], round), err)
	}
	return err
}

// runForkCheck continues scans, and ends check once all are complete. That includes the partitions that have left this node.
func (r *Reconfigurer) runForkCheck(ctx context.Context, check replica.ForkCheck, scans forkScans, round *forkCheckRound) (err error) {
	partitionIDs := []routing.PartitionID{check.PartitionID}
	if check.PartitionID == 0 {
		partitionIDs, err = nil, r.raiseForkedSystemVersion(ctx)
		for _, local := range r.Replicas.ListReplicas() {
			partitionIDs = append(partitionIDs, local.GetConfig().PartitionID)
		}
	}
	for _, partitionID := range partitionIDs {
		config := r.Directory.GetConfig(partitionID)
		if config == nil || config.IsView() || config.Status == routing.StatusDeleted {
			continue
		}
		scans[partitionID] = cmp.Or(scans[partitionID], new(replication.ForkScan))
		err = cmp.Or(r.repairPartitionForks(ctx, config, scans[partitionID], round), err)
	}
	if err != nil {
		return err
	}
	return r.Replicas.EndForkCheck(check)
}

func (r *Reconfigurer) repairPartitionForks(ctx context.Context, config *routing.Config, scan *replication.ForkScan, round *forkCheckRound) error {
	for index := range config.GetOldSet().All() {
		source := &config.Sources[index]
		err, isKnown := round.nodeErrors[source.NodeID]
		if !isKnown {
			_, err = r.Caller.ExchangeConfig(ctx, source.NodeID, source.Address, routing.SystemBucketID, r.Directory.GetSystemConfig())
			round.nodeErrors[source.NodeID] = err
		}
		if err != nil {
			return err
		}
	}
	return r.Puller.ScanForks(ctx, config, scan, func(row *wire.Row) error {
		return r.rewriteForkedKey(ctx, config, row, config.GetOldSet(), round.restoredID)
	})
}

// rewriteForkedKey writes one content of forked as the successor of its version, unless it has one (R7). restoredID is
// the node that is known to have been restored, or "".
func (r *Reconfigurer) rewriteForkedKey(ctx context.Context, config *routing.Config, forked *wire.Row, awaited routing.Set, restoredID routing.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, forkRewriteTimeout)
	defer cancel()
	contents, isSuperseded, err := r.fetchForkedContents(ctx, config, forked, awaited)
	if err != nil || isSuperseded {
		return err
	}
	kept := selectForkedContent(config.PartitionID, contents, restoredID)
	if err = r.writeSuccessor(ctx, config, forked.Version, kept.Item); err == nil {
		r.Logger.Error(ForkRepairMessage, "bucket", config.Name, "key", forked.Key, "version", forked.Version.String(), "kept_from", kept.nodeID)
	}
	return err
}

// writeSuccessor writes the content of item by R7, on the condition that its key has version base.
func (r *Reconfigurer) writeSuccessor(ctx context.Context, config *routing.Config, base object.Version, item replica.Item) error {
	token, err := r.Coordinator.CreateToken(ctx, config, &wire.TokenRequest{Key: item.Entry.Key, Digest: item.Entry.ComputeDigest(item.Body),
		Condition: wire.Condition{Kind: wire.IfVersion, Version: base}})
	if err != nil {
		return err
	}
	return r.Coordinator.Write(ctx, config, &wire.PutRequest{Token: token, Entry: *item.Entry}, item.Body)
}

// forkedContent is what one source holds under a forked version.
type forkedContent struct {
	replica.Item
	nodeID routing.NodeID
}

// fetchForkedContents reads the key of forked from the old set, and waits for a majority and for awaited. Unless a source
// holds a higher version, it returns at least one content.
func (r *Reconfigurer) fetchForkedContents(ctx context.Context, config *routing.Config, forked *wire.Row, awaited routing.Set,
) (contents []forkedContent, isSuperseded bool, err error) {
	replies, err := peer.Gather[wire.FetchReply](ctx, r.Caller, peer.Request{Config: config, Targets: config.GetOldSet(),
		Method: wire.MethodFetch, Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: []string{forked.Key}}, Timeout: peer.DefaultTimeout, IsBulk: true},
		func(replies *peer.Replies[wire.FetchReply]) bool {
			return awaited&^replies.Responders == 0 && replies.Responders.HasMajorityOf(config.GetOldSet())
		})
	if peer.GetNewerConfig(config, err) != nil {
		return nil, false, err
	}
	for index := range replies.Responders.All() {
		items, err := replica.SplitFetched(replies.Messages[index], replies.Bodies[index])
		switch {
		case err != nil:
			return nil, false, err
		case items[0].Entry == nil: // Damaged.
		case items[0].Entry.Version == forked.Version:
			contents = append(contents, forkedContent{items[0], config.Sources[index].NodeID})
		case forked.Version.IsBelow(items[0].Entry.Version):
			return nil, true, nil
		}
	}
	if len(contents) == 0 {
		return nil, false, wire.NewError(wire.CodeUnavailable, "key %q has two contents at version %s, and no source has sent one", forked.Key, forked.Version)
	}
	return contents, false, nil
}

// selectForkedContent prefers the revocation of an access key, and then the write that followed the restore: that on
// restoredID, or else the one with the later time. A wrong clock can only select the other write of the same version.
func selectForkedContent(partitionID routing.PartitionID, contents []forkedContent, restoredID routing.NodeID) forkedContent {
	getRank := func(content forkedContent) int {
		if partitionID == routing.SystemBucketID && directory.IsRevocation(content.Entry) {
			return 2
		} else if content.nodeID == restoredID {
			return 1
		}
		return 0
	}
	return slices.MaxFunc(contents, func(first, second forkedContent) int {
		return cmp.Or(cmp.Compare(getRank(first), getRank(second)), cmp.Compare(first.Entry.ModifiedAt, second.Entry.ModifiedAt),
			cmp.Compare(first.Entry.WriterID, second.Entry.WriterID))
	})
}
