package reconfig

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The child's sources drive a split under its view, as an incoming source drives a move, and the first of them proposes
// the parent's successors. The parent's sources abort a split that stalls, settle it, and remove the child's keys (R14).

// trimInterval separates the batches of rows that a parent removes, to leave room for clients' writes.
const trimInterval = 2 * time.Millisecond

// listChildSources returns the child's sources in a split that chosen continues or ends.
func listChildSources(previous, chosen *routing.Config) []routing.Source {
	for _, config := range []*routing.Config{chosen, previous} {
		if config.IsSplitting() {
			return config.Split.Sources
		}
	}
	return nil
}

// selectChildStep is selectStep for a child source that has installed no config of the child.
func (r *Reconfigurer) selectChildStep(local *replica.Replica, view *routing.Config) (phase string, next step) {
	parent := r.Replicas.GetReplica(view.Parent.PartitionID)
	switch {
	case !local.HasData():
		return "", nil
	case local.GetSurvivor() != "":
		return wire.PhaseFenced, (*task).resolveFence
	case parent != nil && parent.GetConfig().Version > view.Version && !parent.GetConfig().HasChild(view.PartitionID):
		return "discard", (*task).resolveOmittedChild
	}
	return r.selectSplitStep(view)
}

// selectSplitStep returns the step of a child source in a split that is in progress.
func (r *Reconfigurer) selectSplitStep(view *routing.Config) (phase string, next step) {
	switch source := view.FindSource(r.Caller.NodeID); {
	case source.Incarnation != r.Replicas.GetIncarnation():
		return "discard", (*task).abortAfterRestart
	case source.State == routing.StatePending:
		return "backfill", abortIfDiskFull((*task).backfillChild)
	}
	return "sync", abortIfDiskFull((*task).commitSplit)
}

// abortIfDiskFull aborts the split if next fails on a nearly full child source. Waiting for space would exclude every
// repair of the parent, and in the joint step could refuse the writes to the child's interval.
func abortIfDiskFull(next step) step {
	return func(t *task, ctx context.Context) (time.Duration, error) {
		delay, err := next(t, ctx)
		if spaceErr := t.Replicas.CheckFreeSpace(); err != nil && spaceErr != nil && peer.GetNewerConfig(t.config, err) == nil {
			return t.abortSplit(ctx, wire.GetStatus(spaceErr).Message)
		}
		return delay, err
	}
}

func (t *task) isFirstChildSource() bool { return t.ownIndex == len(t.config.Parent.Sources) }

// followParent runs on the child's other sources, so that little is left to copy when the first asks for their evidence.
func (t *task) followParent(ctx context.Context) (time.Duration, error) {
	_, err := t.catchUpForCommit(ctx)
	return scheduledSyncInterval, err
}

// backfillChild copies the child's keys. It proposes the joint config once all three sources have, and once the directory
// has recorded the split, so that a forced recovery knows where to look for the child.
func (t *task) backfillChild(ctx context.Context) (time.Duration, error) {
	view := t.config
	if t.transfer.isReadyForJoint {
		return t.proposeSuccessor(ctx, view.Parent.EnterJointSplit())
	}
	if !t.isFirstChildSource() {
		return t.followParent(ctx)
	}
	if _, err := t.ensureCaughtUp(ctx); err != nil {
		return 0, err
	}
	children, checks := view.SelectStates(routing.StatePending), &t.transfer.checks
	err := t.gatherSyncs(ctx, children&^checks.caughtUpSources, func(replies *peer.Replies[wire.Vote]) bool {
		checks.caughtUpSources |= replies.Responders
		return checks.caughtUpSources|routing.NewSet(t.ownIndex) == children
	})
	if err == nil {
		err = t.Directory.RecordConfig(ctx, view.Parent)
	}
	if err != nil {
		return 0, err
	}
	t.transfer.isReadyForJoint = true
	return t.proposeSuccessor(ctx, view.Parent.EnterJointSplit())
}

