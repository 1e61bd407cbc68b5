package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// restoreSegment replaces a segment by its file in backup.
func (f *fixture) restoreSegment(backup *vfs.MemFS, segment seglog.SegmentID) {
	source, err := backup.Open(f.log.GetPath(segment))
	require.NoError(f.t, err)
	destination, err := f.fs.Create(f.log.GetPath(segment), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = io.Copy(destination, source)
	require.NoError(f.t, errors.Join(err, destination.Sync(), destination.Close(), source.Close()))
}

func TestEarlierCopyOfIndexedSegmentLosesTheDisk(t *testing.T) {
	for name, laterBytes := range map[string]int{"shorter": 40 << 10, "ends in zeros": 10} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.putObject("early", 1, []byte("body"))
			backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
			f.putObject("late", 1, generateBody(1, laterBytes))
			f.closeStore()
			f.restoreSegment(backup, 1)
			f.openStore()
			require.Positive(t, f.GetIdentity().DamageCount)
			require.EqualValues(t, 1, f.GetSummary(testSource).ObjectCount)
		})
	}
}

// compactFirstSegment fills segments 1 and 2, removes the entry in segment 1, and compacts until no trace of it remains.
// It returns the disk before the removal.
func (f *fixture) compactFirstSegment() (backup *vfs.MemFS) {
	body := make([]byte, f.Store.options.SegmentBytes)
	f.putObject("removed", 1, body)
	f.putObject("kept", 1, body)
	backup = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.runUpdate(func(t *Transaction) error { return t.RemoveEntry(testSource, "removed") })
	for timestamp := range uint64(4) {
		f.putObject("overwritten", timestamp+1, body)
		require.NoError(f.t, f.Compact(f.t.Context()))
	}
	f.closeStore()
	return backup
}

func TestSurplusSegmentDoesNotHideMissingOne(t *testing.T) {
	f := newFixture(t)
	f.restoreSegment(f.compactFirstSegment(), 1)
	require.NoError(t, f.fs.Remove(f.log.GetPath(2)))
	f.openStore()
	damageCount := f.GetIdentity().DamageCount
	require.Positive(t, damageCount)
	f.rebuildIndex()
	require.Equal(t, damageCount, f.GetIdentity().DamageCount, "the damage must be reported once")
}

func TestSurplusSegmentResurrectsNothing(t *testing.T) {
	for _, isRebuilt := range []bool{false, true} {
		t.Run(fmt.Sprint("rebuilt=", isRebuilt), func(t *testing.T) {
			f := newFixture(t)
			identity := f.GetIdentity()
			f.restoreSegment(f.compactFirstSegment(), 1)
			f.options.ShouldRebuildIndex = isRebuilt
			f.openStore()
			f.rebuildIndex()
			requireContinuation(t, identity, f.GetIdentity())
			require.EqualValues(t, 2, f.GetSummary(testSource).ObjectCount)
		})
	}
}

// After a compaction to the last level, an old checkpoint is visible at any sequence number.
func TestRotInTheManifestOfCompactedIndexUndoesNoWrite(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for timestamp := range uint64(40) {
			f.putObject("key", timestamp+1, nil)
			if timestamp%10 == 9 {
				require.NoError(t, f.flushIndex())
			}
			if timestamp == 19 {
				require.NoError(t, f.index.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			}
		}
		f.closeStore()
		f.openStore()
		f.putObject("other", 1, nil)
		f.closeStore()
		directory := f.getPath(indexDirectoryName)
		names, err := f.fs.List(directory)
		require.NoError(t, err)
		path := f.fs.PathJoin(directory, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })))
		info, err := f.fs.Stat(path)
		require.NoError(t, err)
		for intact, offset := f.fs, int64(0); offset < info.Size(); offset += 7 {
			f.fs, f.mark = intact.CrashClone(vfs.CrashCloneCfg{}), &MemoryMark{}
			f.flipFileBit(path, offset)
			f.openStore()
			f.putObject("key", 100, nil)
			require.NoError(t, errors.Join(f.flushIndex(), f.index.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
			rows, _, err := f.Scan(testSource, ScanOptions{Prefix: "key"})
			require.NoError(t, errors.Join(err, f.Close()))
			require.Len(t, rows, 1)
			require.EqualValues(t, 100, rows[0].Version.Timestamp, "offset %d", offset)
		}
	})
}

func TestRestoredDiskVoidsItsCursors(t *testing.T) {
	f := newFixture(t)
	backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.putObject("key", 1, nil)
	f.closeStore()
	f.fs = backup
	f.openStore()
	require.Positive(t, f.GetIdentity().DamageCount)
}

// Cursors that were stored after the first restore can survive the second.
func TestRestoresOfOneBackupHaveDifferentDamageCounts(t *testing.T) {
	f := newFixture(t)
	backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
	earlierCounts := []uint64{0}
	for range 3 {
		f.putObject("key", 1, nil)
		f.closeStore()
		f.fs = backup.CrashClone(vfs.CrashCloneCfg{})
		f.openStore()
		require.NotContains(t, earlierCounts, f.GetIdentity().DamageCount)
		earlierCounts = append(earlierCounts, f.GetIdentity().DamageCount)
	}
}
