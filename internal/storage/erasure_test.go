package storage

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

const testEraseDeadline = 6 * time.Minute

func setEraseDeadline(f *fixture) { f.options.EraseDeadline = testEraseDeadline }

// hasBytes reports whether a file of the log or of the index contains data.
func (f *fixture) hasBytes(data []byte) bool {
	for _, directory := range []string{f.getPath("log"), f.getPath(indexDirectoryName)} {
		names, err := f.fs.List(directory)
		require.NoError(f.t, err)
		for _, name := range names {
			file, err := f.fs.Open(f.fs.PathJoin(directory, name))
			if err != nil { // It has just been deleted.
				continue
			}
			content, _ := io.ReadAll(file) // A directory has none.
			if require.NoError(f.t, file.Close()); bytes.Contains(content, data) {
				return true
			}
		}
	}
	return false
}

func TestDeadBodyLeavesTheDiskByTheDeadline(t *testing.T) {
	const otherSource = testSource + 1
	secret, kept := generateBody(1, 200), generateBody(2, 8000)
	deleteKey := func(f *fixture) {
		require.NoError(f.t, putEntry(f.Store, testSource, buildTombstone("key", 2), nil))
	}
	for name, storeAndDelete := range map[string]func(*fixture){
		"delete": func(f *fixture) {
			f.putObject("key", 1, secret)
			deleteKey(f)
		},
		"delete in a later segment": func(f *fixture) {
			f.putObject("key", 1, secret)
			f.putSegments(2)
			deleteKey(f)
		},
		"accepted value that loses": func(f *fixture) {
			f.putObject(object.FormatInstanceKey("key", object.Version{Timestamp: 1}), 1, secret)
			deleteKey(f)
		},
		"expired chunk": func(f *fixture) {
			require.NoError(f.t, putChunk(f.Store, testSource, object.ChunkID{Blob: object.BlobID{1}}, secret))
			time.Sleep(object.BlobLifetime + 10*time.Second)
		},
		"dropped source": func(f *fixture) {
			require.NoError(f.t, putEntry(f.Store, otherSource, buildEntry("key", 1, secret), secret))
			f.runUpdate(func(transaction *Transaction) error { transaction.DropSource(otherSource); return nil })
		},
		"rebuilt index": func(f *fixture) {
			f.putObject("key", 1, secret)
			deleteKey(f)
			f.rebuildIndex()
		},
		"index of an earlier release": func(f *fixture) {
			f.putObject("key", 1, secret)
			deleteKey(f)
			f.usage.visitSegments(func(usage *segmentUsage) { usage.decode(usage.encode()[:32]) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f := newFixture(t, setEraseDeadline)
				f.putObject("kept", 1, kept)
				storeAndDelete(f)
				time.Sleep(testEraseDeadline / 2)
				f.closeStore()
				f.openStore()
				require.True(t, f.hasBytes(secret), "the segment is mostly live")
				require.InDelta(t, testEraseDeadline/2, f.GetStatistics().DeadBodyAge, float64(15*time.Second))
				time.Sleep(testEraseDeadline / 2)
				require.False(t, f.hasBytes(secret))
				require.Zero(t, f.GetStatistics().DeadBodyAge)
				f.rebuildIndex()
				f.requireBody("kept", kept)
			})
		})
	}
}

func TestCrashDoesNotPostponeErasure(t *testing.T) {
	for name, delays := range map[string]struct{ uptime, downtime time.Duration }{
		"crash long after the delete":    {uptime: testEraseDeadline / 2},
		"long downtime after the delete": {downtime: testEraseDeadline / 2},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f, secret := newFixture(t, setEraseDeadline), generateBody(1, 200)
				f.putObject("kept", 1, generateBody(2, 8000))
				f.putObject("key", 1, secret)
				require.NoError(t, putEntry(f.Store, testSource, buildTombstone("key", 2), nil))
				time.Sleep(delays.uptime)
				f.putObject("later", 1, generateBody(3, 200))
				f.crashStore(0, nil)
				time.Sleep(delays.downtime)
				f.openStore()
				require.InDelta(t, testEraseDeadline/2, f.GetStatistics().DeadBodyAge, float64(time.Second))
				time.Sleep(testEraseDeadline / 2)
				require.False(t, f.hasBytes(secret))
			})
		})
	}
}

func TestCommittedValueLeavesNoDeadBody(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, body, base := newFixture(t, setEraseDeadline), generateBody(1, 8000), object.Version{Timestamp: 1}
		f.putObject(object.FormatInstanceKey("key", base), 1, body)
		entry := buildEntry("key", 1, body)
		entry.Version = base.GetSuccessor()
		require.NoError(t, putEntry(f.Store, testSource, entry, nil))
		time.Sleep(testEraseDeadline)
		require.Zero(t, f.GetStatistics().CompactedSegmentCount)
		f.requireBody("key", body)
	})
}
