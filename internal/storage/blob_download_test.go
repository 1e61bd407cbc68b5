package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) requireNeededWithoutEntry(expected bool) {
	f.t.Helper()
	isNeeded, err := f.IsNeededWithoutEntry(testSource, testChunk.Blob)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, isNeeded)
}

// renameTestObject leaves testChunk pinned by the key "new", after the key "old" has pinned it too.
func (f *fixture) renameTestObject() {
	f.pinTestChunk("old")
	f.pinTestChunk("new")
	f.requireNeededWithoutEntry(false)
	f.putObject("old", 2, nil)
}

func TestSharedBlobIsNeededForLifetimeAfterReplacement(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		f.renameTestObject()
		f.rebuildIndex()
		time.Sleep(4 * time.Minute)
		f.requireNeededWithoutEntry(true)
		time.Sleep(70 * time.Second)
		f.requireNeededWithoutEntry(false)
		f.requireChunkAfter(time.Hour, true)
	})
}

func TestReleaseKeepsBlobForDownloadOfReplacedObject(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		f.renameTestObject()
		f.runUpdate(func(t *Transaction) error { return t.RemoveEntry(testSource, "new") })
		f.releaseTestChunk()
		f.requireChunkAfter(4*time.Minute, true)
		f.requireChunkAfter(70*time.Second, false)
	})
}

func TestImportedRetentionSurvivesRebuildAndEnds(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		f.pinTestChunk("new")
		stored, err := f.GetEntry(testSource, "new")
		require.NoError(t, err)
		f.runUpdate(func(t *Transaction) error { t.RetainBlobs(testSource, &stored.Entry, 3*time.Minute); return nil })
		f.rebuildIndex()
		time.Sleep(2 * time.Minute)
		retention, err := f.GetRetention(testSource, &stored.Entry)
		require.NoError(t, err)
		require.InDelta(t, 60, retention.Seconds(), 10)
		f.requireNeededWithoutEntry(true)
		time.Sleep(70 * time.Second)
		f.requireNeededWithoutEntry(false)
		f.requireChunkAfter(time.Hour, true)
	})
}
