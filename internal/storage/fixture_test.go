package storage

import (
	"crypto/md5"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const testSource routing.SourceID = 7

// fixture is a store on a crashable filesystem in memory.
type fixture struct {
	*Store
	t       testing.TB
	fs      *vfs.MemFS
	mark    *MemoryMark
	options Options // FS and Mark are set by openStore.
	wrapFS  func(vfs.FS) vfs.FS
}

func newFixture(t testing.TB, configure ...func(*fixture)) *fixture {
	f := &fixture{t: t, fs: vfs.NewCrashableMem(), mark: &MemoryMark{}, wrapFS: func(fs vfs.FS) vfs.FS { return fs }}
	f.options = Options{Directory: "/node/data", NodeID: "node-1", IsSimulation: true}
	for _, apply := range configure {
		apply(f)
	}
	f.openStore()
	t.Cleanup(func() { _ = f.Close() }) // The test may have closed it.
	return f
}

func (f *fixture) getOptions() Options {
	options := f.options
	options.FS, options.Mark = f.wrapFS(f.fs), f.mark
	return options
}

func (f *fixture) openStore() {
	f.t.Helper()
	store, err := Open(f.getOptions())
	require.NoError(f.t, err)
	f.Store = store
}

func (f *fixture) closeStore() {
	f.t.Helper()
	require.NoError(f.t, f.Close())
}

// crashStore closes the store and reverts its disk to the synced state at the time of the call, plus
// unsyncedPercent of the other blocks.
func (f *fixture) crashStore(unsyncedPercent int, random *rand.Rand) {
	mark := f.mark.Clone()
	disk := f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
	_ = f.Close() // A crashed store may have failed.
	f.mark, f.fs = mark, disk
}

func (f *fixture) rebuildIndex() {
	f.t.Helper()
	f.closeStore()
	require.NoError(f.t, f.fs.RemoveAll(f.getPath(indexDirectoryName)))
	f.openStore()
}

func (f *fixture) runUpdate(fn func(*Transaction) error) {
	f.t.Helper()
	require.NoError(f.t, f.Update(fn))
}

func (f *fixture) putObject(key string, timestamp uint64, body []byte) {
	f.t.Helper()
	require.NoError(f.t, putEntry(f.Store, testSource, buildEntry(key, timestamp, body), body))
}

func (f *fixture) requireBody(key string, expected []byte) {
	f.t.Helper()
	_, body, err := f.ReadEntry(testSource, key, object.Range{})
	require.NoError(f.t, err)
	require.Equal(f.t, string(expected), string(body))
}

func putEntry(store *Store, source routing.SourceID, entry *object.Entry, body []byte) error {
	return store.Update(func(t *Transaction) error {
		_, err := t.PutEntry(source, entry, body)
		return err
	})
}

func putChunk(store *Store, source routing.SourceID, id object.ChunkID, body []byte) error {
	return store.Update(func(t *Transaction) error {
		_, err := t.PutChunk(source, id, object.ComputeChecksum(body), body)
		return err
	})
}

func buildEntry(key string, timestamp uint64, body []byte) *object.Entry {
	return &object.Entry{
		Key: key, Version: object.Version{Timestamp: timestamp}, Size: int64(len(body)),
		Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body),
	}
}

func buildTombstone(key string, timestamp uint64) *object.Entry {
	return &object.Entry{Key: key, Version: object.Version{Timestamp: timestamp}, IsTombstone: true}
}

func buildLargeEntry(key string, timestamp uint64, extent object.Extent) *object.Entry {
	return &object.Entry{Key: key, Version: object.Version{Timestamp: timestamp}, Size: extent.Size, Extents: []object.Extent{extent}}
}

// generateBody returns size pseudo-random bytes that depend only on seed.
func generateBody(seed uint64, size int) []byte {
	body, random := make([]byte, size), rand.New(rand.NewPCG(seed, 0))
	for index := range body {
		body[index] = byte(random.Uint32())
	}
	return body
}

// requireContinuation requires that after has a new incarnation, and that the disk has not been lost since before.
func requireContinuation(t *testing.T, before, after Identity, message ...any) {
	t.Helper()
	require.Greater(t, len(after.Lineage), len(before.Lineage), message...)
	require.True(t, slices.Equal(before.Lineage, after.Lineage[:len(before.Lineage)]), message...)
	require.Equal(t, before.Incarnation, after.Lineage[len(before.Lineage)].Incarnation, message...)
	require.NotEqual(t, before.Incarnation, after.Incarnation, message...)
	require.Equal(t, before.DamageCount, after.DamageCount, message...)
}
