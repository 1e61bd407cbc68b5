package peer

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
)

// maxConfirmationCount bounds the confirmations in progress, each of which holds a small body.
const maxConfirmationCount = 2048

// confirmation is a version query that no goroutine waits for.
type confirmation struct {
	round   VersionRound
	caller  *Caller
	version object.Version
	done    func(isConfirmed bool)
	isDone  atomic.Bool
}

// StartConfirmation is the common case of R4, without blocking: this node is a voter that holds version undamaged, and
// asks one peer with which it forms a quorum. If it returns true, it calls done once, which must not block. isConfirmed
// means that this peer is a voter and holds the same version. A slow peer, or any other answer, confirms nothing, and
// the caller must then use CollectVersions.
func (c *Caller) StartConfirmation(config *routing.Config, key string, version object.Version, done func(isConfirmed bool)) (isStarted bool) {
	quorum, own := c.SelectQuorum(config), routing.NewSet(config.FindIndex(c.NodeID))
	if quorum&own == 0 || quorum.Count() != 2 || !config.HasQuorum(quorum) || c.confirmationCount.Load() >= maxConfirmationCount {
		return false
	}
	pending := &confirmation{round: VersionRound{Config: config, Key: key}, caller: c, version: version, done: done}
	c.confirmationCount.Add(1)
	for index := range (quorum &^ own).All() {
		c.getVersionQueue(config.Sources[index].Address).addWaiter(versionWaiter{round: &pending.round, index: index, confirmation: pending})
	}
	return true
}

// finish reports the first result, and ignores a later one.
func (c *confirmation) finish(result versionResult) {
	if c.isDone.CompareAndSwap(false, true) {
		c.caller.confirmationCount.Add(-1)
		c.done(result.isVoter && !result.answer.IsDamaged && result.answer.Version == c.version)
	}
}

// armHedgeTimer makes checkBatchDelay run at hedgeAt or earlier. An answer does not stop the timer, so a busy queue
// sets it once per hedge delay, not once per read. The caller holds the mutex.
func (q *versionQueue) armHedgeTimer() {
	switch {
	case q.isTimerArmed:
	case q.hedgeTimer == nil:
		q.hedgeTimer = time.AfterFunc(time.Until(q.hedgeAt), q.checkBatchDelay)
	default:
		q.hedgeTimer.Reset(time.Until(q.hedgeAt))
	}
	q.isTimerArmed = true
}

// checkBatchDelay ends every confirmation of the queue if the batch in flight has exceeded the hedge delay.
func (q *versionQueue) checkBatchDelay() {
	q.mutex.Lock()
	q.isTimerArmed = false
	var abandoned []*confirmation
	if q.isSlow = len(q.batch) > 0 && !time.Now().Before(q.hedgeAt); q.isSlow {
		for _, waiters := range [...][]versionWaiter{q.batch, q.waiters} {
			for _, waiter := range waiters {
				if waiter.confirmation != nil {
					abandoned = append(abandoned, waiter.confirmation)
				}
			}
		}
	} else if len(q.batch) > 0 {
		q.armHedgeTimer()
	}
	q.mutex.Unlock()
	for _, pending := range abandoned {
		pending.finish(versionResult{})
	}
}
