// Package consensus holds the decisions of the proposers and acceptors that order the writes of a key (R7). It performs
// no I/O: package replica stores what an acceptor grants, and package coordinator sends what a proposer asks.
package consensus

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// slotCount makes it rare that another key takes a slot between a write's token and its put.
	slotCount = 1 << 16
	lockCount = 64
)

// SlotIndex identifies the promise slot of a key.
type SlotIndex uint32

// slot is the promise of all instances of all keys with one hash. Partitions share slots, so it has no config version.
type slot struct {
	round, nonce  uint64
	unsyncedCount uint32 // Of the accepts between BeginAccept and EndAccept.
}

func (s *slot) isAbove(ballot paxos.Ballot) bool {
	return s.round > ballot.Round || s.round == ballot.Round && s.nonce > ballot.Nonce
}

// PromiseTable holds one node's promises (W1), and counts the rounds of its proposers. It is safe for concurrent use,
// and its zero value holds no promise.
//
// A promise need not be durable (W2): a restarted source votes only under a later config version (R11), all of whose
// ballots are above the lost ones. So a source must refuse a ballot whose config version is not that of the request's fence.
type PromiseTable struct {
	highestRound atomic.Uint64
	locks        [lockCount]sync.Mutex
	slots        [slotCount]slot
}

// FindSlot returns the slot of key. bucketID is that of the whole bucket, so that a split does not change the result.
func FindSlot(bucketID routing.PartitionID, key string) SlotIndex {
	return SlotIndex((xxhash.Sum64String(key) + uint64(bucketID)) % slotCount)
}

// PromiseResult is the outcome of PromiseTable.Promise.
type PromiseResult uint8

// Values of PromiseResult.
const (
	// PromiseRefused means that the slot holds a higher ballot.
	PromiseRefused PromiseResult = iota
	// PromiseNeedsSync means that the ballot is promised, but an earlier accept of the slot is not visible yet. The source
	// may report the promise only with a value that it reads after all updates that have begun are visible.
	PromiseNeedsSync
	// PromiseGranted means that every value accepted below the ballot is visible.
	PromiseGranted
)

// Promise handles a prepare message. The source reads the accepted value after this call.
func (t *PromiseTable) Promise(index SlotIndex, ballot paxos.Ballot) PromiseResult {
	t.ObserveRound(ballot.Round)
	s, lock := &t.slots[index], &t.locks[index%lockCount]
	lock.Lock()
	defer lock.Unlock()
	if s.isAbove(ballot) {
		return PromiseRefused
	}
	if s.round, s.nonce = ballot.Round, ballot.Nonce; s.unsyncedCount > 0 {
		return PromiseNeedsSync
	}
	return PromiseGranted
}

// BeginAccept handles an accept message for an open instance whose value has the ballot accepted, or the zero ballot if
// it has none. The source calls it under the log's append lock. After true, it appends the value, and calls EndAccept
// once that is visible or has been rolled back.
func (t *PromiseTable) BeginAccept(index SlotIndex, ballot, accepted paxos.Ballot) (isGranted bool) {
	t.ObserveRound(max(ballot.Round, accepted.Round))
	s, lock := &t.slots[index], &t.locks[index%lockCount]
	lock.Lock()
	defer lock.Unlock()
	if s.isAbove(ballot) || ballot.IsBelow(accepted) {
		return false
	}
	s.unsyncedCount++
	return true
}

// EndAccept follows each BeginAccept that has returned true.
func (t *PromiseTable) EndAccept(index SlotIndex) {
	lock := &t.locks[index%lockCount]
	lock.Lock()
	defer lock.Unlock()
	t.slots[index].unsyncedCount--
}

// GetPromise returns the promise of a slot as a ballot of configVersion.
func (t *PromiseTable) GetPromise(index SlotIndex, configVersion uint64) paxos.Ballot {
	s, lock := &t.slots[index], &t.locks[index%lockCount]
	lock.Lock()
	defer lock.Unlock()
	return paxos.Ballot{ConfigVersion: configVersion, Round: s.round, Nonce: s.nonce}
}

// Merge adds the promises of other, which no longer changes. A simulation restores a machine's memory with it.
func (t *PromiseTable) Merge(other *PromiseTable) {
	t.ObserveRound(other.GetHighestRound())
	for index := range SlotIndex(slotCount) {
		if promise := other.GetPromise(index, 0); promise.Round != 0 {
			t.Promise(index, promise)
		}
	}
}

// GetHighestRound returns the highest round that the node has drawn, promised or observed.
func (t *PromiseTable) GetHighestRound() uint64 { return t.highestRound.Load() }

// ObserveRound puts the rounds of later calls of DrawBallot above round.
func (t *PromiseTable) ObserveRound(round uint64) {
	for current := t.highestRound.Load(); current < round && !t.highestRound.CompareAndSwap(current, round); {
		current = t.highestRound.Load()
	}
}

// DrawBallot returns a new ballot for a proposer of this node. Its nonce is not 0.
func (t *PromiseTable) DrawBallot(configVersion uint64) paxos.Ballot {
	return paxos.Ballot{ConfigVersion: configVersion, Round: t.highestRound.Add(1), Nonce: rand.Uint64() | 1}
}
