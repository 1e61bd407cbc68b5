package clock

import "time"

var processStart = time.Now()

// monotonicOffset puts the reading 0 about 73 years before the start of the process, and so before every event.
const monotonicOffset = 1 << 61

// ToMonotonic converts a time that derives from time.Now to nanoseconds on the monotonic clock, for an atomic variable.
// Unlike UnixNano, the result ignores steps of the wall clock. It has no meaning in another process.
func ToMonotonic(instant time.Time) int64 { return int64(instant.Sub(processStart)) + monotonicOffset }

// FromMonotonic is the inverse of ToMonotonic.
func FromMonotonic(nanoseconds int64) time.Time {
	return processStart.Add(time.Duration(nanoseconds - monotonicOffset))
}
