package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const firstForkedSource, secondForkedSource = testSource + 1, testSource + 2

// writeLegacyHistories leaves a closed directory of format 2, and returns a backup of another continuation of its first segment.
// Each has given one keyspace to its own source. The directory has written extraRowCount further rows.
func (f *fixture) writeLegacyHistories(extraRowCount int) (backup *vfs.MemFS) {
	f.putObject("common", 1, nil)
	f.closeStore()
	common, mark := f.fs.CrashClone(vfs.CrashCloneCfg{}), f.mark.Clone()
	writeHistory := func(source routing.SourceID, rowCount, segmentCount int) {
		f.openStore() // At its mark, the log keeps its salt.
		for index := range rowCount {
			require.NoError(f.t, putEntry(f.Store, source, buildEntry(fmt.Sprint("key", index), 1, nil), nil))
		}
		f.putSegments(segmentCount)
		require.NoError(f.t, putEntry(f.Store, source, buildEntry("last", 1, nil), nil))
		require.NoError(f.t, f.flushIndex())
		f.identity.FormatVersion, f.identity.Salt, f.identity.SaltChanges = 2, f.identity.SaltChanges[0].Salt, nil
		require.NoError(f.t, f.saveIdentity())
		f.closeStore()
	}
	writeHistory(firstForkedSource, 30, 0)
	backup, f.fs, f.mark = f.fs, common, mark
	writeHistory(secondForkedSource, 1+extraRowCount, 1)
	f.mark = &MemoryMark{}
	return backup
}

func TestLogWithTwoHistoriesOfEarlierFormatIsRefused(t *testing.T) {
	for extraRowCount, expected := range map[int]string{0: "ends at sequence", 50: fmt.Sprintf("%016x, but .* source %016x", firstForkedSource, secondForkedSource)} {
		f := newFixture(t)
		backup := f.writeLegacyHistories(extraRowCount)
		for _, name := range append(identityFileNames[:], logDirectoryName, indexDirectoryName) {
			f.copyFromBackup(backup, name)
		}
		files := f.fs.String()
		for range 2 {
			_, err := Open(f.getOptions())
			require.ErrorContains(t, err, "two histories")
			require.Regexp(t, expected, err.Error())
			require.Equal(t, files, f.fs.String())
		}
	}
}

func TestIndexOfAnotherHistoryOfEarlierFormatIsRebuilt(t *testing.T) {
	f := newFixture(t)
	backup := f.writeLegacyHistories(0)
	require.NoError(t, f.fs.RemoveAll(f.getPath(indexDirectoryName)))
	f.copyFromBackup(backup, indexDirectoryName)
	f.openStore()
	require.Empty(t, f.GetIdentity().Lineage, "a directory with files of two histories must be lost")
	f.requireSourceKeys(firstForkedSource)
	f.requireSourceKeys(secondForkedSource, "key0", "last")
}

// Releases up to format 3 refuse a higher number. Only formats 1 and 2 lack the records that a proven upgrade stands in for.
func TestUpgradeRaisesFormatAndIsProvenOnlyForFormats1And2(t *testing.T) {
	const lastReleasedFormat = 3
	for formatVersion := 1; formatVersion <= lastReleasedFormat; formatVersion++ {
		f := newFixture(t)
		f.putObject("key", 1, nil)
		f.identity.FormatVersion = formatVersion
		require.NoError(t, f.saveIdentity())
		f.closeStore()
		f.openStore()
		require.Equal(t, formatVersion <= 2, f.GetProvenUpgrade() != 0, "format %d", formatVersion)
		for _, name := range identityFileNames {
			saved, err := f.readIdentityFile(name)
			require.NoError(t, err)
			require.Greater(t, saved.FormatVersion, lastReleasedFormat)
		}
	}
}
