package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestScanOptions(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b/1", "b/2", "b0", "c/2", "c/3", "\xffh/1", "\xff\xff"} {
		f.putObject(key, 1, nil)
	}
	for _, key := range []string{"b/3", "c/1", "d/1"} {
		require.NoError(t, putEntry(f.Store, testSource, buildTombstone(key, 1), nil))
	}
	for _, test := range []struct {
		options     ScanOptions
		expected    []string
		isTruncated bool
	}{
		{ScanOptions{}, []string{"a", "b/1", "b/2", "b0", "c/2", "c/3"}, false},
		{ScanOptions{Limit: 2}, []string{"a", "b/1"}, true},
		{ScanOptions{Prefix: "b/", Limit: 2}, []string{"b/1", "b/2"}, false},
		{ScanOptions{Prefix: "b/", StartAfter: "b/1", IncludeTombstones: true}, []string{"b/2", "b/3"}, false},
		{ScanOptions{Prefix: "b/", StartAfter: "z"}, nil, false},
		{ScanOptions{Delimiter: "/"}, []string{"a", "b/1", "b0", "c/2"}, false},
		{ScanOptions{Delimiter: "/", StartAfter: "b/1"}, []string{"b/2", "b0", "c/2"}, false},
		{ScanOptions{Delimiter: "/", IncludeTombstones: true}, []string{"a", "b/1", "b0", "c/1", "c/2", "d/1"}, false},
		{ScanOptions{StartAfter: "c/2", IncludeHidden: true}, []string{"c/3", "\xffh/1", "\xff\xff"}, false},
		{ScanOptions{Prefix: "\xff"}, []string{"\xffh/1", "\xff\xff"}, false},
		{ScanOptions{StartAfter: "\xffh"}, nil, false},
	} {
		rows, isTruncated, err := f.Scan(testSource, test.options)
		require.NoError(t, err)
		var keys []string
		for _, row := range rows {
			keys = append(keys, row.Key)
		}
		require.Equal(t, test.expected, keys, "%+v", test.options)
		require.Equal(t, test.isTruncated, isTruncated, "%+v", test.options)
	}
}

func TestFingerprintDependsOnlyOnContent(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	first.putObject("a", 1, nil)
	first.putObject("a", 2, nil)
	first.putObject("b", 1, nil)
	second.putObject("b", 1, nil)
	second.putObject("a", 1, nil)
	require.NotEqual(t, first.GetSummary(testSource).Fingerprint, second.GetSummary(testSource).Fingerprint)
	second.putObject("a", 2, nil)
	require.Equal(t, first.GetSummary(testSource).Fingerprint, second.GetSummary(testSource).Fingerprint)
}

func TestBadInputIsRefused(t *testing.T) {
	f := newFixture(t)
	id := object.ChunkID{Blob: object.BlobID{1}}
	require.ErrorContains(t, putEntry(f.Store, testSource, buildEntry("key", 1, []byte("a")), []byte("b")), "checksum")
	require.ErrorContains(t, putEntry(f.Store, testSource, buildEntry("key", 0, nil), nil), "version")
	require.ErrorContains(t, putChunk(f.Store, testSource, id, make([]byte, object.ChunkSize+1)), "1048577 bytes")
	require.Zero(t, f.GetSummary(testSource))
	require.NoError(t, putChunk(f.Store, testSource, id, make([]byte, 5)))
	require.ErrorContains(t, putEntry(f.Store, testSource, buildLargeEntry("key", 1, object.Extent{Blob: id.Blob, Size: 6}), nil), "expects 6")
	_, err := f.ReadFeed(testSource, 0, 0)
	require.ErrorContains(t, err, "limit")
}

func TestClosedStoreReturnsErrClosed(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1, nil)
	f.closeStore()
	_, getErr := f.GetEntry(testSource, "key")
	_, _, scanErr := f.Scan(testSource, ScanOptions{})
	_, chunkErr := f.HasChunk(testSource, object.ChunkID{})
	for _, err := range []error{getErr, scanErr, chunkErr, f.Update(nil), f.Compact(t.Context()), f.Close()} {
		require.ErrorIs(t, err, ErrClosed)
	}
}

