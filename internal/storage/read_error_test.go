package storage

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// readFault fails the reads that its function selects with EIO. A write into such a block fails too if isSector.
type readFault struct {
	isFailing atomic.Pointer[func(path string, offset int64) bool]
	isSector  bool
}

func (r *readFault) configureFixture(f *fixture) {
	f.wrapFS = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			isAffected := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileWriteAt && r.isSector
			if isFailing := r.isFailing.Load(); isAffected && isFailing != nil && (*isFailing)(op.Path, op.Offset) {
				return syscall.EIO
			}
			return nil
		}))
	}
}

func (r *readFault) failFiles(suffix string) {
	r.isFailing.Store(new(func(path string, _ int64) bool { return strings.HasSuffix(path, suffix) }))
}

func TestBodySurvivesReadErrorsDuringScrubAndCompaction(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var fault readFault
		f := newFixture(t, fault.configureFixture)
		chunk, body := object.ChunkID{Blob: object.BlobID{1}}, generateBody(1, 2*blockSize+1)
		f.putObject("read", 1, body)
		f.putObject("compacted", 1, body[:100])
		require.NoError(t, putChunk(f.Store, testSource, chunk, body))

		fault.failFiles(".log")
		_, _, err := f.ReadEntry(testSource, "read", object.Range{})
		require.ErrorIs(t, err, ErrDamaged)
		require.NoError(t, f.Scrub(t.Context()))
		for range 2 {
			require.NoError(t, f.Compact(t.Context()))
		}
		fault.isFailing.Store(nil)
		require.NoError(t, f.Compact(t.Context()))
		f.rebuildIndex()

		for _, key := range []string{"read", "compacted", ""} {
			isRepaired, err := f.RereadBody(testSource, key, chunk)
			require.NoError(t, err)
			require.True(t, isRepaired, "key %q", key)
		}
		require.NoError(t, f.Compact(t.Context()))
		f.requireDamage()
		f.requireBody("read", body)
		f.requireBody("compacted", body[:100])
		read, err := f.ReadChunk(testSource, chunk, object.Range{})
		require.NoError(t, err)
		require.Equal(t, body, read)
	})
}

func TestReadErrorsAtStartLoseNothing(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, time.Hour} {
		t.Run(outage.String(), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				var fault readFault
				f := newFixture(t, fault.configureFixture)
				f.putObject("key", 1, []byte("body"))
				identity := f.GetIdentity()
				f.crashStore(0, nil)

				fault.failFiles(".log")
				time.AfterFunc(outage, func() { fault.isFailing.Store(nil) })
				if outage == time.Hour {
					store, err := Open(f.getOptions())
					if err == nil {
						require.NoError(t, store.Close())
					}
					require.ErrorContains(t, err, "start again once the disk works")
					time.Sleep(outage)
				}
				f.openStore()
				f.requireBody("key", []byte("body"))
				requireContinuation(t, identity, f.GetIdentity())
			})
		})
	}
}

func TestBadSectorAtTheEndOfTheLogStartsNewSegment(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash=", isCrash), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				fault := readFault{isSector: true}
				f := newFixture(t, fault.configureFixture)
				f.putObject("first", 1, generateBody(1, 9000))
				f.putObject("last", 1, []byte("body"))
				badOffset := f.getBodyPosition("last").GetOffset() - seglog.HeaderSize
				if isCrash {
					f.crashStore(0, nil)
				} else {
					f.closeStore()
				}
				fault.isFailing.Store(new(func(path string, offset int64) bool { return strings.HasSuffix(path, "01.log") && offset >= badOffset }))
				f.openStore()
				require.Positive(t, f.GetIdentity().DamageCount)
				f.putObject("later", 1, []byte("later"))
				f.requireBody("first", generateBody(1, 9000))

				fault.isFailing.Store(nil)
				f.rebuildIndex()
				if !isCrash { // The index had the row, so the start found its body unreadable.
					isRepaired, err := f.RereadBody(testSource, "last", object.ChunkID{})
					require.NoError(t, err)
					require.True(t, isRepaired)
				}
				f.requireBody("last", []byte("body"))
				f.requireBody("later", []byte("later"))
			})
		})
	}
}

func TestUnreadableIndexTableIsRebuilt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var fault readFault
		f := newFixture(t, fault.configureFixture)
		f.putObject("key", 1, []byte("body"))
		require.NoError(t, f.flushIndex())

		fault.failFiles(".sst")
		time.AfterFunc(time.Second, func() { fault.isFailing.Store(nil) })
		require.NoError(t, f.Scrub(t.Context()), "a short outage must not fail the store")

		fault.failFiles(".sst")
		require.Error(t, f.Scrub(t.Context()))
		require.ErrorContains(t, f.getFailure(), "will be rebuilt")
		_ = f.Close() // It may report the error again.
		fault.isFailing.Store(nil)
		f.openStore()
		f.requireBody("key", []byte("body"))
	})
}
