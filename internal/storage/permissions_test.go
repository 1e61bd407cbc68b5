package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestKeysAndBodiesAreReadableOnlyByTheOwner(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory, NodeID: "node-1", FS: vfs.Default, Mark: &MemoryMark{}})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	for _, name := range []string{indexDirectoryName, logDirectoryName} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, name)
	}
}
