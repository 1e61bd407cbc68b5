package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestChunkCheckDoesNotReadEveryChunkOfEveryExtent(t *testing.T) {
	const chunkCount, extentCount = 32, 100
	f := newFixture(t)
	blob, body := object.BlobID{1}, make([]byte, object.ChunkSize)
	for index := range uint32(chunkCount) {
		require.NoError(t, putChunk(f.Store, testSource, object.ChunkID{Blob: blob, Index: index}, body))
	}
	countAllocations := func(extents ...object.Extent) (count float64) { // Each lookup allocates its row.
		f.runUpdate(func(transaction *Transaction) (err error) {
			count = testing.AllocsPerRun(1, func() {
				err = transaction.checkChunks(f.getSourceState(testSource).keyspace, &object.Entry{Extents: extents})
			})
			return err
		})
		return count
	}
	prefix, whole := object.Extent{Blob: blob, Size: (chunkCount - 1) * object.ChunkSize}, object.Extent{Blob: blob, Size: chunkCount * object.ChunkSize}
	scanCount := countAllocations(prefix)
	require.Less(t, countAllocations(slices.Repeat([]object.Extent{prefix}, extentCount)...), scanCount*extentCount/4)
	require.Less(t, countAllocations(whole), scanCount/2)
}

func TestChunkCheckFindsGapInBlobOfRightSize(t *testing.T) {
	f := newFixture(t)
	blob, body := object.BlobID{1}, make([]byte, object.ChunkSize)
	for _, index := range []uint32{1, 2} {
		require.NoError(t, putChunk(f.Store, testSource, object.ChunkID{Blob: blob, Index: index}, body))
	}
	err := putEntry(f.Store, testSource, buildLargeEntry("key", 1, object.Extent{Blob: blob, Size: 2 * object.ChunkSize}), nil)
	require.Equal(t, &MissingChunksError{Chunks: []object.ChunkID{{Blob: blob}}}, err)
}
