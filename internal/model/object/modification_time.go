package object

import "time"

// An HTTP date has whole seconds, and a cache takes an unchanged date for unchanged content. So the digits of
// Entry.ModifiedAt below the second also record how a write relates to the previous one (journal/designs/modification-time.md).
const (
	second      = int64(time.Second)
	microsecond = int64(time.Microsecond)
	// sharedSecondNanoseconds, added to whole microseconds, marks a write in the same second as the previous one.
	sharedSecondNanoseconds = microsecond - 1
	// The nth write in a row that skips to the next second is dated n*skipUnit into it. maxSkipCount thereby bounds how
	// far a frequently written key gets ahead of the fastest clock.
	skipUnit     = 100 * microsecond
	maxSkipCount = 30
)

// MaxAdoptedClockLead bounds how far a timestamp or a config may advance a modification time. A wrong clock would otherwise
// set the times of all later writes of a key or bucket.
const MaxAdoptedClockLead = 15 * time.Minute

// ComputeEarliestModifiedAt returns the lowest time for a write whose key was last modified at previous. If that came
// from a clock that is ahead of now, every write until now has caught up would get its date, so the result is in the
// next second.
func ComputeEarliestModifiedAt(previous, now int64) int64 {
	previous -= previous % microsecond
	skipCount := previous % second / skipUnit
	switch {
	case previous <= now+second:
		return previous + microsecond
	case skipCount == maxSkipCount:
		return previous
	case skipCount > maxSkipCount: // previous is the reading of a clock.
		skipCount = 0
	}
	return (previous/second+1)*second + (skipCount+1)*skipUnit
}

// EncodeModifiedAt returns the ModifiedAt of a write at writtenAt, whose key was last modified at previous.
func EncodeModifiedAt(writtenAt, previous int64) int64 {
	modifiedAt := writtenAt - writtenAt%microsecond
	if modifiedAt/second == previous/second {
		return modifiedAt + sharedSecondNanoseconds
	}
	return modifiedAt
}

// ComputeOverwrittenModifiedAt returns the time of a write at writtenAt that is ordered directly before the entry with the
// time next, although that entry does not know of it. The result is not after next, and its date does not validate that entry.
func ComputeOverwrittenModifiedAt(writtenAt, next int64) int64 {
	if !isAmbiguous(next) { // Its stored predecessor is in an earlier second.
		next -= next%second + 1
	}
	return min(writtenAt, next)
}

// HasAmbiguousDate reports whether the previous entry of the key has the same reported second.
func (e *Entry) HasAmbiguousDate() bool { return isAmbiguous(e.GetReportedTime()) }

func isAmbiguous(modifiedAt int64) bool { return modifiedAt%microsecond == sharedSecondNanoseconds }

// GetReportedTime is ComputeReportedTime for e.
func (e *Entry) GetReportedTime() int64 { return ComputeReportedTime(e.Version, e.ModifiedAt) }

// ComputeReportedTime returns the time of an entry that S3 reports, and that its successor follows. Disk format 1 stored a
// clock's nanoseconds, so a key's first write may look like one in a shared second. The next second is unambiguous in either case.
func ComputeReportedTime(version Version, modifiedAt int64) int64 {
	mayBeFirstWrite := version == Version{CASCount: 1} || version.CASCount == 0 && version.Timestamp == uint64(modifiedAt)
	if mayBeFirstWrite && isAmbiguous(modifiedAt) {
		return (modifiedAt/second + 1) * second
	}
	return modifiedAt
}
