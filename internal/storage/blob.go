package storage

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// blobState is derived from the operations of a keyspace. An unpinned blob has a row in tableExpiry.
type blobState struct {
	pinCount, chunkCount, damagedCount int64
	expiresAt                          uint64 // On the expiry clock; 0 while the blob is pinned.
	byteCount                          int64  // Of the chunks. 0 in a row that predates this field.
	// readableUntil is the time on the expiry clock until which downloads of a replaced object may need the blob, even if
	// other entries pin it.
	readableUntil uint64
	indexSum      int64 // Of the chunks' indexes. 0 in a row that predates this field.
}

func (b *blobState) encode() []byte {
	return encodeWords(uint64(b.pinCount), uint64(b.chunkCount), uint64(b.damagedCount), b.expiresAt, uint64(b.byteCount), b.readableUntil,
		uint64(b.indexSum))
}

func decodeBlobState(value []byte) blobState {
	return blobState{int64(decodeWord(value, 0)), int64(decodeWord(value, 1)), int64(decodeWord(value, 2)), decodeWord(value, 3),
		int64(decodeWord(value, 4)), decodeWord(value, 5), int64(decodeWord(value, 6))}
}

func (b *blobState) addChunk(chunk *operation, sign int64) {
	if chunk.exists() && !chunk.isRemoval() {
		b.byteCount = max(b.byteCount+sign*chunk.Entry.Size, 0)
		b.indexSum += sign * int64(decodeChunkID(chunk.Entry.Key).Index)
		if b.chunkCount += sign; chunk.IsDamaged {
			b.damagedCount += sign
		}
	}
}

func (b *blobState) getUnreferencedBytes() int64 {
	if b.pinCount > 0 {
		return 0
	}
	return b.byteCount
}

// updateBlobs adjusts the blobs that are affected when o replaces previous, and their total in state.
func (t *Transaction) updateBlobs(o, previous *operation, state *sourceState) {
	if o.Kind == kindChunk {
		t.changeBlob(o, decodeChunkID(o.Entry.Key).Blob, state, func(blob *blobState) {
			blob.addChunk(previous, -1)
			if blob.addChunk(o, 1); !o.isRemoval() {
				blob.expiresAt = max(blob.expiresAt, o.getExpiry(), 1)
			}
		})
		return
	}
	for _, extent := range o.Entry.Extents {
		t.changeBlob(o, extent.Blob, state, func(blob *blobState) { blob.pinCount++ })
	}
	if len(previous.Entry.Extents) == 0 {
		return
	}
	expiresAt, isReplaced := t.computeExpiry(t.store.options.BlobLifetime), isObjectReplaced(o, previous)
	for _, extent := range previous.Entry.Extents {
		t.changeBlob(o, extent.Blob, state, func(blob *blobState) {
			blob.pinCount--
			if blob.expiresAt = expiresAt; blob.byteCount == 0 && blob.chunkCount > 0 {
				blob.byteCount = extent.Size
			}
			if isReplaced {
				blob.readableUntil = expiresAt
			}
		})
	}
	if isReplaced {
		t.runExpiryClockUntil(expiresAt, o)
	}
}

// isObjectReplaced reports whether o deletes the object previous, or gives it another body.
func isObjectReplaced(o, previous *operation) bool {
	return !o.isRemoval() && !object.IsHiddenKey(previous.Entry.Key) && !slices.Equal(o.Entry.Extents, previous.Entry.Extents)
}

