package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Deadlines of blobs refer to the expiry clock, a record that counts the time for which the store has run with an
// unreferenced blob. So a replay reproduces them, the wall clock has no effect, and the time in which the node is down
// or paused, and receives no renewals, does not count.

const (
	expiryClockKey   = "\x00expiry clock"
	ticksPerLifetime = 60
	maxBlobLifetime  = 365 * 24 * time.Hour
)

// readExpiryClock returns nanoseconds, and never 0.
func readExpiryClock(getRow func(key []byte) (*operation, error)) (uint64, error) {
	row, err := getRow(buildRecordKey(expiryClockKey))
	if err != nil {
		return 1, err
	}
	return max(decodeWord(row.Data, 0), 1), nil
}

// computeExpiry returns the value that the expiry clock will have after lifetime.
func (t *Transaction) computeExpiry(lifetime time.Duration) uint64 {
	now, err := readExpiryClock(t.getOperation)
	t.recordError(err)
	return now + uint64(lifetime)
}

// runExpiryClockUntil adds a row to tableExpiry that only keeps the clock running. Its key is longer than that of any chunk.
func (t *Transaction) runExpiryClockUntil(deadline uint64, o *operation) {
	key := slices.Concat(buildTableKey(tableExpiry, deadline), buildChunkKey(o.Keyspace, object.ChunkID{}), []byte{0})
	t.setRow(key, encodeWords(uint64(o.Source)))
}

func (s *Store) getTickInterval() time.Duration { return s.options.BlobLifetime / ticksPerLifetime }

// runExpiry is separate from maintenance, whose rounds can take minutes. The first ticks are short, so that the clock
// also advances on a node that keeps crashing.
func (s *Store) runExpiry(ctx context.Context) {
	interval := s.getTickInterval()
	for delay := interval / 8; s.getFailure() == nil && clock.Sleep(ctx, delay) == nil; delay = min(delay+interval/8, interval) {
		if err := errors.Join(s.advanceExpiryClock(delay), s.expireBlobs(ctx)); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("the expiry of blobs failed and will be retried", "error", err)
		}
	}
}

// advanceExpiryClock writes nothing while no blob has a deadline.
func (s *Store) advanceExpiryClock(elapsed time.Duration) error {
	hasDeadline := false
	err := s.scanPrefix([]byte{tableExpiry}, func(_, _ []byte) error {
		hasDeadline = true
		return errStopScan
	})
	if err != nil || !hasDeadline {
		return err
	}
	return s.Update(func(t *Transaction) error {
		t.AllowClass(ClassReclaim)
		t.PutRecord(expiryClockKey, encodeWords(t.computeExpiry(elapsed)))
		return nil
	})
}

// expiredBlob is a row of tableExpiry, with some or all of the blob's chunks.
type expiredBlob struct {
	expiryKey []byte
	source    routing.SourceID
	chunks    []*operation
}

// expireBlobs removes the chunks of every unpinned blob whose lifetime has ended.
func (s *Store) expireBlobs(ctx context.Context) error {
	for ctx.Err() == nil {
		blobs, err := s.listExpiredBlobs()
		if err != nil || len(blobs) == 0 {
			return err
		}
		err = s.Update(func(t *Transaction) error {
			for _, blob := range blobs {
				t.removeBlob(blob)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// listExpiredBlobs returns a batch of about maintenanceBatchSize chunks.
func (s *Store) listExpiredBlobs() (blobs []expiredBlob, err error) {
	rowCount := 0
	countRow := func() error {
		if rowCount++; rowCount >= maintenanceBatchSize {
			return errStopScan
		}
		return nil
	}
	addBlob := func(key, value []byte) error {
		blob := expiredBlob{expiryKey: slices.Clone(key), source: routing.SourceID(decodeWord(value, 0))}
		chunkPrefix := slices.Clone(key[tableKeyLength:])
		chunkPrefix[subtableOffset] = subtableChunk
		err := s.scanOperations(chunkPrefix, func(chunk *operation) error {
			blob.chunks = append(blob.chunks, chunk)
			return countRow()
		})
		if blobs = append(blobs, blob); err != nil {
			return err
		}
		return countRow()
	}
	now, err := readExpiryClock(s.getDurableRow)
	if err == nil {
		err = s.scanRange([]byte{tableExpiry}, buildTableKey(tableExpiry, now+1), addBlob)
	}
	if err == nil && len(blobs) == 0 {
		// These deadlines are Unix times from an earlier version, or untraced damage has erased the clock.
		err = s.scanRange(buildTableKey(tableExpiry, now+uint64(s.options.BlobLifetime)+1), []byte{tableExpiry + 1}, addBlob)
	}
	return blobs, err
}

func (t *Transaction) removeBlob(blob expiredBlob) {
	// The expiry row is gone if the blob has been pinned or extended since the scan.
	if value, err := t.getValue(blob.expiryKey); !t.recordError(err) || value == nil {
		return
	}
	if len(blob.chunks) == 0 || t.getSourceState(blob.source).keyspace != parseTableKey(blob.expiryKey[tableKeyLength:]) {
		t.setRow(blob.expiryKey, nil)
		return
	}
	for _, chunk := range blob.chunks {
		if current, err := t.getCurrentRow(chunk); t.recordError(err) {
			t.removeRow(current)
		}
	}
}
