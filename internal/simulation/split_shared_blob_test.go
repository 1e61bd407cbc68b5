package simulation

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
)

// storeChunkedObject writes key outside the history, and returns it as a download finds it.
func (s *scenario) storeChunkedObject(dispatcher *dispatch.Dispatcher, key string, body []byte) *dispatch.Object {
	entry, _, err := dispatcher.UploadBody(s.t.Context(), mainBucket, key, bytes.NewReader(body), -1)
	require.NoError(s.t, err)
	entry.Key = key
	_, err = dispatcher.Write(s.t.Context(), mainBucket, &entry, nil, dispatch.WriteOptions{})
	require.NoError(s.t, err)
	found, err := dispatcher.Get(s.t.Context(), mainBucket, key, dispatch.GetOptions{})
	require.NoError(s.t, err)
	return found
}

func TestSplitDoesNotEndDownloadOfRenamedObject(t *testing.T) {
	for oldKey, newKey := range map[string]string{lowerKey: testKey, testKey: lowerKey} {
		t.Run(oldKey, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				dispatcher, body := s.newClientVia(stepTimeout).dispatcher, bytes.Repeat([]byte("x"), object.MaxInlineSize+1)
				found := s.storeChunkedObject(dispatcher, oldKey, body)
				copied := found.Entry
				copied.Key = newKey
				for _, entry := range []*object.Entry{&copied, {Key: oldKey, IsTombstone: true}} {
					_, err := dispatcher.Write(s.t.Context(), mainBucket, entry, nil, dispatch.WriteOptions{ShouldReserve: true})
					require.NoError(s.t, err)
				}
				s.completeSplit(splitPoint, "ijk")
				time.Sleep(time.Minute) // The parent trims the child's rows.
				download := dispatcher.OpenBody(s.t.Context(), found, object.Range{})
				defer download.Close()
				received, err := io.ReadAll(download)
				require.NoError(s.t, err)
				require.True(s.t, bytes.Equal(body, received))
			})
		})
	}
}
