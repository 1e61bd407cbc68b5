package storage

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

var testBase = object.Version{Timestamp: 5}

func (f *fixture) acceptValue(key string, body []byte) *Accepted {
	f.t.Helper()
	f.putObject(object.FormatInstanceKey(key, testBase), 1, body)
	return FindAccepted(f.GetAccepted(testSource, key), testBase)
}

func (f *fixture) commitValue(value *Accepted) error {
	return putEntry(f.Store, testSource, new(value.GetEntry()), nil)
}

func (f *fixture) countIndexRows(prefix []byte) (count int) {
	require.NoError(f.t, f.scanPrefix(prefix, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

func useLargeSegments(f *fixture) { f.options.SegmentBytes = 4 << 20 }

func TestCommitLogsNoSecondBodyAndLeavesNoRemoval(t *testing.T) {
	f, body := newFixture(t, useLargeSegments), generateBody(1, 6700)
	const keyCount = 100
	for index := range keyCount {
		require.NoError(t, f.commitValue(f.acceptValue(fmt.Sprint("key", index), body)))
	}
	require.Less(t, f.GetStatistics().WrittenBytes, uint64(keyCount*len(body)*11/10))
	require.Zero(t, f.countIndexRows([]byte{tableRemoval})+f.countIndexRows([]byte{tableAccepted}))
	require.NoError(t, f.Compact(t.Context()))
	require.Zero(t, f.GetStatistics().CompactedSegmentCount)
	f.rebuildIndex()
	require.Empty(t, f.ListAllAccepted())
	f.requireBody("key7", body)
}

func TestCommitInLaterSegmentRequiresBody(t *testing.T) {
	f, body := newFixture(t), generateBody(1, 1000)
	value := f.acceptValue("key", body)
	require.NoError(t, f.sealSegment(value.row.Position.GetSegment()))
	require.ErrorIs(t, f.commitValue(value), ErrBodyRequired)
	require.NoError(t, putEntry(f.Store, testSource, new(value.GetEntry()), body))
	require.NoError(t, f.Compact(t.Context()))
	f.rebuildIndex()
	require.Empty(t, f.ListAllAccepted())
	f.requireBody("key", body)
}

func TestRebuildRestoresNoValueOfEarlierBallotAfterCommit(t *testing.T) {
	f := newFixture(t)
	f.putObject("keeps the first segment", 1, generateBody(1, 10_000))
	first := f.acceptValue("key", nil).row.Position.GetSegment()
	require.NoError(t, f.sealSegment(first))
	f.putObject("garbage", 1, generateBody(1, 10_000))
	f.putObject("garbage", 2, nil)
	f.putObject(object.FormatInstanceKey("key", testBase), 2, nil)
	require.NoError(t, f.commitValue(f.GetAccepted(testSource, "key")[0]))
	require.NoError(t, f.sealSegment(first+1))
	require.NoError(t, f.Compact(t.Context()))
	require.EqualValues(t, 1, f.GetStatistics().CompactedSegmentCount)
	f.rebuildIndex()
	require.Empty(t, f.ListAllAccepted())
}

func TestAcceptedValueSurvivesCheckpointsInBundleAndInRow(t *testing.T) {
	f, body := newFixture(t, useLargeSegments), generateBody(1, 1000)
	f.acceptValue("saved", body)
	for index := range f.tuning.maxDeferredRows {
		f.putObject(fmt.Sprint("other", index), 1, nil)
	}
	f.acceptValue("bundled", body)
	require.Equal(t, 1, f.countIndexRows([]byte{tableAccepted}))
	f.closeStore()
	f.openStore()
	require.False(t, f.counters.hasReplayed)
	for _, key := range []string{"saved", "bundled"} {
		require.NoError(t, f.commitValue(FindAccepted(f.GetAccepted(testSource, key), testBase)))
		f.requireBody(key, body)
	}
	f.closeStore()
	f.openStore()
	require.Empty(t, f.ListAllAccepted())
}

func TestReadersFindAcceptedValueOrItsEntry(t *testing.T) {
	f := newFixture(t, useLargeSegments)
	var acceptedKey atomic.Pointer[string]
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for name, isFound := range map[string]func(key string) bool{
		"GetAccepted": func(key string) bool {
			hasValue := len(f.GetAccepted(testSource, key)) > 0
			stored, _ := f.GetEntry(testSource, key)
			return hasValue || stored.IsLive()
		},
		"ReadEntries": func(key string) bool {
			entries, _, _ := f.ReadEntries(testSource, []string{object.FormatInstanceKey(key, testBase), key}, 1<<20)
			return slices.ContainsFunc(entries, func(stored Stored) bool { return stored.IsLive() })
		},
	} {
		readers.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				if key := acceptedKey.Load(); key != nil && !isFound(*key) {
					t.Errorf("%s found neither the value nor the entry of %s", name, *key)
					return
				}
			}
		})
	}
	for index := range 1000 {
		value := f.acceptValue(fmt.Sprint("key", index), nil)
		acceptedKey.Store(&value.Key)
		require.NoError(t, f.commitValue(value))
	}
}

