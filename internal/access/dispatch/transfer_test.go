package dispatch

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func createRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func downloadRange(t *testing.T, dispatcher *Dispatcher, entry object.Entry, selected object.Range) ([]byte, error) {
	body := dispatcher.OpenBody(t.Context(), &Object{Bucket: testBucket, Entry: entry}, selected)
	defer body.Close()
	return io.ReadAll(body)
}

func TestBodiesRoundTripAtSizeBoundariesWhateverTheHint(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		for _, size := range []int{0, 1, object.MaxInlineSize, object.MaxInlineSize + 1, object.ChunkSize, 2 * object.ChunkSize, 2*object.ChunkSize + 1} {
			data := createRandomBytes(size)
			for _, sizeHint := range []int{-1, 0, size / 2, size, 2 * size} {
				entry, inline, err := dispatcher.UploadBody(t.Context(), testBucket, "key", iotest.HalfReader(bytes.NewReader(data)), int64(sizeHint))
				require.NoError(t, err)
				require.NoError(t, entry.ValidateContent(inline))
				require.Equal(t, md5.Sum(data), entry.MD5)
				require.Equal(t, size <= object.MaxInlineSize, entry.IsInline())
				var received bytes.Buffer
				body := dispatcher.OpenBody(t.Context(), &Object{Bucket: testBucket, Entry: entry, Body: inline}, object.Range{})
				_, err = io.Copy(&received, body)
				require.NoError(t, err)
				require.NoError(t, body.Close())
				require.True(t, bytes.Equal(data, received.Bytes()), "size %d, hint %d", size, sizeHint)
			}
		}
	})
}

func TestRangesSpanExtentsAndSurviveFailingSources(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		var entry object.Entry
		var data []byte
		for _, size := range []int{object.ChunkSize + 10, 0, 7, 2 * object.ChunkSize} {
			part := createRandomBytes(size)
			extent, err := dispatcher.UploadBlob(t.Context(), testBucket, "key", bytes.NewReader(part))
			require.NoError(t, err)
			entry.Extents, entry.Size, data = append(entry.Extents, extent), entry.Size+extent.Size, append(data, part...)
		}
		for _, failure := range []scriptedAnswer{{}, {isCorrupt: true}, {isSilent: true}, refuseWith(wire.CodeMissingChunk)} {
			cluster.script = answerFrom(failure, "a", "b")
			for _, selected := range []object.Range{{}, {Offset: -5}, {Offset: object.ChunkSize - 1, Length: 30}, {Offset: entry.Size}} {
				received, err := downloadRange(t, cluster.createDispatcher(Options{}), entry, selected)
				require.NoError(t, err)
				require.True(t, bytes.Equal(selected.Slice(data), received), "range %+v", selected)
			}
		}
		clear(cluster.chunks)
		cluster.script = nil
		_, err := downloadRange(t, dispatcher, entry, object.Range{})
		require.Equal(t, wire.CodeMissingChunk, wire.GetCode(err))
	})
}

func TestTruncatedBodyIsAnError(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		for _, size := range []int{10, 3 * object.ChunkSize / 2} {
			body := io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(io.ErrUnexpectedEOF))
			_, _, err := cluster.createDispatcher(Options{}).UploadBody(t.Context(), testBucket, "key", body, -1)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	})
}

func TestTransfersRunOnlyABoundedDistanceAhead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher, data := cluster.createDispatcher(Options{}), make([]byte, 32*object.ChunkSize)
		entry, _, err := dispatcher.UploadBody(t.Context(), testBucket, "key", bytes.NewReader(data), -1)
		require.NoError(t, err)
		body := dispatcher.OpenBody(t.Context(), &Object{Bucket: testBucket, Entry: entry}, object.Range{})
		_, err = body.Read(make([]byte, 1))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, len(cluster.takeRequests(wire.MethodGetChunk)), 3)
		require.NoError(t, body.Close())

		cluster.script = func(sent sentRequest) scriptedAnswer {
			return scriptedAnswer{isSilent: sent.Method == wire.MethodPutChunk}
		}
		source := bytes.NewReader(data)
		_, _, err = dispatcher.UploadBody(t.Context(), testBucket, "key", source, -1)
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
		require.LessOrEqual(t, len(data)-source.Len(), (uploadConcurrency+1)*object.ChunkSize)
	})
}