func TestSpaceIsReclaimedInTheBackground(t *testing.T) {
	body := generateBody(1, 5000)
	for name, release := range map[string]func(t *Transaction, key string) error{
		"delete": func(t *Transaction, key string) error {
			_, err := t.PutEntry(testSource, buildTombstone(key, 2), nil)
			return err
		},
		"remove": func(t *Transaction, key string) error { return t.RemoveEntry(testSource, key) },
		"drop":   func(t *Transaction, _ string) error { t.DropSource(testSource); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f := newFixture(t, func(f *fixture) { f.options.CapacityBytes, f.options.ReserveBytes = 600_000, 200_000 })
				count := 0
				for ; !f.IsNearlyFull(); count++ {
					f.putObject(fmt.Sprint(count), 1, body)
				}
				require.InDelta(t, 72, count, 5) // The rows of the index count too.
				for index := range count {
					f.runUpdate(func(t *Transaction) error { return release(t, fmt.Sprint(index)) })
				}
				time.Sleep(10 * time.Second)
				statistics := f.GetStatistics()
				require.False(t, statistics.IsNearlyFull)
				require.Less(t, statistics.UsedBytes-statistics.IndexBytes, int64(30_000))

				time.Sleep(10 * time.Minute)
				require.Equal(t, statistics.SyncCount, f.GetStatistics().SyncCount, "an idle store must not write")
			})
		})
	}
}

func TestNearlyFullFollowsTheFilesystem(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for _, freeBytes := range []uint64{100 << 20, 1 << 30} {
			f.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: freeBytes})
			time.Sleep(2 * spaceSampleInterval)
			require.Equal(t, freeBytes < 256<<20, f.IsNearlyFull())
		}
	})
}

func TestHeadSurvivesCompactionOfARemovedEntry(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1, make([]byte, 10_000))
	f.runUpdate(func(t *Transaction) error { return t.RemoveEntry(testSource, "key") })
	require.NoError(t, f.Compact(t.Context()))
	require.Positive(t, f.GetStatistics().CompactedSegmentCount)
	f.rebuildIndex()
	require.Equal(t, Summary{Head: 1}, f.GetSummary(testSource))
}

func TestAsyncUpdateCompletesOnceEarlierUpdatesAreVisible(t *testing.T) {
	f, body := newFixture(t), []byte("body")
	results, versions := make(chan error, 2), make(chan uint64, 2)
	done := func(err error) {
		stored, _ := f.GetEntry(testSource, "key") // An error leaves the zero version.
		versions <- stored.Version.Timestamp
		results <- err
	}
	startUpdate := func(fn func(*Transaction) error) { // TryUpdateAsync declines while the writer holds the append lock.
		for deadline := time.Now().Add(time.Minute); !f.TryUpdateAsync(fn, done); {
			require.True(t, time.Now().Before(deadline), "TryUpdateAsync has declined the update for a minute")
		}
	}
	startUpdate(func(transaction *Transaction) error {
		_, err := transaction.PutEntry(testSource, buildEntry("key", 5, body), body)
		return err
	})
	startUpdate(func(*Transaction) error { return errAborted })
	require.NoError(t, <-results)
	require.ErrorIs(t, <-results, errAborted)
	require.Equal(t, []uint64{5, 5}, []uint64{<-versions, <-versions})
	f.closeStore()
	require.False(t, f.TryUpdateAsync(func(*Transaction) error { return nil }, done))
}

func TestKeyFilterCoversOldSourcesAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.putObject("live", 1, nil)
	require.NoError(t, putEntry(f.Store, testSource, buildTombstone("deleted", 1), nil))
	f.closeStore()
	f.openStore()
	require.Eventually(t, func() bool { return f.IsEntryInMemory(testSource, "absent") }, time.Minute, time.Millisecond)
	for _, key := range []string{"live", "deleted"} {
		stored, err := f.GetEntry(testSource, key)
		require.NoError(t, err)
		require.EqualValues(t, 1, stored.Version.Timestamp)
	}
}

func TestAsyncUpdateDoesNotWaitForALongUpdate(t *testing.T) {
	f := newFixture(t)
	tryUpdate := func() bool { return f.TryUpdateAsync(func(*Transaction) error { return nil }, func(error) {}) }
	f.runUpdate(func(*Transaction) error {
		require.False(t, tryUpdate())
		return nil
	})
	require.Eventually(t, tryUpdate, time.Minute, time.Millisecond)
}
