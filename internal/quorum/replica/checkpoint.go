package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A machine that is restored with its memory keeps its mark and its incarnation, and soon assigns the lost feed sequences
// again. But its checkpoint for a peer advances only with that peer's answer, so the peer's evidence does not expire (R11).

const (
	// checkpointPrefix + node ID is the record of the wire.CheckpointState for that peer.
	checkpointPrefix = "checkpoint/"
	// maxEarlierWitnessedCount is the number of reboots of a peer that its checkpoint outlasts.
	maxEarlierWitnessedCount = 16
)

// UpdateCheckpoints applies the state that a peer has sent, and returns this node's durable state for that peer. received
// may be outdated, or have only a NodeID. If it proves a restore, the node stops. A nearly full disk stores no change.
func (r *Registry) UpdateCheckpoints(received *wire.CheckpointState) (*wire.CheckpointState, error) {
	state, key, isNearlyFull := new(wire.CheckpointState), checkpointPrefix+string(received.NodeID), r.store.IsNearlyFull()
	var isRestored bool
	err := r.store.Update(func(transaction *storage.Transaction) error {
		value, err := transaction.GetRecord(key)
		if err == nil && len(value) > 0 {
			_, err = state.UnmarshalMsg(value)
		}
		if err != nil {
			return err
		}
		if state.Offered.Incarnation != r.identity.Incarnation {
			state.NodeID, state.Offered, state.ReturnedSequence = r.nodeID, wire.Checkpoint{Incarnation: r.identity.Incarnation}, 0
		}
		if received.Contradicts(state.GetOffer()) {
			r.isSnapshotRestored.Store(true)
			isRestored = true
			return nil
		}
		for _, checkpoint := range append([]wire.Checkpoint{received.Witnessed}, received.EarlierWitnessed...) {
			r.recordRestoreIfProven(transaction, checkpoint.Incarnation, checkpoint.Sequence)
		}
		if next := advanceCheckpoints(*state, received, transaction.GetLastSequence()); !reflect.DeepEqual(next, *state) && !isNearlyFull {
			*state = next
			transaction.PutRecord(key, wire.Encode(state))
		}
		return nil
	})
	if isRestored {
		err = errors.Join(fmt.Errorf("%w: node %s has seen a later state", continuity.ErrRolledBack, received.NodeID), err)
		r.DeclareRestored(err)
	}
	return state, err
}

// DeclareRestored ends all votes, and fails the store with cause. The next start counts the disk as lost.
func (r *Registry) DeclareRestored(cause error) {
	r.isSnapshotRestored.Store(true)
	r.store.DeclareLost(fmt.Errorf("%w. Start it again, so that it refills from its peers", cause))
}

// advanceCheckpoints returns the successor of state. lastSequence is that of this node's feed.
func advanceCheckpoints(state wire.CheckpointState, received *wire.CheckpointState, lastSequence uint64) wire.CheckpointState {
	if received.Witnessed == state.Offered {
		state.ReturnedSequence = state.Offered.Sequence
	}
	if state.ReturnedSequence == state.Offered.Sequence && lastSequence > state.Offered.Sequence {
		state.Offered.Sequence, state.Offered.Nonce = lastSequence, rand.Uint64()
	}
	// The reply that shows a restored peer the evidence may be lost, so its checkpoint must not replace that evidence.
	if received.Offered.Sequence > 0 && !state.Contradicts(received.GetOffer()) {
		if state.Witnessed.Sequence > 0 && state.Witnessed.Incarnation != received.Offered.Incarnation {
			earlier := slices.DeleteFunc(append([]wire.Checkpoint{state.Witnessed}, state.EarlierWitnessed...),
				func(checkpoint wire.Checkpoint) bool { return checkpoint.Incarnation == received.Offered.Incarnation })
			state.EarlierWitnessed = earlier[:min(len(earlier), maxEarlierWitnessedCount)]
		}
		state.Witnessed = received.Offered
	}
	return state
}
