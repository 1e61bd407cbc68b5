package wire

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Checkpoint CheckpointState
//msgp:ignore CheckpointOffer

// Checkpoint is a point in one node's history that a peer stores. The node can later tell whether its history includes it (R11).
type Checkpoint struct {
	Incarnation routing.Incarnation
	Sequence    uint64 // The node's last feed sequence.
	Nonce       uint64 // Distinguishes two histories that have reached the same Sequence.
}

// CheckpointState is what a node stores for one peer. It is also the request and the reply of MethodExchangeCheckpoints.
type CheckpointState struct {
	NodeID routing.NodeID // Of the node that stores or sends the state.
	// Offered is the node's last checkpoint for the peer. It is replaced only after the peer has returned it.
	Offered Checkpoint
	// ReturnedSequence is that of the last checkpoint of Offered.Incarnation that the peer has returned.
	ReturnedSequence uint64
	Witnessed        Checkpoint // The peer's last checkpoint.
	// EarlierWitnessed holds the last checkpoints of the peer's other incarnations, newest first. A snapshot can restore any of them.
	EarlierWitnessed []Checkpoint
}

// CheckpointOffer is the part of a CheckpointState that describes the history of one incarnation of its node.
type CheckpointOffer struct {
	Offered          Checkpoint
	ReturnedSequence uint64
}

// GetOffer returns the offer of the state's own incarnation.
func (s *CheckpointState) GetOffer() CheckpointOffer {
	return CheckpointOffer{s.Offered, s.ReturnedSequence}
}

// Contradicts reports whether the state's node has witnessed a checkpoint that has the incarnation of offer, but is not in
// the history that led to offer.
func (s *CheckpointState) Contradicts(offer CheckpointOffer) bool {
	isExcluded := func(checkpoint Checkpoint) bool {
		return checkpoint.Incarnation == offer.Offered.Incarnation && checkpoint.Sequence > offer.ReturnedSequence && checkpoint != offer.Offered
	}
	return isExcluded(s.Witnessed) || slices.ContainsFunc(s.EarlierWitnessed, isExcluded)
}
