package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestListingCoversRoutingKeysOfItsRemainingItems(t *testing.T) {
	for _, test := range []struct {
		request    ListRequest
		start, end string
	}{
		{ListRequest{}, "", "\xff"},
		{ListRequest{Prefix: "p/", StartAfter: "a"}, "p/", "p/\xff"},
		{ListRequest{StartAfter: "a", From: "p/m"}, "p/m", "\xff"},
		{ListRequest{Delimiter: "/", StartAfter: "p/", From: "p/m"}, "p/\xff", "\xff"},
		{ListRequest{Prefix: object.UploadPrefix + "c", StartAfter: object.UploadPrefix + "clip\x00id"}, "clip", "c\xff"},
		{ListRequest{Prefix: object.HistoryPrefix}, "k", "k\x00"},
	} {
		require.Equal(t, routing.Interval{Start: test.start, End: test.end}, test.request.ComputeInterval(routing.Interval{Start: "k"}), "%q", test.request.Prefix)
	}
	hashed := routing.Interval{IsHashed: true}
	require.Equal(t, hashed, (&ListRequest{Prefix: "p/", StartAfter: "p/a"}).ComputeInterval(hashed))
}
