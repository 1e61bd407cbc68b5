package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func (f *fixture) flipFileBit(path string, offset int64) {
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(f.t, err)
	_, err = file.WriteAt([]byte{data[0] ^ 0x10}, offset)
	require.NoError(f.t, errors.Join(err, file.Sync(), file.Close()))
}

func (f *fixture) flipLogBit(position seglog.Position) {
	f.flipFileBit(f.log.GetPath(position.GetSegment()), position.GetOffset())
}

func (f *fixture) getBodyPosition(key string) seglog.Position {
	row := new(operation)
	_, err := f.getDurableEntry(testSource, key, row)
	require.NoError(f.t, err)
	return row.Position
}

func (f *fixture) requireDamage(expected ...Damage) {
	f.t.Helper()
	damage, err := f.ListDamage()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, damage)
}

func TestDamagedBlockIsMarkedAndRepaired(t *testing.T) {
	var reported []Damage
	f := newFixture(t, func(f *fixture) { f.options.OnDamage = func(damage Damage) { reported = append(reported, damage) } })
	body := generateBody(1, 3*blockSize+10)
	f.putObject("key", 5, body)
	f.flipLogBit(f.getBodyPosition("key") + blockSize)

	for _, intact := range []object.Range{{Length: blockSize}, {Offset: 2*blockSize + 1}, {Offset: -3}} {
		_, read, err := f.ReadEntry(testSource, "key", intact)
		require.NoError(t, err)
		require.Equal(t, intact.Slice(body), read)
	}
	stored, read, err := f.ReadEntry(testSource, "key", object.Range{Offset: 2*blockSize - 1, Length: 1})
	require.ErrorIs(t, err, ErrDamaged)
	require.Nil(t, read)
	require.Equal(t, Stored{Entry: *buildEntry("key", 5, body), Sequence: 1, IsDamaged: true}, stored)
	require.Equal(t, []Damage{{Source: testSource, Key: "key"}}, reported)

	require.NoError(t, f.Compact(t.Context()))
	f.rebuildIndex()
	f.putObject("key", 4, nil) // A lower version does not repair it.
	f.requireDamage(reported...)
	f.putObject("key", 5, body)
	f.requireDamage()
	f.requireBody("key", body)
}

func TestScrubberFindsDamagedChunk(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		id, body := object.ChunkID{Blob: object.BlobID{1}}, generateBody(1, 100)
		entry := buildLargeEntry("key", 1, object.Extent{Blob: id.Blob, Size: 100})
		require.NoError(t, errors.Join(putChunk(f.Store, testSource, id, body), putEntry(f.Store, testSource, entry, nil)))
		row, err := f.getDurableChunk(testSource, id)
		require.NoError(t, err)
		f.flipLogBit(row.Position)

		time.Sleep(2 * time.Minute)
		f.requireDamage(Damage{Source: testSource, Chunk: &id})
		f.requireChunkRepair(entry, id, body)
	})
}

// requireChunkRepair checks that entry counts as damaged until its only chunk is stored again.
func (f *fixture) requireChunkRepair(entry *object.Entry, id object.ChunkID, body []byte) {
	f.t.Helper()
	_, err := f.ReadChunk(testSource, id, object.Range{})
	require.ErrorIs(f.t, err, ErrDamaged)
	require.Equal(f.t, &MissingChunksError{Chunks: []object.ChunkID{id}}, putEntry(f.Store, testSource, entry, nil))
	for _, isDamaged := range []bool{true, false} {
		stored, err := f.GetEntry(testSource, entry.Key)
		rows, _, scanErr := f.Scan(testSource, ScanOptions{})
		isHeld, chunkErr := f.HasChunk(testSource, id)
		require.NoError(f.t, errors.Join(err, scanErr, chunkErr))
		require.Equal(f.t, []bool{isDamaged, isDamaged, isDamaged}, []bool{stored.IsDamaged, rows[0].IsDamaged, !isHeld})
		require.NoError(f.t, putChunk(f.Store, testSource, id, body))
	}
	f.requireDamage()
}

func TestScrubberIsPaced(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t, func(f *fixture) { f.options.ScrubBytesPerSecond = 10_000 })
		f.putObject("key", 1, make([]byte, 100_000))
		startTime := time.Now()
		require.NoError(t, f.Scrub(t.Context()))
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.2)
	})
}

