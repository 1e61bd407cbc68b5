package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestOpenBlobTableGrantsNoIDTwiceAndIsBounded(t *testing.T) {
	var table openBlobTable
	getSuccessor := func(id object.ChunkID) object.ChunkID { return object.ChunkID{Blob: id.Blob, Index: id.Index + 1} }
	idle, active := table.grantChunkID(object.ChunkID{}, false), table.grantChunkID(object.ChunkID{}, false)
	for range 3 * openBlobGenerationSize {
		expected := getSuccessor(active)
		active = table.grantChunkID(expected, false)
		require.Equal(t, expected, active)
		repeated := table.grantChunkID(active, false)
		require.True(t, repeated.Blob != active.Blob && repeated.Index == 0, "%s was granted again as %s", active, repeated)
	}
	require.LessOrEqual(t, len(table.current)+len(table.previous), 2*openBlobGenerationSize)
	require.NotEqual(t, idle.Blob, table.grantChunkID(getSuccessor(idle), false).Blob)
}
