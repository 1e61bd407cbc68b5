package storage

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file decides which writes may use which part of the free space. See journal/designs/full-disks.md.

// WriteClass orders writes by how much of the reserve they may use, from least to most.
type WriteClass uint8

const (
	// ClassBody is an upload or an import of a body or a chunk.
	ClassBody WriteClass = iota
	// ClassMetadata is an entry without a body that frees nothing, such as the tombstone of an absent key.
	ClassMetadata
	// ClassQuorum is a write without which a read or a conditional write cannot finish, or the repair of damage.
	ClassQuorum
	// ClassDelete is a tombstone that replaces a live entry.
	ClassDelete
	// ClassControl is a record, a config or an entry of the directory.
	ClassControl
	// ClassReclaim is a removal or a relocation. What it leaves is for flushes of the index and for Open.
	ClassReclaim
)

var writeClassNames = [...]string{"uploads", "entries that free no space", "write-backs", "deletes", "config changes", "compaction"}

// ClassifyWrite returns the class of an entry of kind. isReplacing tells whether its key holds a live entry.
func ClassifyWrite(kind wire.WriteKind, isReplacing bool) WriteClass {
	switch {
	case kind == wire.WriteBody:
		return ClassBody
	case kind == wire.WriteTombstone && isReplacing:
		return ClassDelete
	}
	return ClassMetadata
}

func classifyOperation(o, previous *operation) WriteClass {
	switch {
	case o.isRemoval() || o.IsDamaged:
		return ClassReclaim
	case o.Kind == kindRecord || o.isBlobDeadline():
		return ClassControl
	case previous.IsDamaged && !o.Entry.IsTombstone:
		return ClassQuorum
	}
	return ClassifyWrite(wire.GetWriteKind(&o.Entry), previous.exists() && !previous.Entry.IsTombstone)
}

// spaceBudget is one measurement of the free space.
type spaceBudget struct {
	totalBytes, reserveBytes int64
	// headroomBytes is the last part of the reserve, in which the store can still free space.
	headroomBytes int64
	// availableBytes is the free space and the ballast, less what the index has yet to flush.
	availableBytes             int64
	chargedBytes, settledBytes int64 // Those of spaceState at the time.
	// ballastBytes is the headroom, or less if the capacity has no room for it.
	ballastBytes int64
}

// getFloor returns the available bytes that a write of class must leave.
func (b *spaceBudget) getFloor(class WriteClass) int64 {
	return [...]int64{
		ClassBody: 7 * b.reserveBytes, ClassMetadata: 5 * b.reserveBytes,
		ClassQuorum: 7 * b.headroomBytes, ClassDelete: 5 * b.headroomBytes, ClassControl: 4 * b.headroomBytes, ClassReclaim: b.headroomBytes,
	}[class] / 8
}

// spaceState tracks the available bytes between measurements.
type spaceState struct {
	mutex  sync.Mutex // Serializes measurements.
	budget atomic.Pointer[spaceBudget]
	// peakBytes is the most that has been available since Open. A store that starts with less than its headroom divides that.
	peakBytes int64
	// overdraftBytes raises the capacity of a store that has started above it, so that it has its headroom to shrink in.
	overdraftBytes int64
	// A transaction charges its estimated bytes in the log and the index. They are settled once a measurement includes them.
	chargedBytes, settledBytes atomic.Int64
	// returningBytes is the live size of a segment whose rows have all been relocated, until that segment is deleted.
	returningBytes atomic.Int64
	reservations   reservationTable
}

func computeReserveBytes(options *Options, totalBytes int64) int64 {
	return cmp.Or(options.ReserveBytes, min(max(totalBytes/50, 256<<20), 4<<30, totalBytes/4))
}

// readDiskSpace returns the size and the free bytes of the filesystem. One that cannot report them counts as practically unlimited.
func readDiskSpace(options *Options) (totalBytes, freeBytes int64) {
	totalBytes, freeBytes = math.MaxInt64>>16, math.MaxInt64>>16
	if disk, err := options.FS.GetDiskUsage(options.Directory); err == nil {
		totalBytes, freeBytes = int64(disk.TotalBytes), int64(disk.AvailBytes)
	}
	return min(totalBytes, cmp.Or(options.CapacityBytes, totalBytes)), freeBytes
}

// computeSegmentBytes returns the default segment size, which lets a small disk compact within its reserve.
func computeSegmentBytes(options *Options) int64 {
	totalBytes, _ := readDiskSpace(options)
	return min(max(computeReserveBytes(options, totalBytes)/8, 1<<20), 64<<20)
}

// measureSpace replaces the budget. It costs one statfs and does not use the index, so Pebble's goroutines may call it.
func (s *Store) measureSpace() {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	// Bytes move from charged to unflushed to the disk. Reading them in that order may count some twice, but omits none.
	budget := &spaceBudget{chargedBytes: s.space.chargedBytes.Load(), settledBytes: s.space.settledBytes.Load()}
	unflushedBytes, usedBytes := s.unflushed.getBytes(), s.getUsedBytes()
	s.ballast.visitSize(func(ballastBytes int64) {
		budget.totalBytes, budget.availableBytes = readDiskSpace(&s.options)
		budget.availableBytes += ballastBytes
	})
	budget.reserveBytes = computeReserveBytes(&s.options, budget.totalBytes)
	unusedBytes := budget.totalBytes - usedBytes
	s.space.overdraftBytes = min(s.space.overdraftBytes, max(s.getMaxHeadroom(budget)-unusedBytes, 0))
	budget.availableBytes = min(budget.availableBytes, unusedBytes+s.space.overdraftBytes) - unflushedBytes
	s.space.peakBytes = max(s.space.peakBytes, budget.availableBytes)
	minimumBytes := s.options.SegmentBytes / 8
	budget.headroomBytes = min(s.getMaxHeadroom(budget), minimumBytes+usedBytes, max(minimumBytes, s.space.peakBytes))
	budget.ballastBytes = budget.headroomBytes
	if s.options.CapacityBytes > 0 {
		// The margin covers the writes until the next measurement, and the blocks that the log has reserved.
		budget.ballastBytes = min(budget.ballastBytes, max(s.options.CapacityBytes-usedBytes-unflushedBytes-budget.headroomBytes/2, 0))
		for s.ballast.shrinkByOneFile(budget.ballastBytes) {
		}
	}
	s.space.budget.Store(budget)
}

