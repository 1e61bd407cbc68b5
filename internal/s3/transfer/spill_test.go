package transfer

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func createSpillManager(t *testing.T, spareBytes int64) *Manager {
	return NewManager(Options{SpillDirectory: t.TempDir(), MaxSpillFileCount: 100, GetSpillSpace: func() int64 { return spareBytes }})
}

func TestSpilledBodiesStayWithinSpareSpace(t *testing.T) {
	manager, body := createSpillManager(t, 4*object.ChunkSize), make([]byte, 2*object.ChunkSize+1)
	download, err := manager.SpillDownload(body)
	require.NoError(t, err)
	_, err = manager.SpillDownload(body)
	require.Error(t, err)
	require.NoError(t, download.Close())
	require.Zero(t, manager.spillFileCount.Load())
}

func TestSlowClientKeepsSpilledBodyForLimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := createSpillManager(t, object.ChunkSize)
		download, err := manager.SpillDownload(make([]byte, object.MaxInlineSize))
		require.NoError(t, err)
		time.Sleep(maxSpilledBodyAge + time.Second)
		_, err = io.ReadAll(download)
		require.ErrorIs(t, err, os.ErrClosed)
		require.NoError(t, download.Close())
		require.Zero(t, manager.spillFileCount.Load())
	})
}
