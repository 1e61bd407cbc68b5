package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// A backup of a running node can read the pre-written zeros of a segment, and then the frames that follow them.
func TestZerosInsideNewestSegmentAreDamageAtUnprovenStart(t *testing.T) {
	for name, headerBytes := range map[string]int64{"body": 0, "header and body": seglog.HeaderSize} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			body := generateBody(1, 100)
			for _, key := range []string{"before", "zeroed", "after"} {
				f.putObject(key, 1, body)
			}
			offset := f.getBodyPosition("zeroed").GetOffset()
			f.closeStore()
			file, err := f.fs.OpenReadWrite(f.log.GetPath(1), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, headerBytes+int64(len(body))), offset-headerBytes)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))

			f.mark = &MemoryMark{}
			f.openStore()
			f.requireDamage(Damage{Source: testSource, Key: "zeroed"})
			f.requireBody("before", body)
			f.requireBody("after", body)
			require.Len(t, f.GetIdentity().Lineage, 1, "traced damage must not make the disk lost")
		})
	}
}

// A backup that reads a segment while it is written, and also includes later segments, has such zeros in a sealed one.
func TestZerosInsideSealedSegmentAreDamageAtStart(t *testing.T) {
	for name, restore := range map[string]struct {
		headerBytes                                          int64
		isRebooted, isIndexDeleted, keepsModTime, keepsInode bool
	}{
		"over the directory":              {headerBytes: seglog.HeaderSize},
		"with a reboot":                   {headerBytes: seglog.HeaderSize, isRebooted: true},
		"without an index":                {isRebooted: true, isIndexDeleted: true},
		"with the last modification time": {headerBytes: seglog.HeaderSize, keepsModTime: true},
		"with the same inode and time":    {headerBytes: seglog.HeaderSize, isRebooted: true, keepsInode: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, body := newFixtureOnDisk(t), generateBody(1, 100)
			for _, key := range []string{"before", "zeroed", "after"} {
				f.putObject(key, 1, body)
			}
			f.putSegments(3)
			require.NoError(t, f.RenewStamp())
			offset, path := f.getBodyPosition("zeroed").GetOffset(), f.log.GetPath(1)
			f.closeStore()

			info, err := os.Stat(path)
			require.NoError(t, err)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			clear(content[offset-restore.headerBytes : offset+int64(len(body))])
			if restore.keepsInode {
				require.NoError(t, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, info.ModTime())))
				recorded, err := f.readStampChangeTime(alternateStampFileName)
				for current := recorded; err == nil && bytes.Equal(current, recorded); current, err = f.readStampChangeTime(alternateStampFileName) { // A ctime is coarse.
					require.NoError(t, os.WriteFile(f.getPath(alternateStampFileName), nil, 0o600))
				}
				require.NoError(t, err)
			} else if restore.keepsModTime {
				require.NoError(t, errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path), os.Chtimes(path, time.Time{}, info.ModTime())))
			} else {
				require.NoError(t, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, info.ModTime().Add(-time.Second))))
			}
			if restore.isRebooted {
				f.mark = &MemoryMark{}
			}
			if restore.isIndexDeleted {
				require.NoError(t, os.RemoveAll(f.getPath(indexDirectoryName)))
			}
			f.openStore()
			f.requireDamage(Damage{Source: testSource, Key: "zeroed"})
			f.requireBody("after", body)
		})
	}
}

func TestStartAfterRebootReadsNoUnchangedSealedSegment(t *testing.T) {
	f := newFixtureOnDisk(t)
	f.putSegments(3)
	requireNoChangedSegment := func() {
		f.closeStore()
		var logs bytes.Buffer
		f.mark, f.options.Logger = &MemoryMark{}, slog.New(slog.NewTextHandler(&logs, nil))
		f.openStore()
		f.closeStore()
		require.Contains(t, logs.String(), `msg="verifying log segments" segment_count=1`+"\n")
		f.options.Logger = nil
		f.openStore()
	}
	requireNoChangedSegment()
	f.rebuildIndex() // The index holds the stamps.
	requireNoChangedSegment()
}

// newFixtureOnDisk returns a store whose files have inode numbers.
func newFixtureOnDisk(t *testing.T) *fixture {
	return newFixture(t, func(f *fixture) {
		f.options.Directory, f.wrapFS = t.TempDir(), func(vfs.FS) vfs.FS { return vfs.Default }
	})
}

// putSegments seals count segments, and starts the next.
func (f *fixture) putSegments(count int) {
	for index := range count {
		f.putObject(fmt.Sprint("filler", index), 1, make([]byte, f.Store.options.SegmentBytes))
	}
	f.putObject("last", 1, nil)
}
