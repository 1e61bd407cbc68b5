package storage

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStartSyncsEveryFileOfCopiedDirectory(t *testing.T) {
	f := newFixtureOnDisk(t)
	f.putSegments(3)
	require.NoError(t, f.RenewStamp())
	f.closeStore()
	var syncedPaths sync.Map
	f.wrapFS = func(vfs.FS) vfs.FS {
		return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				syncedPaths.Store(operation.Path, true)
			}
			return nil
		}))
	}
	isSynced := func(path string) bool {
		_, isFound := syncedPaths.Load(path)
		return isFound
	}
	f.openStore()
	f.closeStore()
	require.False(t, isSynced(f.log.GetPath(1)), "a start on the original directory syncs no sealed segment")

	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(f.options.Directory)))
	segments, err := fs.Glob(os.DirFS(copyPath), logDirectoryName+"/*")
	require.NoError(t, err)
	tables, err := fs.Glob(os.DirFS(copyPath), indexDirectoryName+"/*.sst")
	require.NoError(t, err)
	require.Greater(t, len(segments), 3)
	require.NotEmpty(t, tables)

	f.options.Directory = copyPath
	f.openStore()
	for _, name := range append(append(segments, tables...), logDirectoryName, indexDirectoryName, ".", "..") {
		path := filepath.Join(copyPath, name)
		if _, err := os.Stat(path); err == nil { // A compaction may have deleted it.
			require.True(t, isSynced(path), name)
		}
	}
}
