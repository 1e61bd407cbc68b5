package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestCursorResumesOnlyOverAnIntactLog(t *testing.T) {
	identity := storage.Identity{Incarnation: 3, Lineage: []storage.IncarnationEnd{{Incarnation: 2, Sequence: 50}}}
	for cursor, expected := range map[wire.Cursor]uint64{
		{SourceID: 9, Incarnation: 3, Sequence: 70, Head: 80}: 70,
		{SourceID: 9, Incarnation: 2, Sequence: 40, Head: 50}: 40,
		{SourceID: 9, Incarnation: 2, Sequence: 40, Head: 51}: 0,
		{SourceID: 9, Incarnation: 1, Sequence: 10, Head: 10}: 0,
		{SourceID: 8, Incarnation: 3, Sequence: 70, Head: 80}: 0,
	} {
		require.Equal(t, expected, GetResumeSequence(cursor, 9, identity), "%+v", cursor)
	}
}
