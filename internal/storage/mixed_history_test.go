package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// copyFromBackup copies a file or directory of backup over the data directory, and deletes nothing.
func (f *fixture) copyFromBackup(backup *vfs.MemFS, name string) {
	_, err := vfs.Clone(backup, f.fs, f.getPath(name), f.getPath(name), vfs.CloneSync)
	require.NoError(f.t, err)
}

func (f *fixture) requireSourceKeys(source routing.SourceID, expected ...string) {
	f.t.Helper()
	rows, _, err := f.Scan(source, ScanOptions{Limit: 100})
	require.NoError(f.t, err)
	var keys []string
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	require.Equal(f.t, expected, keys, "keys of source %d", source)
	require.EqualValues(f.t, len(expected), f.GetSummary(source).ObjectCount)
}

func TestBackupOverAnotherHistoryMixesNoSources(t *testing.T) {
	const firstSource, secondSource = testSource + 1, testSource + 2
	for _, sealedCount := range []int{0, 1, 3} {
		for _, index := range []string{"merged", "deleted", "not restored"} {
			t.Run(fmt.Sprintf("%d sealed segments, index %s", sealedCount, index), func(t *testing.T) {
				f := newFixture(t)
				f.putObject("common", 1, nil)
				older := f.fs.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, putEntry(f.Store, firstSource, buildEntry("first", 1, nil), nil))
				f.putObject("common", 2, generateBody(1, 4000))
				f.closeStore()
				newer := f.fs

				f.fs = older
				f.openStore() // secondSource receives the keyspace that firstSource has in newer.
				require.NoError(t, putEntry(f.Store, secondSource, buildEntry("second", 1, nil), nil))
				f.putSegments(sealedCount)
				require.NoError(t, putEntry(f.Store, secondSource, buildTombstone("first", 2), nil))
				f.closeStore()

				for _, name := range append(identityFileNames[:], logDirectoryName) {
					f.copyFromBackup(newer, name)
				}
				switch index {
				case "merged":
					f.copyFromBackup(newer, indexDirectoryName)
				case "deleted":
					require.NoError(t, f.fs.RemoveAll(f.getPath(indexDirectoryName)))
				}
				f.mark = &MemoryMark{}
				f.openStore()
				if sealedCount > 0 || index == "not restored" {
					require.Empty(t, f.GetIdentity().Lineage, "a directory with files of two histories must be lost")
				}
				for range 2 {
					f.requireSourceKeys(secondSource)
					f.requireSourceKeys(firstSource, "first")
					f.requireSourceKeys(testSource, "common")
					f.rebuildIndex()
				}
			})
		}
	}
}

func TestSaltChangesSurviveCrashesAndCompaction(t *testing.T) {
	f := newFixture(t)
	var keys []string
	for round := range 6 {
		for range 2 { // The second start replaces a salt that no frame has.
			f.crashStore(0, nil)
			f.mark = &MemoryMark{}
			f.openStore()
		}
		keys = append(keys, fmt.Sprint("key", round))
		f.putObject(keys[round], 1, make([]byte, f.Store.options.SegmentBytes/2))
		f.putObject(keys[round], 2, []byte("body"))
		require.NoError(t, f.Compact(t.Context()))
		require.NoError(t, f.flushIndex())
	}
	f.rebuildIndex()
	f.requireSourceKeys(testSource, keys...)
	require.Zero(t, f.GetIdentity().DamageCount)
	require.Len(t, f.GetIdentity().Lineage, 13) // Twelve reboots, and the restart that rebuilds the index.
}

func TestScanAcceptsNegativeObjectCount(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1, nil)
	state := *f.getSourceState(testSource)
	state.ObjectCount = -1
	f.sources.Store(testSource, &state)
	rows, _, err := f.Scan(testSource, ScanOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
}
