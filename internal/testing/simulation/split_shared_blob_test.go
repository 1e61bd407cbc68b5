package simulation

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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
				s.requireBody(dispatcher, found, body)
			})
		})
	}
}

func (s *scenario) requireBody(dispatcher *dispatch.Dispatcher, found *dispatch.Object, expected []byte) {
	download := dispatcher.OpenBody(s.t.Context(), found, object.Range{})
	defer download.Close()
	received, err := io.ReadAll(download)
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(expected, received))
}

// copyDuringSplit stores body under lowerKey, and copies it to testKey. A split separates them after the copy's token.
func (s *scenario) copyDuringSplit(dispatcher *dispatch.Dispatcher, body []byte, options dispatch.WriteOptions) error {
	copied, split := s.storeChunkedObject(dispatcher, lowerKey, body).Entry, sync.OnceFunc(func() { s.completeSplit(splitPoint, "dei") })
	copied.Key, options.BlobSourceKey, options.BeforeStore = testKey, lowerKey, func() error { split(); return nil }
	_, err := dispatcher.Write(s.t.Context(), mainBucket, &copied, nil, options)
	return err
}

func TestCopySucceedsAlthoughSplitFollowsItsToken(t *testing.T) {
	for _, options := range []dispatch.WriteOptions{{ShouldReserve: true}, {Condition: wire.Condition{Kind: wire.IfAbsent}}} {
		runSplitScenario(t, func(s *scenario) {
			dispatcher, body := s.newClientVia(stepTimeout).dispatcher, bytes.Repeat([]byte("xyz"), object.ChunkSize/2)
			require.NoError(s.t, s.copyDuringSplit(dispatcher, body, options))
			s.healCluster()
			found, err := dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
			require.NoError(s.t, err)
			s.requireBody(dispatcher, found, body)
		})
	}
}