// changeBlob applies change to a blob in the keyspace of o, and keeps the expiry queue and state consistent with it.
func (t *Transaction) changeBlob(o *operation, id object.BlobID, state *sourceState, change func(*blobState)) {
	key := buildBlobKey(o.Keyspace, id)
	value, err := t.getValue(key)
	if !t.recordError(err) {
		return
	}
	blob := decodeBlobState(value)
	if blob.expiresAt != 0 {
		t.setRow(append(buildTableKey(tableExpiry, blob.expiresAt), key...), nil)
	}
	state.unreferencedBytes -= blob.getUnreferencedBytes()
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
	state.unreferencedBytes += blob.getUnreferencedBytes()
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

// RenewBlob gives an unreferenced blob a full lifetime. It reports whether source holds such a blob.
func (t *Transaction) RenewBlob(source routing.SourceID, id object.BlobID) (isUnreferenced bool) {
	return t.setBlobLifetime(source, id, t.store.options.BlobLifetime)
}

// ReleaseBlob ends the lifetime of an unreferenced blob, once no download of a replaced object may need it. It has no effect on a pinned one.
func (t *Transaction) ReleaseBlob(source routing.SourceID, id object.BlobID) {
	t.setBlobLifetime(source, id, 0)
}

func (t *Transaction) setBlobLifetime(source routing.SourceID, id object.BlobID, lifetime time.Duration) (isUnreferenced bool) {
	keyspace := t.getSourceState(source).keyspace
	value, err := t.getValue(buildBlobKey(keyspace, id))
	if !t.recordError(err) || decodeBlobState(value).expiresAt == 0 {
		return false
	}
	t.appendOperation(&operation{Kind: kindBlobExpiry, Source: source, Keyspace: keyspace,
		Entry: object.Entry{Key: string(id[:]), ModifiedAt: int64(max(t.computeExpiry(lifetime), decodeBlobState(value).readableUntil))}}, nil, absentRow)
	return true
}

func (t *Transaction) applyBlobExpiry(o *operation) {
	// The unreferenced bytes of the source do not change.
	t.changeBlob(o, object.BlobID([]byte(o.Entry.Key)), new(sourceState), func(blob *blobState) {
		if o.Kind == kindBlobExpiry {
			blob.expiresAt = max(o.getExpiry(), 1)
		} else {
			blob.readableUntil = max(blob.readableUntil, o.getExpiry())
		}
	})
	if o.Kind == kindBlobRetention {
		t.runExpiryClockUntil(o.getExpiry(), o)
	}
}

// GetRetention returns how long downloads of a replaced object may still need a blob of entry, or 0.
func (s *Store) GetRetention(source routing.SourceID, entry *object.Entry) (time.Duration, error) {
	var readableUntil uint64
	for _, extent := range entry.Extents {
		value, err := s.getDurableValue(buildBlobKey(s.getSourceState(source).keyspace, extent.Blob))
		if err != nil {
			return 0, err
		}
		readableUntil = max(readableUntil, decodeBlobState(value).readableUntil)
	}
	if readableUntil == 0 {
		return 0, nil
	}
	now, err := readExpiryClock(s.getDurableRow)
	return max(time.Duration(readableUntil-now), 0), err
}

// RetainBlobs applies retention, a result of GetRetention on another node, to the blobs of entry, which source must hold.
func (t *Transaction) RetainBlobs(source routing.SourceID, entry *object.Entry, retention time.Duration) {
	if retention <= 0 {
		return
	}
	keyspace, deadline := t.getSourceState(source).keyspace, t.computeExpiry(min(retention, t.store.options.BlobLifetime))
	for _, extent := range entry.Extents {
		t.appendOperation(&operation{Kind: kindBlobRetention, Source: source, Keyspace: keyspace,
			Entry: object.Entry{Key: string(extent.Blob[:]), ModifiedAt: int64(deadline)}}, nil, absentRow)
	}
}

// GetBlobLifetime returns the lifetime for a copy of the blob on another node: a positive one, with which that copy does
// not outlive this one, or 0 if the blob is pinned.
func (s *Store) GetBlobLifetime(source routing.SourceID, id object.BlobID) (time.Duration, error) {
	value, err := s.getDurableValue(buildBlobKey(s.getSourceState(source).keyspace, id))
	blob := decodeBlobState(value)
	if err != nil || blob.pinCount > 0 {
		return 0, err
	}
	now, err := readExpiryClock(s.getDurableRow)
	return max(time.Duration(blob.expiresAt-now)-s.getTickInterval(), 1), err
}

// IsNeededWithoutEntry reports whether an upload or a download may need the blob under a key whose entry does not name it.
func (s *Store) IsNeededWithoutEntry(source routing.SourceID, id object.BlobID) (bool, error) {
	value, err := s.getDurableValue(buildBlobKey(s.getSourceState(source).keyspace, id))
	blob := decodeBlobState(value)
	if err != nil || blob.pinCount == 0 || blob.readableUntil == 0 {
		return blob.pinCount == 0, err
	}
	now, err := readExpiryClock(s.getDurableRow)
	return now < blob.readableUntil, err
}

// GetUnreferencedBytes returns the size of the chunks of source that no entry refers to: those of uploads in progress,
// and those that wait for their expiry.
func (s *Store) GetUnreferencedBytes(source routing.SourceID) int64 {
	return s.getSourceState(source).unreferencedBytes
}

// SumUnreferencedBytes returns the sum of GetUnreferencedBytes over all sources.
func (s *Store) SumUnreferencedBytes() (byteCount int64) {
	for _, state := range s.sources.All {
		byteCount += state.unreferencedBytes
	}
	return byteCount
}
