package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestTwoRemovalsOfOneKeyInOneSegment(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		body := make([]byte, f.Store.options.SegmentBytes)
		removeKey := func(t *Transaction) error { return t.RemoveEntry(testSource, "key") }
		f.putObject("key", 1, []byte("first"))
		f.putObject("unchanged", 1, body)
		f.runUpdate(removeKey)
		f.putObject("key", 2, []byte("second"))
		f.runUpdate(removeKey)
		for timestamp := range uint64(3) {
			f.putObject("overwritten", timestamp+1, body)
			require.NoError(t, f.Compact(t.Context()))
		}
		f.rebuildIndex()
		f.requireBody("key", nil)
	})
}
