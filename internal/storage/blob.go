package storage

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
)

// blobState is derived from the entries and chunks of a keyspace. An unpinned blob has a row in tableExpiry.
type blobState struct {
	pinCount, chunkCount, damagedCount int64
	expiresAt                          uint64 // Unix nanoseconds; 0 while the blob is pinned.
}

func (b *blobState) encode() []byte {
	return encodeWords(uint64(b.pinCount), uint64(b.chunkCount), uint64(b.damagedCount), b.expiresAt)
}

func decodeBlobState(value []byte) blobState {
	return blobState{int64(decodeWord(value, 0)), int64(decodeWord(value, 1)), int64(decodeWord(value, 2)), decodeWord(value, 3)}
}

func (b *blobState) addChunk(chunk *operation, sign int64) {
	if chunk.exists() && !chunk.isRemoval() {
		if b.chunkCount += sign; chunk.IsDamaged {
			b.damagedCount += sign
		}
	}
}

func (s *Store) computeExpiry(lifetime time.Duration) uint64 {
	return uint64(max(s.options.Clock().Add(lifetime).UnixNano(), 1))
}

// updateBlobs adjusts the blobs that are affected when o replaces previous.
func (t *Transaction) updateBlobs(o, previous *operation) {
	if o.Kind == kindChunk {
		t.changeBlob(o, decodeChunkID(o.Entry.Key).Blob, func(blob *blobState) {
			blob.addChunk(previous, -1)
			if blob.addChunk(o, 1); !o.isRemoval() {
				blob.expiresAt = t.store.computeExpiry(t.store.options.UploadExpiry)
			}
		})
		return
	}
	for _, extent := range o.Entry.Extents {
		t.changeBlob(o, extent.Blob, func(blob *blobState) { blob.pinCount++ })
	}
	for _, extent := range previous.Entry.Extents {
		t.changeBlob(o, extent.Blob, func(blob *blobState) {
			blob.pinCount--
			blob.expiresAt = t.store.computeExpiry(t.store.options.UnpinnedBlobExpiry)
		})
	}
}

// changeBlob applies change to a blob in the keyspace of o, and keeps the expiry queue consistent with it.
func (t *Transaction) changeBlob(o *operation, id object.BlobID, change func(*blobState)) {
	key := buildBlobKey(o.Keyspace, id)
	value, err := t.getValue(key)
	if !t.recordError(err) {
		return
	}
	blob := decodeBlobState(value)
	if blob.expiresAt != 0 {
		t.setRow(append(buildTableKey(tableExpiry, blob.expiresAt), key...), nil)
	}
	change(&blob)
	switch {
	case blob.pinCount > 0:
		blob.expiresAt = 0
	case blob.chunkCount == 0:
		t.setRow(key, nil)
		return
	default:
		t.setRow(append(buildTableKey(tableExpiry, blob.expiresAt), key...), encodeWords(uint64(o.Source)))
	}
	t.setRow(key, blob.encode())
}

// hasDamagedChunk reports whether a blob of entry has a damaged chunk.
func hasDamagedChunk(entry *object.Entry, state *sourceState, getValue func(key []byte) ([]byte, error)) (bool, error) {
	if state.damagedChunkCount == 0 {
		return false, nil
	}
	for _, extent := range entry.Extents {
		value, err := getValue(buildBlobKey(state.keyspace, extent.Blob))
		if err != nil || decodeBlobState(value).damagedCount > 0 {
			return err == nil, err
		}
	}
	return false, nil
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
	err = s.scanRange([]byte{tableExpiry}, buildTableKey(tableExpiry, s.computeExpiry(0)), func(key, value []byte) error {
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
	})
	return blobs, err
}

func (t *Transaction) removeBlob(blob expiredBlob) {
	// The expiry row is gone if the blob has been pinned or extended since the scan.
	if value, err := t.getValue(blob.expiryKey); !t.recordError(err) || value == nil {
		return
	}
	if t.getSourceState(blob.source).keyspace != parseTableKey(blob.expiryKey[tableKeyLength:]) {
		t.setRow(blob.expiryKey, nil)
		return
	}
	for _, chunk := range blob.chunks {
		if current, err := t.getCurrentRow(chunk); t.recordError(err) {
			t.removeRow(current)
		}
	}
}
