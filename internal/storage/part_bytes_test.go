package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestPartBytes(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{object.PartPrefix + "1", object.LegacyPartPrefix + "1", object.InstancePrefix + "1", "object"} {
			f.pinTestChunk(key)
		}
		require.EqualValues(t, 8, f.GetPartBytes(testSource))
		f.rebuildIndex()
		require.EqualValues(t, 8, f.GetPartBytes(testSource))
		f.runUpdate(func(t *Transaction) error { return t.RemoveEntry(testSource, object.PartPrefix+"1") })
		require.EqualValues(t, 4, f.GetPartBytes(testSource))
	})
}

func TestSourceRowWithoutPartBytesKeepsItsTotals(t *testing.T) {
	state := decodeSourceState(encodeWords(1, 2, 3, 4, 5, 6, 7, 8, 9))
	require.Equal(t, sourceState{Summary{1, [2]uint64{2, 3}, 4, 5}, 6, 7, 8, 9, 0, 0, 0}, state)
	state.addRow(&operation{Kind: kindEntry, Entry: object.Entry{Key: object.PartPrefix + "1", Size: 4}}, -1)
	require.Zero(t, state.partBytes)
}
