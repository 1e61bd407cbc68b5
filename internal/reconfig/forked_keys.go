package reconfig

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/replication"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// A node that was restored with its memory votes until it detects that. A write in that time can take the version of one
// that the restore has undone, and no feed carries such a difference. The node's own copy holds the later write (R11).

const forkRepairInterval = 2 * time.Second

// RepairForkedKeys compares each source of this node with its peers after such a restore, and writes every key that has
// two contents under one version again. It returns once that is complete, or ctx has ended.
func (r *Reconfigurer) RepairForkedKeys(ctx context.Context) {
	comparisons := map[routing.SourceID]*replication.Verification{} // By the other source.
	for isPending := r.Replicas.MayHaveForkedKeys(); isPending && clock.Sleep(ctx, forkRepairInterval) == nil; {
		var err error
		for _, local := range r.Replicas.ListReplicas() {
			err = cmp.Or(r.repairPartitionForks(ctx, local, comparisons), err)
		}
		if err == nil {
			err = r.Replicas.EndForkRepair()
		}
		if isPending = err != nil; isPending {
			r.Logger.Debug("the search for forked keys will retry", "error", err)
		}
	}
}

func (r *Reconfigurer) repairPartitionForks(ctx context.Context, local *replica.Replica, comparisons map[routing.SourceID]*replication.Verification) (err error) {
	config := local.GetConfig()
	ownIndex := config.FindIndex(r.Caller.NodeID)
	if config.IsView() || config.Status == routing.StatusDeleted || !config.GetMembers().Contains(ownIndex) {
		return nil
	} else if !local.IsVoter() {
		return wire.NewError(wire.CodeUnavailable, "the source of bucket %s has not recovered", config.Name)
	}
	for index := range (config.GetMembers() &^ routing.NewSet(ownIndex)).All() {
		peerID := config.Sources[index].ID
		if comparisons[peerID] == nil {
			comparisons[peerID] = &replication.Verification{ResolveFork: func(row *wire.Row) error { return r.rewriteForkedKey(ctx, local, row) }}
		}
		if !comparisons[peerID].IsDone {
			err = cmp.Or(r.Puller.Verify(ctx, local, config, index, comparisons[peerID]), err)
		}
	}
	return err
}

// rewriteForkedKey writes local's content of the key of forked as the successor of its version, unless it has one (R7).
func (r *Reconfigurer) rewriteForkedKey(ctx context.Context, local *replica.Replica, forked *wire.Row) error {
	config, isHidden := local.GetConfig(), object.IsHiddenKey(forked.Key)
	r.Logger.Warn("a write has replaced another that the restore of this node had undone", "bucket", config.Name, "key", forked.Key, "version", forked.Version.String())
	if isHidden { // Its version may be a ballot or that of a config.
		return nil
	}
	stored, body, err := local.ReadEntry(config.Version, forked.Key, object.Range{})
	if err != nil || stored.Version != forked.Version {
		return err
	}
	token, err := r.Coordinator.CreateToken(ctx, config, &wire.TokenRequest{Key: forked.Key, Digest: stored.ComputeDigest(body),
		Condition: wire.Condition{Kind: wire.IfVersion, Version: forked.Version}})
	if err != nil {
		return err
	}
	return r.Coordinator.Write(ctx, config, &wire.PutRequest{Token: token, Entry: stored.Entry}, body)
}
