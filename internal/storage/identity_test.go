package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenJudgesTheDisk(t *testing.T) {
	type scenario struct {
		name string
		// change gets a closed store whose last sequence is 2, and a backup from sequence 1.
		change           func(f *fixture, backup *vfs.MemFS)
		expectedSequence uint64 // In the lineage; 0 if the disk is lost.
	}
	for _, test := range []scenario{
		{name: "restart", change: func(*fixture, *vfs.MemFS) {}, expectedSequence: 2},
		{name: "one damaged identity file", expectedSequence: 2, change: func(f *fixture, _ *vfs.MemFS) { f.flipFileBit(f.getPath("IDENTITY"), 17) }},
		{name: "reboot", expectedSequence: 2, change: func(f *fixture, _ *vfs.MemFS) { f.mark = &MemoryMark{} }},
		{name: "restore and reboot", expectedSequence: 1, change: func(f *fixture, backup *vfs.MemFS) { f.fs, f.mark = backup, &MemoryMark{} }},
		{name: "restore", change: func(f *fixture, backup *vfs.MemFS) { f.fs = backup }},
		{name: "wipe", change: func(f *fixture, _ *vfs.MemFS) { f.fs = vfs.NewCrashableMem() }},
		{name: "wipe and reboot", change: func(f *fixture, _ *vfs.MemFS) { f.fs, f.mark = vfs.NewCrashableMem(), &MemoryMark{} }},
		{name: "restore of an earlier incarnation", change: func(f *fixture, _ *vfs.MemFS) {
			backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
			f.mark = &MemoryMark{}
			f.openStore()
			f.closeStore()
			f.fs = backup
		}},
		{name: "log deleted and reboot", change: func(f *fixture, _ *vfs.MemFS) {
			require.NoError(f.t, f.fs.RemoveAll(f.getPath(logDirectoryName)))
			f.mark = &MemoryMark{}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.closeStore()
			f.mark = &MemoryMark{} // A first reboot, so that the lineage is not empty.
			f.openStore()
			before := f.GetIdentity()
			require.Len(t, before.Lineage, 1)
			f.putObject("first", 1, nil)
			backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
			f.putObject("second", 1, nil)
			f.closeStore()

			test.change(f, backup)
			f.openStore()
			after := f.GetIdentity()
			require.NotEqual(t, before.Incarnation, after.Incarnation)
			if test.expectedSequence > 0 {
				require.Equal(t, append(before.Lineage, IncarnationEnd{before.Incarnation, test.expectedSequence}), after.Lineage)
			} else {
				require.Empty(t, after.Lineage)
			}
			f.crashStore(0, nil)
			f.openStore()
			requireContinuation(t, after, f.GetIdentity())
		})
	}
}

func TestOpenRefusesForeignDirectories(t *testing.T) {
	f := newFixture(t)
	requireRefusal := func(options Options, message string) {
		t.Helper()
		_, err := Open(options)
		require.ErrorContains(t, err, message)
	}
	requireRefusal(f.getOptions(), "lock the directory")
	f.closeStore()

	options := f.getOptions()
	options.NodeID = "node-2"
	requireRefusal(options, `belongs to node "node-1", not to node "node-2"`)
	requireRefusal(Options{NodeID: "node-1"}, "Directory")

	require.NoError(t, f.replaceFile("IDENTITY", appendChecksumLine([]byte(`{"FormatVersion":99,"Salt":"new type"}`))))
	requireRefusal(f.getOptions(), "format version 99")

	for _, name := range identityFileNames {
		f.flipFileBit(f.getPath(name), 3)
	}
	requireRefusal(f.getOptions(), "missing or damaged")
}

func TestFileMarkIsLockedAndPersistent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marks", "node-1")
	mark, err := OpenFileMark(path)
	require.NoError(t, err)
	require.Zero(t, mark.Load())
	mark.Reset(MarkValue{1, 2, 3})
	mark.Advance(4)
	_, err = OpenFileMark(path)
	require.ErrorContains(t, err, "lock")

	for _, expected := range []MarkValue{{1, 2, 4}, {}} {
		require.NoError(t, mark.Close())
		mark, err = OpenFileMark(path)
		require.NoError(t, err)
		require.Equal(t, expected, mark.Load())
		mark.words.bootIDHash.Add(1) // The next open sees the mark of another boot.
	}
	require.NoError(t, mark.Close())

	require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
	_, err = OpenFileMark(path)
	require.ErrorContains(t, err, fmt.Sprint("has ", len("other"), " bytes"))
}

func TestFileMarkOfEarlierVersionKeepsItsValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node-1")
	mark, err := OpenFileMark(path)
	require.NoError(t, err)
	mark.Reset(MarkValue{1, 2, 3})
	require.NoError(t, mark.Close())
	require.NoError(t, os.Truncate(path, 32))
	for range 2 {
		mark, err = OpenFileMark(path)
		require.NoError(t, err)
		require.Equal(t, MarkValue{1, 2, 3}, mark.Load())
		require.NoError(t, mark.Close())
	}
}

func TestCrashLoopKeepsIncarnationsThatHaveWritten(t *testing.T) {
	identity := identityFile{Identity: Identity{Incarnation: 1}}
	identity.startIncarnation(diskAtMark, checkpoint{sequence: 5})
	expected := []IncarnationEnd{{1, 5}, {identity.Incarnation, 9}}
	for range 2 * MaxLineageLength {
		identity.startIncarnation(diskAtMark, checkpoint{sequence: 9})
		identity.forgetIncarnations(func(IncarnationEnd) bool { return false })
	}
	require.Len(t, identity.Lineage, MaxLineageLength)
	require.Len(t, identity.EndPositions, MaxLineageLength)
	require.Equal(t, expected, identity.Lineage[:2])
}
