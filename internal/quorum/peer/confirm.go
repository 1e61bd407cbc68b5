package peer

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
)

const (
	// maxConfirmationCount bounds the confirmations in progress. Each counts once more for every bytesPerConfirmation of
	// the body that waits for it.
	maxConfirmationCount = 4096
	bytesPerConfirmation = 32 << 10
)

// VersionsHandler receives the result of a Confirmation, once, and must not block.
type VersionsHandler interface {
	// HandleVersions receives what CollectVersions would return. Unless isComplete is set, there is no result, and the
	// operation must start again with CollectVersions.
	HandleVersions(versions consensus.Versions, isComplete bool)
}

// Confirmation is the common case of a round of version queries, for which no goroutine waits: Round.Known holds the
// answer of this node, which forms a quorum with one peer.
type Confirmation struct {
	Round    VersionRound
	Handler  VersionsHandler
	BodySize int64

	caller           *Caller
	own, firstPeer   routing.Set
	isHedged, isDone atomic.Bool
}

// StartConfirmation does not block. If it returns false, it has done nothing.
func (c *Caller) StartConfirmation(pending *Confirmation) (isStarted bool) {
	config, own := pending.Round.Config, pending.Round.Known.Voters
	quorum := c.SelectQuorum(config)
	if quorum&own == 0 || quorum.Count() != 2 || !config.HasQuorum(quorum) || c.confirmationCount.Load() >= maxConfirmationCount {
		return false
	}
	pending.caller, pending.own, pending.firstPeer = c, own, quorum&^own
	c.confirmationCount.Add(pending.getWeight())
	for index := range pending.firstPeer.All() {
		pending.askPeer(index)
	}
	return true
}

func (c *Confirmation) getWeight() int32 { return int32(1 + c.BodySize/bytesPerConfirmation) }

func (c *Confirmation) askPeer(index int) {
	c.caller.getVersionQueue(c.Round.Config.Sources[index].NodeID).addWaiter(versionWaiter{round: &c.Round, index: index, confirmation: c})
}

// sendHedge asks the third voter too. With any other number of voters it gives up, since a quorum may then need more peers.
func (c *Confirmation) sendHedge() {
	if c.isDone.Load() || c.isHedged.Swap(true) {
		return
	}
	others := c.Round.Config.GetPossibleVoters() &^ c.own &^ c.firstPeer
	if others.Count() != 1 || !c.Round.Config.HasQuorum(c.own|others) {
		c.finishRound(versionResult{})
		return
	}
	for index := range others.All() {
		c.askPeer(index)
	}
}

// finishRound reports the first result, and ignores a later one.
func (c *Confirmation) finishRound(result versionResult) {
	if c.isDone.Swap(true) {
		return
	}
	c.caller.confirmationCount.Add(-c.getWeight())
	versions := c.Round.Known
	if result.isVoter {
		versions.Add(result.index, &result.answer)
	}
	isComplete := versions.IsComplete(c.Round.Config, c.Round.IsRead)
	c.Handler.HandleVersions(versions, isComplete)
}

// armHedgeTimer has checkBatchDelay run when the oldest batch is due. An answer does not stop the timer, so a busy queue
// sets it once per hedge delay, not once per read. The caller holds the mutex.
func (q *versionQueue) armHedgeTimer() {
	switch {
	case q.isTimerArmed || len(q.batches) == 0:
		return
	case q.hedgeTimer == nil:
		q.hedgeTimer = time.AfterFunc(time.Until(q.batches[0].hedgeAt), q.checkBatchDelay)
	default:
		q.hedgeTimer.Reset(time.Until(q.batches[0].hedgeAt))
	}
	q.isTimerArmed = true
}

func appendConfirmations(confirmations []*Confirmation, waiters []versionWaiter) []*Confirmation {
	for _, waiter := range waiters {
		if waiter.confirmation != nil {
			confirmations = append(confirmations, waiter.confirmation)
		}
	}
	return confirmations
}

// checkBatchDelay hedges every confirmation of the queue if the oldest batch has exceeded the hedge delay.
func (q *versionQueue) checkBatchDelay() {
	q.mutex.Lock()
	q.isTimerArmed = false
	var delayed []*Confirmation
	if q.isSlow = len(q.batches) > 0 && !time.Now().Before(q.batches[0].hedgeAt); q.isSlow {
		for _, batch := range q.batches {
			delayed = appendConfirmations(delayed, batch.waiters)
		}
		delayed = appendConfirmations(delayed, q.waiters)
	} else {
		q.armHedgeTimer()
	}
	q.mutex.Unlock()
	for _, pending := range delayed {
		pending.sendHedge()
	}
}
