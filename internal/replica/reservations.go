package replica

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/wire"
)

// reservationTable holds the highest reserved timestamp of each key (R5). Keys share slots, which can only raise a
// timestamp, so memory is fixed. Only the highest of all reservations outlives the process, in the high-water mark, and
// reaches other nodes, in feed pages. It then applies to every key, as the floor.
type reservationTable struct {
	slots [1 << 13]atomic.Uint64
	floor atomic.Uint64
}

// reserveTimestamp reserves query.Reserve for the query's key and returns the previous reservation. The slot does not
// depend on the bucket ID, which a split changes.
func (t *reservationTable) reserveTimestamp(query *wire.VersionQuery) uint64 {
	return max(storage.RaiseWord(&t.slots[xxh3.HashString(query.Key)%uint64(len(t.slots))], query.Reserve), t.floor.Load())
}

// InheritReservation reserves timestamp for every key, together with all that the high-water mark has recorded.
func (r *Registry) InheritReservation(timestamp uint64) error {
	highest, err := r.store.RaiseReservation(timestamp)
	storage.RaiseWord(&r.reservations.floor, highest)
	return err
}
