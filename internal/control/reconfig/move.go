package reconfig

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A window is extended when backfill is lateTolerance behind it, by at least minExtension.
	lateTolerance = 2 * time.Second
	minExtension  = 10 * time.Second
	// A source that waits for its window pulls again at this interval, so that little is left when the window opens.
	scheduledSyncInterval = 2 * time.Second
	// minEvidenceTimeout bounds the first MethodSync. The next one repeats the page that it has interrupted, and so gets
	// twice as long as it took.
	minEvidenceTimeout = 10 * time.Second
	watchCount         = 5 // Probes of the incoming source per abort timeout.
)

// backfillSource runs on a pending source: it copies the bucket, waits for the window and proposes the joint config.
func (t *task) backfillSource(ctx context.Context) (time.Duration, error) {
	if correction, _ := t.findCorrection(ctx, false); correction != nil { // After an error, checkDestinations checks again.
		return t.proposeSuccessor(ctx, correction)
	}
	config := t.config
	isDue := func(now int64) bool { return max(now, config.Move.RequestedAt) >= config.Move.ScheduledAt } // An immediate move waits for no clock.
	if now := t.getTime(); isDue(now) && t.getEarlierCatchUp() != nil {
		return t.proposeSuccessor(ctx, config.EnterJoint(now))
	}
	untilWindow := time.Duration(config.Sources[t.ownIndex].WriteFrom - t.getTime())
	if t.transfer.checks.isBackfillLate && untilWindow <= 0 { // A change of settings has won the version of the extension.
		return t.proposeWindowExtension(ctx)
	}
	syncContext, cancel := context.WithTimeout(ctx, max(untilWindow, 0)+lateTolerance)
	defer cancel()
	_, err := t.catchUpForCommit(syncContext)
	now := t.getTime()
	switch {
	case err != nil && ctx.Err() == nil && syncContext.Err() != nil:
		t.transfer.checks.isBackfillLate = true
		return t.proposeWindowExtension(ctx)
	case err != nil:
		return 0, err
	case !isDue(now):
		t.setPhase("scheduled")
		return min(time.Duration(config.Move.ScheduledAt-now), scheduledSyncInterval), nil
	}
	return t.proposeSuccessor(ctx, config.EnterJoint(now))
}

// proposeWindowExtension postpones the window of a move whose backfill is late.
func (t *task) proposeWindowExtension(ctx context.Context) (time.Duration, error) {
	now := t.getTime()
	return t.proposeSuccessor(ctx, t.config.ExtendWindow(now+max(int64(minExtension), 2*(now-t.config.Move.ScheduledAt))))
}

// commitMove runs on a joining source: it collects the evidence of R9 and proposes the new set.
func (t *task) commitMove(ctx context.Context) (time.Duration, error) {
	if t.config.IsRebuilding() && t.failureCount == 0 {
		_ = t.confirmRebuild(ctx) // The system bucket may fail during the copy. After an error, the proposal checks again.
	}
	record, err := t.collectCommitEvidence(ctx, t.config.Move)
	if err != nil {
		return 0, err
	}
	t.Logger.Info("committing a move", "bucket", t.config.Name, "from", record.From, "to", record.To, "verified_count", record.VerifiedCount, "gap_count", record.GapCount)
	return t.proposeSuccessor(ctx, t.config.CommitMove(record))
}

// collectCommitEvidence establishes R9, and returns record with the result.
func (t *task) collectCommitEvidence(ctx context.Context, record routing.MoveRecord) (routing.MoveRecord, error) {
	verification, err := t.ensureCaughtUp(ctx)
	if err == nil {
		checks := &t.transfer.checks
		err = t.gatherSyncs(ctx, t.config.GetNewSet()&t.config.GetPossibleVoters()&^checks.caughtUpSources, func(replies *peer.Replies[wire.Vote]) bool {
			checks.caughtUpSources |= replies.Voters
			return t.config.CanCommit(checks.caughtUpSources | routing.NewSet(t.ownIndex))
		})
	}
	record.EndedAt, record.VerifiedCount, record.GapCount, record.Fingerprint = t.getTime(), verification.EntryCount, verification.GapCount, verification.Fingerprint
	return record, err
}

// gatherSyncs asks the other sources in targets for their evidence at this version.
func (t *task) gatherSyncs(ctx context.Context, targets routing.Set, isComplete func(*peer.Replies[wire.Vote]) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go t.cancelIfSuperseded(ctx, cancel)
	requestedAt := time.Now()
	_, err := peer.Gather(ctx, t.Caller, peer.Request{Config: t.config, Targets: targets &^ routing.NewSet(t.ownIndex),
		Method: wire.MethodSync, Message: new(wire.NewFence(t.config)), Timeout: max(minEvidenceTimeout, 2*t.longestEvidenceWait)}, isComplete)
	t.longestEvidenceWait = max(t.longestEvidenceWait, time.Since(requestedAt))
	return err
}

// cancelIfSuperseded calls cancel once a later config is known. A silent source would otherwise delay the step after an
// abort by the evidence timeout, which doubles with each attempt.
func (t *task) cancelIfSuperseded(ctx context.Context, cancel context.CancelFunc) {
	for clock.Sleep(ctx, scheduledSyncInterval) == nil {
		if t.Directory.GetConfig(t.config.GetChosen().PartitionID).GetVersion() > t.config.Version {
			cancel()
		}
	}
}

// watchMove runs on the other sources: it aborts the move or the split if an incoming source stays unreachable.
func (t *task) watchMove(ctx context.Context) (time.Duration, error) {
	config, timeout := t.config, t.DeadTimeout
	moving := cmp.Or(config.GetChildView(), config)
	if moving.IsJoint() {
		timeout = t.AbortTimeout
	}
	interval := clock.AddJitter(min(timeout, t.AbortTimeout) / watchCount)
	if time.Since(t.transfer.startedAt) < interval/2 {
		return interval, nil
	}
	err := t.probeIncomingSources(ctx, moving)
	if err == nil {
		t.transfer.lastIncomingAt = time.Now()
	}
	if err == nil || time.Since(t.transfer.lastIncomingAt) < timeout {
		return interval, nil
	}
	if config.IsSplitting() {
		return t.abortSplit(ctx, fmt.Sprintf("a source of the child was unreachable for %s: %v", timeout, err))
	}
	successor, err := config.AbortMove(fmt.Sprintf("node %s was unreachable for %s", config.Move.To, timeout), t.getTime())
	if err != nil {
		return 0, err
	}
	t.Logger.Warn("aborting a move", "bucket", config.Name, "reason", successor.Move.AbortReason)
	return t.proposeSuccessor(ctx, successor)
}

// probeIncomingSources returns an error if an incoming source is unreachable. One that has restarted without its mark
// counts as unreachable while the joint config has no quorum, because its recovery may wait for a source that is down.
func (t *task) probeIncomingSources(ctx context.Context, config *routing.Config) error {
	replies, err := t.Caller.Probe(ctx, config, config.SelectStates(routing.StatePending, routing.StateJoining), nil)
	if err == nil && config.IsJoint() && replies.Voters != replies.Responders {
		_, err = t.Caller.Probe(ctx, config, config.GetPossibleVoters(),
			func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
	}
	return err
}