func TestMetadataDamageWithoutIndexLosesTheDisk(t *testing.T) {
	for name, offset := range map[string]seglog.Position{"header": 5, "magic": 0, "metadata": seglog.HeaderSize + 100 + 20} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			id, body := object.ChunkID{Blob: object.BlobID{1}}, generateBody(1, 100)
			entry := buildLargeEntry("key", 1, object.Extent{Blob: id.Blob, Size: 100})
			require.NoError(t, errors.Join(putChunk(f.Store, testSource, id, body), putEntry(f.Store, testSource, entry, nil)))
			identity := f.GetIdentity()
			f.flipLogBit(seglog.NewPosition(1, 0) + offset)

			f.rebuildIndex()
			require.NotEqual(t, identity.Incarnation, f.GetIdentity().Incarnation)
			require.Positive(t, f.GetIdentity().DamageCount)
			identity = Identity{Incarnation: f.GetIdentity().Incarnation, DamageCount: f.GetIdentity().DamageCount}
			require.Equal(t, identity, f.GetIdentity())
			f.requireChunkRepair(entry, id, body)

			require.NoError(t, f.Compact(t.Context()))
			f.rebuildIndex()
			requireContinuation(t, identity, f.GetIdentity(), "compaction must have removed the damage")
		})
	}
}

func TestMissingSegmentLosesTheDisk(t *testing.T) {
	for _, segment := range []seglog.SegmentID{1, 2, 3} {
		f := newFixture(t)
		for index := range 3 {
			f.putObject(fmt.Sprint(index), 1, make([]byte, f.Store.options.SegmentBytes))
		}
		f.closeStore()
		require.NoError(t, f.fs.Remove(f.log.GetPath(segment)))
		if segment == 3 { // The end of the log: segment 4 holds only the confirmation frame.
			require.NoError(t, f.fs.Remove(f.log.GetPath(4)))
		}
		f.mark = &MemoryMark{}
		f.openStore()
		require.Positive(t, f.GetIdentity().DamageCount)
		require.EqualValues(t, 2, f.GetSummary(testSource).ObjectCount)
	}
}

// Without a mark or an index, only the confirmation frame tells rot in the last update from a torn write.
func TestRotInTheLastUpdateIsNotATornWrite(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.putObject("key", 1, []byte("body"))
		time.Sleep(2 * confirmationDelay)
		f.flipLogBit(f.getBodyPosition("key"))
		f.crashStore(0, nil)
		f.mark = &MemoryMark{}
		f.openStore()
		stored, _, err := f.ReadEntry(testSource, "key", object.Range{})
		require.ErrorIs(t, err, ErrDamaged)
		require.True(t, stored.IsLive())
	})
}

// After a scrub, rot anywhere in the log has been traced: a rebuild finds nothing lost or resurrected.
func TestRandomRotInTheLogIsRepaired(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newModelRun(t, seed)
		identity := r.GetIdentity()
		for range 5 {
			r.commitRandomUpdates(30)
			segments := r.usage.listSegments(func(usage *segmentUsage) bool { return usage.totalBytes > 0 })
			for range 6 {
				segment := segments[r.random.IntN(len(segments))]
				r.flipLogBit(seglog.NewPosition(segment.id, r.random.Int64N(segment.totalBytes)))
			}
			require.NoError(t, errors.Join(r.Scrub(t.Context()), r.Compact(t.Context())))
			r.rebuildIndex()
			requireContinuation(t, identity, r.GetIdentity())
			r.repairDamage()
			r.requireModel()
		}
	})
}

func (r *modelRun) repairDamage() {
	damage, err := r.ListDamage()
	require.NoError(r.t, err)
	for _, item := range damage {
		key := modelKey{item.Source, item.Key}
		if item.Chunk != nil {
			key.key = encodeChunkID(*item.Chunk)
			require.NoError(r.t, putChunk(r.Store, key.source, *item.Chunk, r.model.rows[key].body))
		} else {
			require.NoError(r.t, putEntry(r.Store, key.source, r.model.rows[key].entry, r.model.rows[key].body))
		}
		r.model.putRow(key, r.model.rows[key])
	}
}

