package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreThatKeepsInodeAndModificationTimeIsCopy(t *testing.T) {
	directory := t.TempDir()
	checkAndRenew := func(expected bool) {
		t.Helper()
		store, err := Open(Options{Directory: directory, NodeID: "a", IsSimulation: true})
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		isCopy, err := store.IsCopy()
		require.NoError(t, err)
		require.Equal(t, expected, isCopy)
		require.NoError(t, store.RenewStamp())
	}
	checkAndRenew(false)
	checkAndRenew(false)
	path := filepath.Join(directory, stampFileName)
	original, err := os.Stat(path)
	require.NoError(t, err)
	time.Sleep(50 * time.Millisecond) // The kernel's file timestamps advance once per tick, of at most 10 ms.
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, original.ModTime()))
	checkAndRenew(true)
	checkAndRenew(false)
}
