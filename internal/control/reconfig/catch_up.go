package reconfig

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
)

// getEarlierCatchUp returns the result of catchUpForCommit under an earlier version of this step, or nil.
func (t *task) getEarlierCatchUp() *catchUpResult {
	if result := t.transfer.catchUp.Load(); result != nil && result.configVersion < t.config.Version {
		return result
	}
	return nil
}

// ensureCaughtUp is catchUpForCommit, unless that has succeeded under an earlier version of this step.
func (t *task) ensureCaughtUp(ctx context.Context) (replication.Verification, error) {
	if result := t.getEarlierCatchUp(); result != nil {
		return result.verification, nil
	}
	return t.catchUpForCommit(ctx)
}

// catchUpForCommit establishes this source's part of R9: it syncs from voters that form a majority of the old set and,
// if it is joining, verifies itself against those same sources. It continues a call that a new version has interrupted.
// A call that has waited for the step's first success returns that result.
func (t *task) catchUpForCommit(ctx context.Context) (verification replication.Verification, err error) {
	previous := t.transfer.catchUp.Load()
	select {
	case t.transfer.catchUpLock <- struct{}{}:
		defer func() { <-t.transfer.catchUpLock }()
	case <-ctx.Done():
		return verification, ctx.Err()
	}
	if result := t.transfer.catchUp.Load(); result != nil && result != previous {
		return result.verification, nil
	}
	voters := routing.Set(t.transfer.syncedVoters.Load())
	evidence, err := t.Puller.SyncUntil(ctx, t.local, t.config, t.config.GetOldSet()&^voters, func(evidence routing.SyncEvidence) bool {
		evidence.Voters |= voters
		return t.config.HasCaughtUp(evidence)
	})
	voters |= evidence.Voters & t.config.GetOldSet()
	if err == nil && t.config.Sources[t.ownIndex].State == routing.StateJoining {
		verification, err = t.verifyCopy(ctx, voters)
	}
	if peer.GetNewerConfig(t.config, err) == nil {
		voters = 0 // The next call pulls again, and can replace a source that has failed.
	}
	t.transfer.syncedVoters.Store(uint32(voters))
	if err == nil {
		t.transfer.catchUp.CompareAndSwap(nil, &catchUpResult{t.config.Version, verification})
	}
	return verification, err
}

// verifyCopy finishes the verifications of this source against sources, and returns the sum of all verifications of this step.
func (t *task) verifyCopy(ctx context.Context, sources routing.Set) (total replication.Verification, err error) {
	t.setPhase("verify")
	var group errgroup.Group
	verifications := t.transfer.verifications
	for index := range sources.All() {
		verification := cmp.Or(verifications[index], new(replication.Verification))
		if verifications[index] = verification; !verification.IsDone {
			group.Go(func() error { return t.Puller.Verify(ctx, t.local, t.config, index, verification) })
		}
	}
	err = group.Wait()
	for _, result := range verifications {
		if total.GapCount += result.GapCount; result.IsDone {
			total.EntryCount, total.Fingerprint = total.EntryCount+result.EntryCount, result.Fingerprint
		}
	}
	return total, err
}