func TestRandomRotInTheIndexIsRebuilt(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newModelRun(t, seed)
		identity, directory := r.GetIdentity(), r.getPath(indexDirectoryName)
		for range 6 {
			r.commitRandomUpdates(20)
			require.NoError(t, r.Compact(t.Context()))
			r.closeStore()
			names, err := r.fs.List(directory)
			require.NoError(t, err)
			slices.Sort(names)
			names = slices.DeleteFunc(names, func(name string) bool { return name == "LOCK" || strings.HasPrefix(name, "marker") })
			path := r.fs.PathJoin(directory, names[r.random.IntN(len(names))])
			if info, err := r.fs.Stat(path); err == nil && info.Size() > 0 {
				r.flipFileBit(path, r.random.Int64N(info.Size()))
			}
			r.openStore()
			if err := r.Scrub(t.Context()); err != nil || r.getFailure() != nil {
				require.ErrorContains(t, r.getFailure(), "index is corrupt", "Scrub returned %v", err)
				_ = r.Close() // It may report the corruption again.
				r.openStore()
			}
			r.requireModel()
			requireContinuation(t, identity, r.GetIdentity())
		}
	})
}

// The footer of a table with row blocks has no checksum.
func TestRotInAProductionTableIsRebuilt(t *testing.T) {
	f := newFixture(t, useProductionSizes)
	f.putObject("key", 2, []byte("body"))
	f.closeStore()
	directory := f.getPath(indexDirectoryName)
	names, err := f.fs.List(directory)
	require.NoError(t, err)
	path := f.fs.PathJoin(directory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	info, err := f.fs.Stat(path)
	require.NoError(t, err)
	const footerBytes = 53
	for intact, offset := f.fs, int64(0); offset < info.Size(); offset++ {
		if offset%37 != 0 && offset < info.Size()-footerBytes {
			continue
		}
		f.fs, f.mark = intact.CrashClone(vfs.CrashCloneCfg{}), &MemoryMark{}
		f.flipFileBit(path, offset)
		f.openStore()
		f.requireBody("key", []byte("body"))
		_ = f.Close() // It may report the corruption of a block that no read needs.
	}
}

func TestRotInTheManifestIsRebuilt(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 2, []byte("body"))
	f.closeStore()
	f.openStore()
	f.closeStore() // This flush starts a MANIFEST whose first record lists the table, without a sequence number.
	directory := f.getPath(indexDirectoryName)
	names, err := f.fs.List(directory)
	require.NoError(t, err)
	path := f.fs.PathJoin(directory, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })))
	info, err := f.fs.Stat(path)
	require.NoError(t, err)
	intact := f.fs
	for offset := int64(0); offset < info.Size(); offset += 5 {
		f.fs = intact.CrashClone(vfs.CrashCloneCfg{})
		f.mark = &MemoryMark{}
		f.flipFileBit(path, offset)
		f.openStore()
		require.NoError(t, errors.Join(f.flushIndex(), f.index.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
		rows, _, err := f.Scan(testSource, ScanOptions{})
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.EqualValues(t, 2, rows[0].Version.Timestamp)
		f.closeStore()
	}
}

// The header and the metadata of the last frame reached the disk, but a block of its body did not.
func TestTornBodyDiscardsTheWholeUpdate(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.putObject("key", 1, []byte("acknowledged"))
		identity, mark := f.GetIdentity(), f.mark.Clone()
		f.putObject("key", 2, []byte("torn"))
		f.flipLogBit(f.getBodyPosition("key"))
		f.crashStore(0, nil)
		f.mark = mark
		f.openStore()
		f.requireBody("key", []byte("acknowledged"))
		requireContinuation(t, identity, f.GetIdentity())
	})
}

func TestReadEntriesAgreesWithReadEntry(t *testing.T) {
	f := newFixture(t)
	keys := []string{"absent", "deleted"}
	require.NoError(t, putEntry(f.Store, testSource, buildTombstone("deleted", 1), nil))
	for index := range 40 {
		keys = append(keys, fmt.Sprint(index))
		f.putObject(fmt.Sprint(index), 1, generateBody(uint64(index), index%10*500))
	}
	keys = append(keys, "39", "38", "deleted", "1")
	f.closeStore() // Writes fill the entry cache.
	f.openStore()
	entries, _, err := f.ReadEntries(testSource, keys, 0)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Zero(t, f.GetStatistics().EntryCache.UsedBytes)

	f.flipLogBit(f.getBodyPosition("5"))
	entries, bodies, err := f.ReadEntries(testSource, keys, 1<<20)
	require.NoError(t, err)
	require.Zero(t, f.GetStatistics().BodyCache.UsedBytes)
	f.requireDamage(Damage{Source: testSource, Key: "5"})
	for index, key := range keys {
		expected, expectedBody, err := f.ReadEntry(testSource, key, object.Range{})
		require.Equal(t, key == "5", err != nil)
		require.Equal(t, expected, entries[index])
		require.Equal(t, expectedBody, bodies[index])
	}
}
