package replica

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/wire"
)

// reservationTable holds the highest reserved timestamp of each key (R5). Keys share slots, which can only raise a
// timestamp, so memory is fixed.
type reservationTable [1 << 13]atomic.Uint64

// reserve raises the slot of the query's key to query.Reserve and returns its previous value.
func (t *reservationTable) reserve(query *wire.VersionQuery) uint64 {
	slot := &t[xxh3.HashStringSeed(query.Key, uint64(query.BucketID))%uint64(len(t))]
	for {
		if previous := slot.Load(); previous >= query.Reserve || slot.CompareAndSwap(previous, query.Reserve) {
			return previous
		}
	}
}

// AnswerQuery returns this node's version of one key.
func (r *Registry) AnswerQuery(query *wire.VersionQuery) wire.VersionAnswer {
	replica := r.GetReplica(query.BucketID)
	if replica == nil {
		return wire.VersionAnswer{Code: wire.CodeUnknownBucket}
	}
	stored, err := replica.GetEntry(query.ConfigVersion, query.Key)
	if err != nil {
		status := wire.GetStatus(err)
		return wire.VersionAnswer{Code: status.Code, Config: status.Config}
	}
	return wire.VersionAnswer{Version: stored.Version, IsDamaged: stored.IsDamaged, Reserved: r.reservations.reserve(query)}
}
