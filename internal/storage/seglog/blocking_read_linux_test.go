package seglog

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openBlockingReader(t *testing.T, path string) blockingReader {
	t.Helper()
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return blockingReader{path, file}
}

func TestBlockingReaderReadsEvictedAndCachedBytes(t *testing.T) {
	t.Parallel()
	path, content := filepath.Join(t.TempDir(), "segment"), bytes.Repeat([]byte("0123456"), 50_000)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	reader := openBlockingReader(t, path)
	require.NoError(t, reader.file.SyncData())
	require.NoError(t, evictPageCache(reader.file.Fd()))
	buffer := make([]byte, 200_000)
	for _, offset := range []int{100_001, 100_002, 0} {
		count, err := reader.ReadAt(buffer, int64(offset))
		require.NoError(t, err)
		require.Equal(t, content[offset:offset+len(buffer)], buffer[:count])
	}
	count, err := reader.ReadAt(buffer, int64(len(content)-10))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, content[len(content)-10:], buffer[:count])
}

func TestBlockingReaderReturnsTheErrorNumberAndPath(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := openBlockingReader(t, directory).ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.EISDIR)
	require.ErrorContains(t, err, directory)
}