// The commit's frame is the last one, and has neither a successor nor a mark.
func TestRottenSharedBodyDoesNotDiscardLastFrame(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		value := f.acceptValue("rotten", generateBody(1, 1000))
		f.runUpdate(func(transaction *Transaction) error {
			if _, err := transaction.PutEntry(testSource, new(value.GetEntry()), nil); err != nil {
				return err
			}
			_, err := transaction.PutEntry(testSource, buildEntry("acknowledged", 1, []byte("a")), []byte("a"))
			return err
		})
		f.crashStore(0, nil)
		f.flipLogBit(value.row.Position)
		f.mark = &MemoryMark{}
		f.openStore()
		defer f.closeStore()
		f.requireBody("acknowledged", []byte("a"))
		_, _, err := f.ReadEntry(testSource, "rotten", object.Range{})
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestLazyUpdateSharesNextSyncOrStartsItsOwn(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		defer f.closeStore()
		putLazily := func(key string) {
			require.NoError(t, f.UpdateLazily(func(transaction *Transaction) error {
				_, err := transaction.PutEntry(testSource, buildEntry(key, 1, nil), nil)
				return err
			}))
			synctest.Wait()
		}
		putLazily("first")
		require.Zero(t, f.GetSummary(testSource).ObjectCount)
		f.putObject("second", 1, nil)
		time.Sleep(2 * minLazyDelay)
		require.EqualValues(t, 1, f.GetStatistics().SyncCount)
		putLazily("third")
		time.Sleep(2 * minLazyDelay)
		require.EqualValues(t, 3, f.GetSummary(testSource).ObjectCount)

		f.SetUtilization(1)
		putLazily("fourth")
		time.Sleep(maxLazyDelay - time.Millisecond)
		require.EqualValues(t, 3, f.GetSummary(testSource).ObjectCount, "a busy store waits longer")
		time.Sleep(2 * time.Millisecond)
		require.EqualValues(t, 4, f.GetSummary(testSource).ObjectCount)
	})
}

// The test rewrites the index into the layout of format 3, whose log has the same operations.
func TestOpenMigratesIndexOfEarlierLayout(t *testing.T) {
	f, body := newFixture(t, func(f *fixture) { f.options.IsSimulation = false }), generateBody(1, 1000)
	record := buildEntry(object.FormatUploadKey(object.UploadPrefix, "clip", "00"), 1, nil)
	record.PartCount = object.DecidedUploadState
	require.NoError(t, putEntry(f.Store, testSource, record, nil))
	value := f.acceptValue("key", body)
	state := *f.getSourceState(testSource)
	feed, err := f.ReadFeed(testSource, 0, 10)
	require.NoError(t, err)

	batch, row := f.index.NewBatch(), &value.row
	require.NoError(t, f.deferred.writeRows(batch))
	legacyState := state.appendEncoding(nil)
	end := f.appender.getOpenGroup().end
	legacyCheckpoint := end.encode(f.getCheckpointSalt(end), 0)
	f.stopPipeline()
	for key, encoded := range map[string][]byte{
		string(buildRowKey(row)): row.encode(), string(buildFeedKey(row.Keyspace, row.Sequence)): appendFeedRow(nil, row),
		string(buildTableKey(tableSource, testSource)): legacyState[:len(legacyState)-8], string(rune(tableCheckpoint)): legacyCheckpoint[:len(legacyCheckpoint)-8],
	} {
		require.NoError(t, batch.Set([]byte(key), bytes.Clone(encoded), nil))
	}
	require.NoError(t, batch.Commit(pebble.NoSync))
	for range 2 {
		f.closeStore()
		f.openStore()
		require.Len(t, f.ListAllAccepted(), 1)
		require.Equal(t, state, *f.getSourceState(testSource))
		require.True(t, f.HasPrecedingUploads(testSource))
		migratedFeed, err := f.ReadFeed(testSource, 0, 10)
		require.NoError(t, err)
		require.Equal(t, feed, migratedFeed)
	}
	require.NoError(t, f.commitValue(f.ListAllAccepted()[0]))
	f.requireBody("key", body)
	rows, _, err := f.Scan(testSource, ScanOptions{Prefix: object.InstancePrefix})
	require.NoError(t, err)
	require.Empty(t, rows)
}
