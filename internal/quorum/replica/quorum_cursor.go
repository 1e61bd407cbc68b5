package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// RecordPeerSync records that another source holds every row of this one through sequence, or a higher version. peer has that
// source's ID and incarnation. Both must have held the rows before they installed a successor of config. If the two form a quorum,
// the rows are then as durable as acknowledged writes, and a listing need not write them back (R4).
func (r *Replica) RecordPeerSync(config *routing.Config, peer wire.Cursor, sequence uint64) {
	ownIndex := config.FindIndex(r.registry.nodeID)
	peerIndex := slices.IndexFunc(config.Sources, func(source routing.Source) bool { return source.ID == peer.SourceID })
	if peerIndex < 0 || config.IsSplitting() || config.IsView() || !r.registry.IsVoter(config) ||
		!config.IsVoter(peerIndex, routing.Standing{Incarnation: peer.Incarnation}) || !config.HasQuorum(routing.NewSet(ownIndex)|routing.NewSet(peerIndex)) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ownID := config.Sources[ownIndex].ID; r.GetConfig().Version == config.Version && r.getQuorumSequenceLocked(ownID) < sequence {
		r.resetStaleCursors(ownID)
		r.cursors.QuorumCursor = wire.Cursor{SourceID: ownID, Incarnation: r.registry.identity.Incarnation, Sequence: sequence, Head: sequence}
		r.areCursorsDirty = true
	}
}

// getQuorumSequence returns wire.ScanReply.QuorumSequence.
func (r *Replica) getQuorumSequence(sourceID routing.SourceID) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getQuorumSequenceLocked(sourceID)
}

func (r *Replica) getQuorumSequenceLocked(sourceID routing.SourceID) uint64 {
	return GetResumeSequence(r.cursors.QuorumCursor, sourceID, r.registry.identity)
}
