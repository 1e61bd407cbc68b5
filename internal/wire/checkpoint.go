package wire

import "github.com/reelhouse/reelstore/internal/routing"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Checkpoint CheckpointState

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

// Excludes reports whether checkpoint has the incarnation of the state's node, but is not in the history that led to the state.
func (s *CheckpointState) Excludes(checkpoint Checkpoint) bool {
	return checkpoint.Incarnation == s.Offered.Incarnation && checkpoint.Sequence > s.ReturnedSequence && checkpoint != s.Offered
}