// commitSplit collects the evidence of R9 for the child's interval, and proposes the commit.
func (t *task) commitSplit(ctx context.Context) (time.Duration, error) {
	parent := t.config.Parent
	if !t.isFirstChildSource() {
		return t.followParent(ctx)
	}
	record, err := t.collectCommitEvidence(ctx, parent.Split.Record)
	if err != nil {
		return 0, err
	}
	successor, err := parent.CommitSplit(record)
	if err != nil {
		return 0, err
	}
	t.Logger.Info("committing a split", "bucket", parent.Name, "point", parent.Split.Point, "verified_count", record.VerifiedCount, "gap_count", record.GapCount)
	return t.proposeSuccessor(ctx, successor)
}

// abortAfterRestart runs on a child source whose disk may lack what it has acknowledged. It cannot recover before the
// commit, because the child's first config must name the incarnations that have given the evidence.
func (t *task) abortAfterRestart(ctx context.Context) (time.Duration, error) {
	return t.abortSplit(ctx, fmt.Sprintf("node %s restarted without proof that its disk is current", t.Caller.NodeID))
}

func (t *task) abortSplit(ctx context.Context, reason string) (time.Duration, error) {
	successor, err := t.config.GetChosen().AbortSplit(reason, t.getTime())
	if err != nil {
		return 0, err
	}
	t.Logger.Warn("aborting a split", "bucket", successor.Name, "reason", reason)
	return t.proposeSuccessor(ctx, successor)
}

// resolveOmittedChild runs after a later parent config has omitted the child. The split has either settled, and then the
// directory had recorded the child before, or it was aborted.
func (t *task) resolveOmittedChild(ctx context.Context) (time.Duration, error) {
	child, err := t.Directory.ReadConfig(ctx, t.config.PartitionID)
	switch {
	case err != nil:
		return 0, err
	case child != nil:
		return 0, t.Caller.Install(child)
	}
	return minRetryDelay, t.local.Discard(t.config.Version) // The next step finds nothing to do.
}

// settleSplit runs on the parent's sources. It omits the child once that no longer depends on the parent's config.
func (t *task) settleSplit(ctx context.Context) (time.Duration, error) {
	if delay := t.computeProposalDelay(t.config, t.config.GetAllSources()) - time.Since(t.transfer.startedAt); delay > 0 {
		return delay, nil
	}
	if child := t.config.GetCarriedChild(); t.transfer.checks.independentChildID != child.PartitionID {
		if err := t.publishChild(ctx, child); err != nil {
			return 0, err
		}
		t.transfer.checks.independentChildID = child.PartitionID
	}
	return t.proposeSuccessor(ctx, t.config.SettleSplit())
}

// publishChild returns once the directory has recorded the commit, and a majority of child has installed a config of its own.
func (t *task) publishChild(ctx context.Context, child *routing.Config) error {
	for _, config := range []*routing.Config{child, t.config} {
		if err := t.Directory.RecordConfig(ctx, config); err != nil {
			return err
		}
	}
	if t.Directory.GetConfig(child.PartitionID).Version != child.Version {
		return nil
	}
	return t.confirmInstalled(ctx, child)
}

// settleSplitDuringMove is settleSplit beside a pending source, which may wait for its window for hours. It watches the
// move while the split cannot settle.
func (t *task) settleSplitDuringMove(ctx context.Context) (time.Duration, error) {
	delay, err := t.settleSplit(ctx)
	if err != nil {
		_, abortErr := t.watchMove(ctx)
		err = errors.Join(err, abortErr)
	}
	return delay, err
}

// trimSource runs on the parent's sources after a split has settled. It removes one batch of the child's keys.
func (t *task) trimSource(context.Context) (_ time.Duration, err error) {
	t.trimPosition, err = t.local.TrimRows(t.config, t.trimPosition)
	return trimInterval, err
}
