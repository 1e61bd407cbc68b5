package storage

import (
	"bytes"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// Pages that a failed fsync has left in the cache must not be read or written again.
func TestOpenEvictsNewestSegmentFromPageCache(t *testing.T) {
	options := Options{Directory: t.TempDir(), NodeID: "node-1", SegmentBytes: 8 << 20, ReserveBytes: 1 << 20, Mark: new(MemoryMark)}
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(options.Directory, &filesystem))
	if filesystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs keeps its files in the page cache")
	}
	store, err := Open(options)
	require.NoError(t, err)
	body := generateBody(1, 200<<10)
	for timestamp := range uint64(20) {
		require.NoError(t, putEntry(store, testSource, buildEntry(string(rune('a'+timestamp)), 1, body), body))
	}
	require.NoError(t, store.Close())

	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	file, err := os.Open(store.log.GetPath(1))
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency)))
	require.NoError(t, unix.Munmap(mapping))
	require.Zero(t, errno)
	require.Zero(t, residency&1, "the first page of the segment is still cached")
}

func TestFrameOfFailedSyncIsTruncated(t *testing.T) {
	var isFailing atomic.Bool
	options := Options{Directory: t.TempDir(), NodeID: "node-1", IsSimulation: true, Mark: new(MemoryMark)}
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, "0000000001.log") && isFailing.Load() {
			return unix.ENOSPC
		}
		return nil
	}))
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, putEntry(store, testSource, buildEntry("synced", 1, nil), nil))
	isFailing.Store(true)
	require.ErrorIs(t, putEntry(store, testSource, buildEntry("failed", 1, nil), nil), unix.ENOSPC)
	size, err := store.log.GetFileSize(1)
	require.NoError(t, err)
	require.Equal(t, seglog.Position(options.Mark.Load().Position).GetOffset(), size)
}

func TestUnreadableBlocksAfterTheMarkLoseNothing(t *testing.T) {
	options := Options{Directory: t.TempDir(), NodeID: "node-1", IsSimulation: true, Mark: new(MemoryMark)}
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, putEntry(store, testSource, buildEntry("synced", 1, nil), nil))
	require.NoError(t, store.Close())
	identity, end := store.GetIdentity(), seglog.Position(options.Mark.Load().Position).GetOffset()

	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, "0000000001.log") && op.Offset >= end {
			return unix.EIO
		}
		return nil
	}))
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	requireContinuation(t, identity, store.GetIdentity())
}

func TestUncachedReadReturnsOnlyIntactChunks(t *testing.T) {
	store, err := Open(Options{Directory: t.TempDir(), NodeID: "node-1", SegmentBytes: 8 << 20, ReserveBytes: 1 << 20})
	require.NoError(t, err)
	defer store.Close()
	allocate := func(size int) []byte { return make([]byte, size+1)[1:] }
	var id object.ChunkID
	for index, size := range []int{1, object.MaxInlineSize + 1, object.ChunkSize - 1, object.ChunkSize} {
		id = object.ChunkID{Blob: object.BlobID{1}, Index: uint32(index)}
		expected := generateBody(uint64(index), size)
		require.NoError(t, putChunk(store, testSource, id, expected))
		body, err := store.ReadChunkUncached(allocate, testSource, id)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, body), "size %d", size)
	}
	row, err := store.getDurableChunk(testSource, id)
	require.NoError(t, err)
	file, err := os.OpenFile(store.log.GetPath(row.Position.GetSegment()), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damage"), row.Position.GetOffset()+object.ChunkSize/2)
	require.NoError(t, err)
	_, err = store.ReadChunkUncached(allocate, testSource, id)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = store.ReadChunkUncached(allocate, testSource, object.ChunkID{})
	require.ErrorIs(t, err, ErrChunkNotFound)
}
