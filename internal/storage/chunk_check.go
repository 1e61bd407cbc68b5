package storage

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// maxMissingChunks limits a MissingChunksError, and with it the time that an entry without chunks holds the lock.
const maxMissingChunks = 16384

// checkChunks returns a *MissingChunksError unless keyspace holds every chunk of entry. It runs under the append lock, so
// it reads two rows for a complete blob, and each full chunk of any other blob once.
func (t *Transaction) checkChunks(keyspace uint64, entry *object.Entry) error {
	var missing []object.ChunkID
	checkedCounts := map[object.BlobID]uint32{} // Of the full chunks at the start of each blob.
	for _, extent := range entry.Extents {
		value, err := t.getValue(buildBlobKey(keyspace, extent.Blob))
		if err != nil {
			return err
		}
		count, first := extent.CountChunks(), checkedCounts[extent.Blob]
		if blob := decodeBlobState(value); count > 0 && blob.isComplete(extent) {
			first = count - 1 // If the last chunk has its size, the others are full.
		}
		for index := first; index < count; index++ {
			id, size := object.ChunkID{Blob: extent.Blob, Index: index}, min(object.ChunkSize, extent.Size-int64(index)*object.ChunkSize)
			chunk, err := t.getOperation(buildChunkKey(keyspace, id))
			switch {
			case err != nil:
				return err
			case !chunk.exists() || chunk.IsDamaged:
				if missing = append(missing, id); len(missing) == maxMissingChunks {
					return &MissingChunksError{Chunks: missing}
				}
			case chunk.Entry.Size != size:
				return fmt.Errorf("chunk %v has %d bytes, but entry %q expects %d", id, chunk.Entry.Size, entry.Key, size)
			}
		}
		checkedCounts[extent.Blob] = max(checkedCounts[extent.Blob], uint32(extent.Size/object.ChunkSize))
	}
	if len(missing) > 0 {
		return &MissingChunksError{Chunks: missing}
	}
	return nil
}

// isComplete reports whether the blob has exactly the chunk indexes and the bytes of extent, undamaged. Only the indexes
// from 0 to count-1 have that count and the least possible sum.
func (b *blobState) isComplete(extent object.Extent) bool {
	count := int64(extent.CountChunks())
	return b.damagedCount == 0 && b.chunkCount == count && b.indexSum == count*(count-1)/2 && b.byteCount == extent.Size
}
