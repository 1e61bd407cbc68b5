package reconfig

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
)

// transferState is the progress of one step of a move or a split. The tasks of all config versions with the same sources
// share it, so that changes of settings cannot restart the step forever. Those versions have the same quorums, so evidence
// from one of them is as good as evidence whose proposal was delayed (R9).
type transferState struct {
	startedAt time.Time

	// Used by the bucket's step only.
	lastIncomingAt     time.Time // When the incoming source last answered.
	isReadyForJoint    bool      // The child's sources have caught up, and the directory has recorded the split.
	isRebuildConfirmed bool
	checks             proposalChecks

	syncedVoters atomic.Uint32                 // The routing.Set of a catch-up that a new version has interrupted.
	catchUp      atomic.Pointer[catchUpResult] // The first success of catchUpForCommit since the last failure.

	catchUpLock   chan struct{}
	verifications map[int]*replication.Verification // By source index. Guarded by catchUpLock.
}

// proposalChecks holds the results of the checks that precede the step's proposal.
type proposalChecks struct {
	caughtUpSources          routing.Set
	areDestinationsConfirmed bool
	isBackfillLate           bool                // The backfill has timed out, so the next proposal extends the window.
	independentChildID       routing.PartitionID // The child that no longer depends on its parent's config (R14).
}

type catchUpResult struct {
	configVersion uint64
	verification  replication.Verification
}

// discardEvidence makes the next attempt of a failed step ask all nodes again, because they may have failed too.
func (s *transferState) discardEvidence() {
	s.checks = proposalChecks{}
	s.catchUp.Store(nil)
}

// selectTransferState returns the state for a task of config. previous may be nil.
func selectTransferState(previous *task, config *routing.Config) *transferState {
	if previous != nil && previous.config.IsSameStep(config) {
		return previous.transfer
	}
	now := time.Now()
	return &transferState{startedAt: now, lastIncomingAt: now, catchUpLock: make(chan struct{}, 1), verifications: map[int]*replication.Verification{}}
}
