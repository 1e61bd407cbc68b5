package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestShortChunksEndTheSlowState(t *testing.T) {
	runWithLink(t, 100e3, func(t *testing.T, _ *fakeCluster, link *limitedLink, dispatcher *Dispatcher) {
		upload := func() error {
			_, err := uploadBytes(t.Context(), dispatcher, make([]byte, object.MaxInlineSize+1))
			return err
		}
		require.NoError(t, upload())
		link.setRate(1e9)
		var uploads errgroup.Group
		for range 32 {
			uploads.Go(upload)
		}
		require.NoError(t, uploads.Wait())
		require.Greater(t, link.setRate(1e9), 1, "chunks in transit together")
	})
}
