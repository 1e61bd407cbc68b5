package simulation

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestMovesAndSplitDoNotEndDownloadOfRenamedObject(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		dispatcher, body := s.newClientVia(stepTimeout).dispatcher, bytes.Repeat([]byte("x"), object.MaxInlineSize+1)
		found := s.storeChunkedObject(dispatcher, testKey, body)
		copied := found.Entry
		copied.Key = lowerKey
		for _, entry := range []*object.Entry{&copied, {Key: testKey, IsTombstone: true}} {
			_, err := dispatcher.Write(s.t.Context(), mainBucket, entry, nil, dispatch.WriteOptions{ShouldReserve: true})
			require.NoError(s.t, err)
		}
		s.moveSource("a", "d")
		s.moveSource("b", "e")
		s.moveSource("c", "l")
		s.requireBody(dispatcher, found, body)
		s.completeSplit(splitPoint, "ijk")
		time.Sleep(time.Minute) // The parent trims the child's rows.
		download := dispatcher.OpenBody(s.t.Context(), found, object.Range{})
		defer download.Close()
		received, err := io.ReadAll(download)
		require.NoError(s.t, err)
		require.True(s.t, bytes.Equal(body, received))
	})
}
