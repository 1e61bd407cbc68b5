package reconfig

import (
	"cmp"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/replication"
	"github.com/reelhouse/reelstore/internal/routing"
)

// transferState is the progress of one step of a move or a split. The tasks of all config versions with the same sources
// share it, so that changes of settings cannot restart the step forever. It holds no sync of R9.
type transferState struct {
	startedAt time.Time

	// Used by the bucket's step only.
	lastIncomingAt  time.Time // When the incoming source last answered.
	isReadyForJoint bool      // The child's sources have caught up, and the directory has recorded the split.

	verifyLock    chan struct{}
	verifications map[int]*replication.Verification // By source index. Guarded by verifyLock.
}

// selectTransferState returns the state for a task of config. previous may be nil.
func selectTransferState(previous *task, config *routing.Config) *transferState {
	if previous != nil && isSameStep(previous.config, config) {
		return previous.transfer
	}
	now := time.Now()
	return &transferState{startedAt: now, lastIncomingAt: now, verifyLock: make(chan struct{}, 1), verifications: map[int]*replication.Verification{}}
}

// isSameStep compares each source's ID, incarnation and state, which an abort, a restart or the next step changes.
func isSameStep(first, second *routing.Config) bool {
	first, second = cmp.Or(first.GetChildView(), first), cmp.Or(second.GetChildView(), second)
	return first.Epoch == second.Epoch && slices.Equal(first.Sources, second.Sources)
}
