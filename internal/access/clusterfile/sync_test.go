package clusterfile

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveSyncsDirectoriesAfterRename(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "cluster.json")
	var synced []string
	require.NoError(t, new(File).saveFile(path, func(ancestor string) error {
		require.FileExists(t, path)
		synced = append(synced, ancestor)
		return syncDirectory(ancestor)
	}))
	require.Subset(t, synced, []string{directory, filepath.Dir(directory), "/"})
	require.ErrorIs(t, new(File).saveFile(path, func(string) error { return syscall.EIO }), syscall.EIO)
}
