package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage"
)

// createMarkDirectory returns an empty directory on tmpfs.
func createMarkDirectory(t *testing.T) string {
	parent, err := PrepareDefaultMarkDirectory()
	if err != nil {
		t.Skipf("no tmpfs for marks: %v", err)
	}
	directory, err := os.MkdirTemp(parent, "test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// getIdentity opens and closes the store of config with its mark.
func getIdentity(t *testing.T, config Config) storage.Identity {
	mark, closeMark, err := openMark(&config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, closeMark()) }()
	store, err := storage.Open(storage.Options{Directory: config.DataDirectory, NodeID: "node", Mark: mark})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return store.GetIdentity()
}

func TestMarkOfAnotherPathDoesNotMakeDiskLost(t *testing.T) {
	original := Config{NodeID: "node", DataDirectory: t.TempDir(), MarkDirectory: createMarkDirectory(t)}
	first := getIdentity(t, original)
	replacement := original
	replacement.DataDirectory = t.TempDir()
	getIdentity(t, replacement)
	second := getIdentity(t, original)
	require.NotEqual(t, first.Incarnation, second.Incarnation)
	require.Equal(t, []storage.IncarnationEnd{{Incarnation: first.Incarnation}}, second.Lineage)
}

func TestStartKeepsMarksOfOtherNodesAndRunningServers(t *testing.T) {
	directory := createMarkDirectory(t)
	openNodeMark := func(nodeID, dataDirectory string) func() error {
		_, closeMark, err := openMark(&Config{NodeID: nodeID, DataDirectory: dataDirectory, MarkDirectory: directory}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return closeMark
	}
	require.NoError(t, openNodeMark("node-1", "/data/stopped")())
	closeRunning := openNodeMark("node", "/data/running")
	require.NoError(t, openNodeMark("node", "/data/new")())
	require.NoError(t, closeRunning())
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 3)
}

func TestValidateMarkDirectoryRequiresDirectory(t *testing.T) {
	parent := createMarkDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(parent, "file"), nil, 0o600))
	require.NoError(t, os.Symlink("absent", filepath.Join(parent, "dangling")))
	require.NoError(t, os.Symlink(".", filepath.Join(parent, "link")))
	for name, isValid := range map[string]bool{"file": false, "file/marks": false, "dangling": false, "dangling/marks": false, "link": true, "link/new/marks": true} {
		err := ValidateMarkDirectory(&Config{DataDirectory: "/data", MarkDirectory: filepath.Join(parent, name)})
		require.Equal(t, isValid, err == nil, "%s: %v", name, err)
	}
}
