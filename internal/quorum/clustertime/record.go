package clustertime

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/storage"
)

// historyKey names the record of the segments, each as its start and duration in nanoseconds.
const historyKey = "clock-history"

const encodedSegmentSize = 16

// LoadHistory reads the segments of earlier processes. It precedes the first sample.
func (c *Clock) LoadHistory(store *storage.Store) error {
	return store.ScanRecords(historyKey, func(_ string, value []byte) error { return c.decodeSegments(value) })
}

func (c *Clock) decodeSegments(value []byte) error {
	if len(value)%encodedSegmentSize != 0 {
		return fmt.Errorf("record %s has %d bytes, expected a multiple of %d", historyKey, len(value), encodedSegmentSize)
	}
	for ; len(value) > 0; value = value[encodedSegmentSize:] {
		c.segments = append(c.segments, segment{time.Unix(0, int64(binary.BigEndian.Uint64(value))), time.Duration(binary.BigEndian.Uint64(value[8:]))})
	}
	return nil
}

func encodeSegments(segments []segment) (value []byte) {
	for _, period := range segments {
		value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, uint64(period.start.UnixNano())), uint64(period.duration))
	}
	return value
}

// saveHistory stores the segments if one has started since the last call, or if isPeriodic is set.
func (c *Clock) saveHistory(store *storage.Store, isPeriodic bool) error {
	c.mutex.Lock()
	isDue := c.hasUnsavedStep || isPeriodic && c.estimate.Load() != nil
	c.hasUnsavedStep = false
	c.mutex.Unlock()
	if !isDue {
		return nil
	}
	value := encodeSegments(c.GetHistory().segments)
	return store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(historyKey, value)
		return nil
	})
}
