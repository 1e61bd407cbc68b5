package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func newPage(isTruncated bool, keys ...string) *wire.ScanReply {
	page := &wire.ScanReply{IsTruncated: isTruncated}
	for _, key := range keys {
		page.Rows = append(page.Rows, wire.Row{ListItem: wire.ListItem{Key: key, Version: object.Version{Timestamp: 1}}})
	}
	return page
}

func mergeTwoPages(t *testing.T, first, second *wire.ScanReply) ([]candidate, bool) {
	t.Helper()
	config, err := routing.NewConfig(9, "clips", 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 0)
	require.NoError(t, err)
	return mergePages(config, 0b011, []*wire.ScanReply{first, second})
}

func TestMergeStopsAtTheSmallestLastKeyOfTruncatedPages(t *testing.T) {
	candidates, isTruncated := mergeTwoPages(t, newPage(true, "a", "b"), newPage(false, "a", "d"))
	require.True(t, isTruncated)
	require.Len(t, candidates, 2)
	require.True(t, candidates[0].isResolved)
	require.Equal(t, "b", candidates[1].Key)
	require.False(t, candidates[1].isResolved)
}

func TestMergeLeavesDifferentVersionsUnresolved(t *testing.T) {
	newer := newPage(false, "a")
	newer.Rows[0].Version.Timestamp = 2
	candidates, isTruncated := mergeTwoPages(t, newPage(false, "a"), newer)
	require.False(t, isTruncated)
	require.Len(t, candidates, 1)
	require.False(t, candidates[0].isResolved)
}

func TestDeletedWitnessDoesNotEmitItsPrefixOrHideLaterKeys(t *testing.T) {
	page := newListing(&wire.ListRequest{Delimiter: "/", Limit: 10})
	candidates, isTruncated := mergeTwoPages(t, newPage(false, "p/x", "q"), newPage(false, "p/y", "q"))
	page.addCandidates(candidates, isTruncated)
	require.Empty(t, page.items)
	require.False(t, page.isExhausted)
	require.Equal(t, "p/x", page.position)

	page.addCandidates(mergeTwoPages(t, newPage(false, "p/z", "q"), newPage(false, "p/z", "q")))
	reply := page.createReply()
	require.False(t, reply.IsTruncated)
	require.Len(t, reply.Items, 2)
	require.Equal(t, wire.ListItem{Key: "p/", IsPrefix: true}, reply.Items[0])
}

func TestListingResumesAfterACommonPrefix(t *testing.T) {
	require.Greater(t, newListing(&wire.ListRequest{Delimiter: "/", StartAfter: "p/"}).position, "p/\U0010FFFF")
}