func (s *Store) getMaxHeadroom(budget *spaceBudget) int64 {
	return min(budget.reserveBytes/2, 4*s.options.SegmentBytes)
}

// grantOverdraft lets a store whose capacity has no room for a delete, as after that setting was lowered, free space. The
// overdraft shrinks with the store, and never makes room for uploads.
func (s *Store) grantOverdraft() {
	budget := s.space.budget.Load()
	if unusedBytes := s.options.CapacityBytes - s.getUsedBytes(); s.options.CapacityBytes > 0 && unusedBytes < s.getMaxHeadroom(budget)/4 {
		s.space.mutex.Lock()
		s.space.overdraftBytes = s.getMaxHeadroom(budget) - unusedBytes
		s.space.mutex.Unlock()
		s.measureSpace()
	}
}

// getAvailableBytes subtracts the charges that budget does not include.
func (s *Store) getAvailableBytes(budget *spaceBudget) int64 {
	return max(budget.availableBytes-(s.space.chargedBytes.Load()-budget.settledBytes), 0)
}

// chargeSpace runs under the append lock. It measures often enough that writes cannot spend the ballast unnoticed after
// another program has filled the disk.
func (s *Store) chargeSpace(byteCount int64) {
	budget := s.space.budget.Load()
	if s.space.chargedBytes.Add(byteCount)-budget.chargedBytes > budget.headroomBytes/16 {
		s.measureSpace()
	}
}

// checkFloor returns CodeDiskFull unless byteCount more bytes leave the floor of class.
func (s *Store) checkFloor(class WriteClass, byteCount int64) error {
	budget := s.space.budget.Load()
	floor, availableBytes := budget.getFloor(class), s.getAvailableBytes(budget)
	if class == ClassDelete { // A compaction must not refuse the deletes that it serves.
		floor = max(floor-s.space.returningBytes.Load(), 2*budget.getFloor(ClassReclaim))
		// The budget may count twice what was being written while it was measured, and those writes have passed their own floors.
		availableBytes = budget.availableBytes - (s.space.chargedBytes.Load() - budget.chargedBytes)
	}
	if availableBytes-byteCount < floor {
		return s.createDiskFullError(class)
	}
	return nil
}

func (s *Store) createDiskFullError(class WriteClass) error {
	return wire.NewError(wire.CodeDiskFull, "the disk of node %s has %d bytes available, too few for %s",
		s.options.NodeID, max(s.getAvailableBytes(s.space.budget.Load())-s.space.reservations.byteCount.Load(), 0), writeClassNames[class])
}

// HasSpace reports whether a write of class should be started. It turns false a seventh above the floor of class, so
// that the writes that have started still fit. It makes no system call.
func (s *Store) HasSpace(class WriteClass) bool { return s.GetSpareBytes(class) >= 0 }

// GetSpareBytes returns how many bytes may be written before HasSpace turns false. It is negative afterwards.
func (s *Store) GetSpareBytes(class WriteClass) int64 {
	budget := s.space.budget.Load()
	return s.getAvailableBytes(budget) - budget.getFloor(class)*8/7
}

// IsNearlyFull reports whether only the reserve is available.
func (s *Store) IsNearlyFull() bool { return !s.HasSpace(ClassBody) }

// AllowClass lets the transaction's operations, until the next call, use the space of class if their own class gets less.
func (t *Transaction) AllowClass(class WriteClass) { t.minimumClass = class }

// CheckSpace returns CodeDiskFull unless the transaction may write byteCount more bytes of class.
func (t *Transaction) CheckSpace(class WriteClass, byteCount int64) error {
	if t.hasReservation {
		return t.checkUnreservedSpace(class, byteCount, 0)
	}
	return t.checkUnreservedSpace(class, byteCount, t.store.space.reservations.byteCount.Load())
}

// checkUnreservedSpace is CheckSpace beside reservedBytes. No reservation extends into the space of the classes above ClassQuorum.
func (t *Transaction) checkUnreservedSpace(class WriteClass, byteCount, reservedBytes int64) error {
	if class = max(class, t.minimumClass); class <= ClassQuorum {
		byteCount += reservedBytes
	}
	return t.store.checkFloor(class, t.group.getChargedBytes()-t.startBytes+byteCount)
}

func (t *Transaction) checkOperationSpace(o, previous *operation) error {
	if o.Kind == kindRecord && o.Entry.Key == segmentListKey { // It precedes the deletion of a segment.
		return nil
	}
	return t.CheckSpace(classifyOperation(o, previous), o.getLogSize())
}

// getChargedBytes estimates the bytes of g in the log and the index.
func (g *group) getChargedBytes() int64 {
	return g.getSize() + int64(len(g.rows.arena)) + g.acceptedBytes
}
