package transfer

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// memoryStore serves the Body of the object that it is given.
type memoryStore struct {
	chunks          sync.Map
	putErr          error
	openReaderCount atomic.Int64
	releaseCount    atomic.Int64
}

func (s *memoryStore) PutChunk(_ context.Context, _, _ string, id object.ChunkID, chunk dispatch.ChunkData) error {
	s.chunks.Store(id, bytes.Clone(chunk.Bytes))
	chunk.Buffer.Release()
	return s.putErr
}

func (s *memoryStore) StartRenewals(context.Context, string, string, object.BlobID) func(error) {
	return func(err error) {
		if err != nil {
			s.releaseCount.Add(1)
		}
	}
}

type countedReader struct {
	io.Reader
	store *memoryStore
}

func (r countedReader) Close() error {
	r.store.openReaderCount.Add(-1)
	return nil
}

func (s *memoryStore) OpenBody(_ context.Context, found *dispatch.Object, selected object.Range) io.ReadCloser {
	s.openReaderCount.Add(1)
	return countedReader{bytes.NewReader(selected.Slice(found.Body)), s}
}

func (s *memoryStore) readUpload(upload Upload) []byte {
	data := append([]byte{}, upload.Inline...)
	for id := range upload.Entry.IterateChunks() {
		stored, _ := s.chunks.Load(id)
		data = append(data, stored.([]byte)...)
	}
	return data
}

func createData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// createManager checks at the end of the test that every reservation was returned.
func createManager(t *testing.T, memoryBytes int64) (*Manager, *memoryStore) {
	store, directory := new(memoryStore), t.TempDir()
	manager := NewManager(Options{Store: store, MemoryBytes: memoryBytes, SpillDirectory: directory, MaxSpillFileCount: 100})
	t.Cleanup(func() {
		for pool, size := range map[*semaphore.Weighted]int64{manager.receivingMemory: memoryBytes / 4,
			manager.sendingMemory: max(memoryBytes/4, object.ChunkSize), manager.readAheadMemory: memoryBytes / 8 * 3, manager.bufferMemory: memoryBytes / 8} {
			require.True(t, pool.TryAcquire(size))
		}
		files, _ := os.ReadDir(directory)
		require.Empty(t, files)
		require.Zero(t, manager.spillFileCount.Load())
		require.Zero(t, store.openReaderCount.Load())
	})
	return manager, store
}

func TestRoundTripWithAndWithoutMemory(t *testing.T) {
	for _, memoryBytes := range []int64{0, 64 << 20} {
		for _, size := range []int{0, 6700, object.MaxInlineSize, object.MaxInlineSize + 1, object.ChunkSize, 9*object.ChunkSize + 7} {
			t.Run(fmt.Sprintf("memory %d size %d", memoryBytes, size), func(t *testing.T) {
				manager, store := createManager(t, memoryBytes)
				data := createData(size)
				for _, maxSize := range []int64{int64(size), 1 << 30} {
					upload, err := manager.Upload(t.Context(), "bucket", "key", iotest.HalfReader(bytes.NewReader(data)), UploadOptions{MaxSize: maxSize, MayInline: true})
					require.NoError(t, err)
					upload.Release()
					require.NoError(t, upload.Entry.ValidateContent(upload.Inline))
					require.Equal(t, size <= object.MaxInlineSize, upload.Entry.IsInline())
					require.Equal(t, md5.Sum(data), upload.Entry.MD5)
					require.True(t, bytes.Equal(data, store.readUpload(upload)))
				}
				download, err := manager.OpenDownload(t.Context(), &dispatch.Object{Body: data}, int64(size/3), int64(size))
				require.NoError(t, err)
				defer download.Close()
				var received bytes.Buffer
				_, err = download.WriteTo(&received)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[size/3:], received.Bytes()))
			})
		}
	}
}

func TestFailedUploadReturnsItsCause(t *testing.T) {
	for _, memoryBytes := range []int64{0, 64 << 20} {
		manager, store := createManager(t, memoryBytes)
		data, options := createData(20*object.ChunkSize), UploadOptions{MaxSize: 1 << 30}
		_, err := manager.Upload(t.Context(), "bucket", "key", io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF)), options)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		store.putErr = errors.New("no quorum")
		_, err = manager.Upload(t.Context(), "bucket", "key", bytes.NewReader(data), options)
		require.ErrorIs(t, err, store.putErr)
		require.EqualValues(t, 2, store.releaseCount.Load())
	}
}

