package rpc

import (
	"sync/atomic"
	"time"
)

// epoch is the origin of timestamps. It lies in the past, so that the zero timestamp precedes every event.
var epoch = time.Now().Add(-time.Hour)

// timestamp is a reading of the monotonic clock. It is cheaper than a time.Time and fits an atomic word.
type timestamp = time.Duration

func getTimestamp() timestamp { return time.Since(epoch) }

type atomicTimestamp struct{ value atomic.Int64 }

func (t *atomicTimestamp) load() timestamp       { return timestamp(t.value.Load()) }
func (t *atomicTimestamp) store(value timestamp) { t.value.Store(int64(value)) }

// isOlderThan reports whether the timestamp is set and precedes limit.
func (t *atomicTimestamp) isOlderThan(limit timestamp) bool {
	value := t.load()
	return value != 0 && value < limit
}
