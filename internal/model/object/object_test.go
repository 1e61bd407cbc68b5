package object

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSlice(t *testing.T) {
	for byteRange, expected := range map[Range]string{
		{}: "abcde", {Offset: 2}: "cde", {Offset: 1, Length: 2}: "bc", {Offset: 3, Length: math.MaxInt64}: "de",
		{Offset: -2}: "de", {Offset: math.MinInt64}: "abcde", {Offset: 5}: "", {Offset: 99, Length: 1}: "",
	} {
		require.Equal(t, expected, string(byteRange.Slice([]byte("abcde"))), "%+v", byteRange)
	}
}

func TestNoVersionLiesBetweenABaseAndItsSuccessor(t *testing.T) {
	base := Version{Timestamp: 5, OperationID: 3}
	require.True(t, base.IsBelow(base.GetSuccessor()))
	require.True(t, base.GetSuccessor().IsBelow(Version{Timestamp: 5, OperationID: 4}))
}

func TestIterateChunksCoversEveryExtent(t *testing.T) {
	entry := Entry{Extents: []Extent{{Blob: BlobID{1}, Size: ChunkSize + 5}, {Blob: BlobID{2}}, {Blob: BlobID{3}, Size: ChunkSize}}}
	sizes := map[ChunkID]int64{}
	for chunk, size := range entry.IterateChunks() {
		sizes[chunk] = size
	}
	require.Equal(t, map[ChunkID]int64{{BlobID{1}, 0}: ChunkSize, {BlobID{1}, 1}: 5, {BlobID{3}, 0}: ChunkSize}, sizes)
}

func TestValidationNamesTheCause(t *testing.T) {
	body := []byte("clip")
	require.NoError(t, (&Entry{Size: 4, Checksum: ComputeChecksum(body)}).ValidateContent(body))
	require.ErrorContains(t, (&Entry{Size: 4}).ValidateContent(body), "checksum")
	require.ErrorContains(t, (&Entry{Size: 5}).ValidateContent(body), "size is 5")
	require.ErrorContains(t, (&Entry{Size: 4, IsTombstone: true}).ValidateContent(body), "tombstone")
	require.ErrorContains(t, ValidateKey(HiddenPrefix+"a"), "UTF-8")
	require.ErrorContains(t, ValidateKey(strings.Repeat("k", MaxKeyLength+1)), "limit")
}
