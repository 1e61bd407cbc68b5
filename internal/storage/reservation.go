package storage

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// reservationLifetime ends the reservation of a write that has failed elsewhere or was abandoned.
const reservationLifetime = 10 * time.Second

type reservationKey struct {
	source routing.SourceID
	key    string
}

// reservation is free space that is kept for the entry which replaces base.
type reservation struct {
	base      object.Version
	byteCount int64
	expiry    *time.Timer
}

// reservationTable is in memory only. No safety rule depends on it.
type reservationTable struct {
	mutex     sync.Mutex
	byKey     map[reservationKey]*reservation
	byteCount atomic.Int64
}

// removeReservation requires the mutex.
func (r *reservationTable) removeReservation(key reservationKey) {
	if held := r.byKey[key]; held != nil {
		held.expiry.Stop()
		r.byteCount.Add(-held.byteCount)
		delete(r.byKey, key)
	}
}

// ReserveSpace keeps byteCount bytes from the writes of other keys, up to ClassQuorum. It renews a reservation that key has.
// It returns CodeDiskFull unless the transaction's class has that space beside all other reservations.
func (t *Transaction) ReserveSpace(source routing.SourceID, key string, base object.Version, byteCount int64) error {
	table, tableKey := &t.store.space.reservations, reservationKey{source, key}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	created, addedBytes := &reservation{base: base, byteCount: byteCount}, byteCount
	if held := table.byKey[tableKey]; held != nil {
		if created.byteCount, addedBytes = max(byteCount, held.byteCount), byteCount-held.byteCount; base.IsBelow(held.base) {
			created.base = held.base
		}
	}
	if addedBytes > 0 {
		if err := t.checkUnreservedSpace(ClassBody, addedBytes, table.byteCount.Load()); err != nil {
			return err
		}
	}
	if table.removeReservation(tableKey); table.byKey == nil {
		table.byKey = map[reservationKey]*reservation{}
	}
	table.byKey[tableKey], t.hasReservation = created, true
	table.byteCount.Add(created.byteCount)
	created.expiry = time.AfterFunc(reservationLifetime, func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if table.byKey[tableKey] == created {
			table.removeReservation(tableKey)
		}
	})
	return nil
}

// SelectReservation lets the transaction's operations, until the next call, use reserved space if key has a reservation.
func (t *Transaction) SelectReservation(source routing.SourceID, key string) {
	table := &t.store.space.reservations
	if t.hasReservation = false; table.byteCount.Load() == 0 {
		return
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	t.hasReservation = table.byKey[reservationKey{source, key}] != nil
}

// ReleaseSpace ends the reservation of the key of stored, if that entry is above its base.
func (t *Transaction) ReleaseSpace(source routing.SourceID, stored *object.Entry) {
	table, tableKey := &t.store.space.reservations, reservationKey{source, stored.Key}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if held := table.byKey[tableKey]; held != nil && held.base.IsBelow(stored.Version) {
		table.removeReservation(tableKey)
	}
}

// CancelReservation ends the reservation of key, unless another write has raised it above base or byteCount.
func (s *Store) CancelReservation(source routing.SourceID, key string, base object.Version, byteCount int64) {
	table, tableKey := &s.space.reservations, reservationKey{source, key}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if held := table.byKey[tableKey]; held != nil && held.base == base && held.byteCount == byteCount {
		table.removeReservation(tableKey)
	}
}
