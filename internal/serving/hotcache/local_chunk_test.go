package hotcache

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

type mockChunkReader struct{ err error }

func (m mockChunkReader) ReadChunkInto(_ []byte, chunk object.ChunkID, selected object.Range) ([]byte, error) {
	return selected.Slice([]byte{0, byte(chunk.Index), 0}), m.err
}

func TestOnlyPopularIntactLocalChunksAreCached(t *testing.T) {
	cache, selected := NewCache(new(dispatch.Dispatcher), nil, DefaultCapacity), object.Range{Offset: 1, Length: 1}
	intact, damaged := mockChunkReader{}, mockChunkReader{errors.New("chunk is damaged")}
	readChunk := func(reader mockChunkReader, index uint32) error {
		body, err := cache.ReadLocalChunk(reader, 1, object.ChunkID{Index: index}, selected, nil)
		if err == nil {
			require.Equal(t, []byte{byte(index)}, body)
		}
		return err
	}
	for range 100 * localSampleInterval {
		require.NoError(t, readChunk(intact, 1))
		require.Error(t, readChunk(damaged, 2))
	}
	require.NoError(t, readChunk(intact, 3))
	require.NoError(t, readChunk(damaged, 1))
	require.Error(t, readChunk(damaged, 3))
}