func TestSpillFilesStayWithinTheSpareSpace(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		manager, _ := createManager(t, 0)
		manager.getSpillSpace = func() int64 { return 3 * object.ChunkSize }
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range 3 {
			reader, writer := io.Pipe()
			defer writer.CloseWithError(io.ErrUnexpectedEOF)
			uploads.Go(func() {
				_, err := manager.Upload(t.Context(), "bucket", "key", reader, UploadOptions{MaxSize: 1 << 30})
				assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
			})
		}
		synctest.Wait()
		_, err := manager.Upload(t.Context(), "bucket", "key", bytes.NewReader(createData(object.ChunkSize)), UploadOptions{MaxSize: 1 << 30})
		require.ErrorContains(t, err, "its disk can buffer")
	})
}

func TestSlowUploadUsesMemoryOnNearlyFullDisk(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		manager, store := createManager(t, 64<<20)
		manager.getSpillSpace = func() int64 { return -1 }
		data := createData(3 * object.ChunkSize)
		reader, writer := io.Pipe()
		go func() {
			time.Sleep(2 * slowChunkDuration)
			_, err := writer.Write(data)
			writer.CloseWithError(err)
		}()
		upload, err := manager.Upload(t.Context(), "bucket", "key", reader, UploadOptions{MaxSize: 1 << 30})
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, store.readUpload(upload)))
	})
}

func TestStalledUploadsDoNotBlockOthers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		manager, store := createManager(t, 8<<20)
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for range 50 {
			reader, writer := io.Pipe()
			defer writer.CloseWithError(io.ErrUnexpectedEOF)
			stalled.Go(func() {
				_, err := manager.Upload(t.Context(), "bucket", "key", reader, UploadOptions{MaxSize: 1 << 30})
				assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
			})
		}
		synctest.Wait()
		data := createData(5 * object.ChunkSize)
		upload, err := manager.Upload(t.Context(), "bucket", "key", bytes.NewReader(data), UploadOptions{MaxSize: 1 << 30})
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, store.readUpload(upload)))
	})
}

func TestStalledDownloadFreesItsReadAheadAndResumes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		manager, store := createManager(t, 64<<20)
		data := createData(12 * object.ChunkSize)
		download, err := manager.OpenDownload(t.Context(), &dispatch.Object{Body: data}, 0, int64(len(data)))
		require.NoError(t, err)
		reader, writer := io.Pipe()
		go func() {
			_, err := download.WriteTo(writer)
			writer.CloseWithError(errors.Join(err, download.Close()))
		}()
		synctest.Wait()
		require.EqualValues(t, 1, store.openReaderCount.Load())
		time.Sleep(2 * stallDuration)
		require.Zero(t, store.openReaderCount.Load())
		received, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, received))
	})
}

// limitRecorder is a SocketWriter that records the limit in effect at each write.
type limitRecorder struct {
	current int
	limits  []int
}

func (r *limitRecorder) LimitUnsentBytes(byteCount int) { r.current = byteCount }

func (r *limitRecorder) Write(data []byte) (int, error) {
	r.limits = append(r.limits, r.current)
	return len(data), nil
}

func TestLargeUnsentLimitNeedsReservationAndEndsBeforeLastWrite(t *testing.T) {
	for memoryBytes, expected := range map[int64][]int{0: {smallUnsentLimit}, 64 << 20: {largeUnsentLimit, smallUnsentLimit}} {
		manager, _ := createManager(t, memoryBytes)
		download, err := manager.OpenDownload(t.Context(), &dispatch.Object{Body: createData(3 << 20)}, 0, 3<<20)
		require.NoError(t, err)
		var socket limitRecorder
		_, err = download.WriteTo(&socket)
		require.NoError(t, errors.Join(err, download.Close()))
		require.Equal(t, expected, slices.Compact(socket.limits))
		require.True(t, manager.socketMemory.TryAcquire(memoryBytes/2))
	}
}
