package replica

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The store classifies each write by its content. This file names the writes whose purpose entitles them to more space.

// getPushClass returns the least class of the entry that a coordinator sends.
func getPushClass(request *wire.ReplicateRequest) storage.WriteClass {
	switch {
	case request.PartitionID == routing.SystemBucketID:
		return storage.ClassControl
	case request.MayUseReserve:
		return storage.ClassQuorum
	}
	return storage.ClassBody
}

// getAcceptClass returns the least class of the chunks that a source fetches to accept the value of request.
func getAcceptClass(request *wire.InstancePaxosRequest) storage.WriteClass {
	if request.MayUseReserve {
		return storage.ClassQuorum
	}
	return storage.ClassBody
}

// getImportClass returns the least class of the entry of key, or of a chunk if key is empty, that this node pulls from a feed.
func (r *Registry) getImportClass(config *routing.Config, key string) storage.WriteClass {
	if config.PartitionID == routing.SystemBucketID || strings.HasPrefix(key, object.HistoryPrefix) {
		return storage.ClassControl
	}
	// A source lets a move end only once it has synced (R9). A recovery selects the entries that may use the reserve.
	if own := config.FindSource(r.nodeID); own != nil && own.State == routing.StateActive && !own.IsRecovering && config.IsJoint() {
		return storage.ClassQuorum
	}
	return storage.ClassBody
}

// ImportOfClass is Import for items that may use the space of class.
func (r *Replica) ImportOfClass(version uint64, origin wire.Cursor, class storage.WriteClass, items ...Item) error {
	return r.applyItems(version, origin, items, func(config *routing.Config, key string) storage.WriteClass {
		return max(class, r.registry.getImportClass(config, key))
	})
}

// CheckImportSpace returns CodeDiskFull if one of rows has a body that this node should not fetch.
func (r *Registry) CheckImportSpace(config *routing.Config, rows []*wire.FeedRow) error {
	for _, row := range rows {
		if row.Size > 0 && !r.store.HasSpace(r.getImportClass(config, row.Key)) {
			return r.createDiskFullError()
		}
	}
	return nil
}

// CheckFreeSpace returns CodeDiskFull if this node must refuse chunks from coordinators.
func (r *Registry) CheckFreeSpace() error {
	if r.store.IsNearlyFull() {
		return r.createDiskFullError()
	}
	return nil
}

// CheckChunkSpace returns CodeDiskFull if this node should not fetch chunkCount chunks of class for an entry. Chunks that
// may use the reserve must all fit, because some of them alone would only spend it. The last may be short.
func (r *Registry) CheckChunkSpace(class storage.WriteClass, chunkCount int) error {
	if r.store.IsNearlyFull() && (class == storage.ClassBody || r.store.GetSpareBytes(class) < int64(chunkCount-1)*object.ChunkSize) {
		return r.createDiskFullError()
	}
	return nil
}

func (r *Registry) createDiskFullError() error {
	return wire.NewError(wire.CodeDiskFull, "the disk of node %s is nearly full", r.nodeID)
}

// minUnreservedBytes is the spare space below which a promise must reserve the space of its write, which a version query
// cannot. It exceeds the puts that three coordinators admit at once.
const minUnreservedBytes = 1 << 30

func (r *Registry) needsReservations() bool {
	return r.store.GetSpareBytes(storage.ClassBody) < minUnreservedBytes
}

// lacksSpace reports whether the write that query announces should not be started. held is the entry of its key.
func (r *Registry) lacksSpace(query *wire.VersionQuery, held *storage.Stored) bool {
	return query.Write != wire.WriteNothing && query.PartitionID != routing.SystemBucketID &&
		!r.store.HasSpace(storage.ClassifyWrite(query.Write, held.IsLive()))
}

// checkVoteSpace classifies one phase of R7. A vote may use the reserve only if its quorum needs it: only the key's entry
// removes the instance, and a nearly full source may never store that. So the vote of a delete gets no more space than its tombstone.
// A promise reserves the space of the accepted value and of the entry, because a put that fails later has an unknown outcome.
// isLive describes the key's entry, and hasValue the instance.
func (r *Replica) checkVoteSpace(transaction *storage.Transaction, sourceID routing.SourceID, request *wire.InstancePaxosRequest, isLive, hasValue bool, bodySize int) error {
	class := storage.ClassBody
	switch {
	case r.partitionID == routing.SystemBucketID:
		class = storage.ClassControl
	case request.MayUseReserve && isLive && (request.Value == nil && request.IsDelete || request.Value != nil && wire.GetWriteKind(request.Value) == wire.WriteTombstone):
		class = storage.ClassDelete
	case request.MayUseReserve:
		class = storage.ClassQuorum
	case request.Value != nil:
		class = storage.ClassifyWrite(wire.GetWriteKind(request.Value), isLive)
	case hasValue: // The proposer may have to complete an accepted value.
		class = storage.ClassQuorum
	}
	transaction.AllowClass(class)
	transaction.SelectReservation(sourceID, request.Key)
	if err := transaction.CheckSpace(class, int64(bodySize)); err != nil || request.Value != nil || request.BodySize == 0 {
		return err
	}
	return transaction.ReserveSpace(sourceID, request.Key, request.Base, computeReservedBytes(request))
}

// cancelReservation ends the reservation that checkVoteSpace has made for the promise of request.
func (r *Replica) cancelReservation(request *wire.InstancePaxosRequest) {
	if durable := r.durable.Load(); durable != nil {
		r.registry.store.CancelReservation(durable.SourceID, request.Key, request.Base, computeReservedBytes(request))
	}
}

func computeReservedBytes(request *wire.InstancePaxosRequest) int64 {
	return 2 * (int64(request.BodySize) + entryOverheadBytes)
}

// entryOverheadBytes estimates what an entry and a promise take in the log and the index, beyond the body.
const entryOverheadBytes = 2 << 10
