package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestOverlappingHashedPagesListEachVersionOnce(t *testing.T) {
	createVersion := func(key string, number uint64) wire.ListItem {
		return wire.ListItem{Key: key, VersionState: &object.VersionState{ID: object.Version{CASCount: number}}}
	}
	whole := []wire.ListItem{createVersion("a", 1), createVersion("q", 2), createVersion("q", 1)}
	later := []wire.ListItem{createVersion("q", 3), createVersion("q", 2), createVersion("q", 1), createVersion("z", 1)}
	require.Equal(t, &wire.ListReply{Items: append(whole, later[3])}, mergeHashedPages([]*wire.ListReply{{Items: whole}, {Items: later}}))
	require.Equal(t, &wire.ListReply{Items: whole[:2], IsTruncated: true},
		mergeHashedPages([]*wire.ListReply{{Items: whole[:2], IsTruncated: true}, {Items: later}}))
}
