package multipart

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/clustertime"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var ifAbsent = CompleteOptions{Write: dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}}}

func TestCompleteValidatesPartsAndIsIdempotent(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "aaa", "b", "ccc", "")
		f.MinPartSize = 2
		for expected, references := range map[error][]PartReference{ErrPartTooSmall: parts, ErrInvalidPartOrder: {parts[2], parts[0]},
			ErrInvalidPart: {{Number: 1, MD5: parts[1].MD5}}} {
			_, err := f.Complete(f.Context(), upload.Name, references, CompleteOptions{})
			require.ErrorIs(f, err, expected)
		}
		for range 2 {
			result, err := f.Complete(f.Context(), upload.Name, []PartReference{parts[0], parts[2], parts[3]}, CompleteOptions{})
			require.NoError(f, err)
			require.Equal(f, upload.GetAttributes(), result.Attributes)
			require.Equal(f, "aaaccc", f.readObject("key"))
		}
		_, err := f.Complete(f.Context(), upload.Name, parts[:1], CompleteOptions{})
		require.ErrorIs(f, err, ErrNoSuchUpload)
		require.ErrorIs(f, f.Abort(f.Context(), upload.Name), ErrNoSuchUpload)
		_, err = f.addPart(upload, 5, "late")
		require.ErrorIs(f, err, ErrNoSuchUpload)
		require.Zero(f, f.countEntries(object.PartPrefix))
	})
}

func TestAbortBetweenReadingPartsAndDecidingWins(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		_, err := f.Complete(f.Context(), upload.Name, parts, CompleteOptions{Write: dispatch.WriteOptions{
			BeforeStore: func() error { return f.Abort(f.Context(), upload.Name) }}})
		require.ErrorIs(f, err, ErrNoSuchUpload)
		require.Equal(f, absent, f.readObject("key"))
		require.Zero(f, f.countEntries(object.PartPrefix)+f.countEntries(object.UploadPrefix))
	})
}

func TestCompleteAndAbortNeverBothSucceed(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for round := range 30 {
			key := fmt.Sprint(round)
			upload, parts := f.createUpload(key, "a", "b")
			var abortErr error
			var calls sync.WaitGroup
			abort := func() error { calls.Go(func() { abortErr = f.Abort(f.Context(), upload.Name) }); return nil }
			_, completeErr := f.Complete(f.Context(), upload.Name, parts, CompleteOptions{Write: dispatch.WriteOptions{BeforeStore: abort}})
			calls.Wait()
			if completeErr == nil {
				require.Error(f, abortErr)
				require.Equal(f, "ab", f.readObject(key))
			} else {
				require.ErrorIs(f, completeErr, ErrNoSuchUpload)
				require.Equal(f, absent, f.readObject(key))
			}
		}
	})
}

// TestInterruptedCompleteNeverResurrectsObject crashes after each write of a Complete: the decision, the object, the
// completed record and a part's tombstone.
func TestInterruptedCompleteNeverResurrectsObject(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		sweep := f.createSweeper(f.Dispatcher, f.node.Store)
		for _, options := range []CompleteOptions{{}, ifAbsent} {
			for writeCount := 1; writeCount <= 4; writeCount++ {
				for _, isSwept := range []bool{false, true} {
					key := fmt.Sprint(options.Write.Condition.Kind, writeCount, isSwept)
					upload, parts := f.createUpload(key, "a", "b")
					_, _ = f.createCrashingService(writeCount).Complete(f.Context(), upload.Name, parts, options)
					require.Equal(f, map[bool]string{true: absent, false: "ab"}[writeCount == 1], f.readObject(key))
					time.Sleep(time.Millisecond)
					require.NoError(f, f.deleteEntry(f.Context(), testBucket, key))
					if isSwept {
						sweep(2 * decisionGrace)
					}
					for range 2 {
						_, err := f.Complete(f.Context(), upload.Name, parts, options)
						require.NoError(f, err, key)
						require.Equal(f, absent, f.readObject(key), key)
					}
				}
			}
		}
		sweep(2 * decisionGrace)
		require.Zero(f, f.countEntries(object.PartPrefix))
	})
}

func TestDecidedUploadIsFinishedByAnyCall(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for key, finish := range map[string]func(Name){
			"abort": func(name Name) { require.ErrorIs(f, f.Abort(f.Context(), name), ErrNoSuchUpload) },
			"sweep": func(Name) { f.createSweeper(f.Dispatcher, f.node.Store)(2 * decisionGrace) },
		} {
			upload, parts := f.createUpload(key, "a", "b")
			_, err := f.createCrashingService(1).Complete(f.Context(), upload.Name, parts, ifAbsent)
			require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err))
			finish(upload.Name)
			require.Equal(f, "ab", f.readObject(key))
			require.Zero(f, f.countEntries(object.PartPrefix))
		}
	})
}

func TestConditionalCompleteHasOneWinner(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const contenderCount = 5
		for round := range 10 {
			key := fmt.Sprint(round)
			var calls, tokens sync.WaitGroup
			tokens.Add(contenderCount)
			names, failures := make([]Name, contenderCount), make([]error, contenderCount)
			for index := range contenderCount {
				upload, parts := f.createUpload(key, fmt.Sprint(index))
				options, reportToken := ifAbsent, sync.OnceFunc(tokens.Done)
				options.Write.BeforeStore = func() error { reportToken(); tokens.Wait(); return nil }
				names[index] = upload.Name
				calls.Go(func() { _, failures[index] = f.Complete(f.Context(), upload.Name, parts, options) })
			}
			calls.Wait()
			for index, err := range failures {
				if fmt.Sprint(index) == f.readObject(key) {
					require.NoError(f, err)
					continue
				}
				require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err), err)
				require.NoError(f, f.Abort(f.Context(), names[index]), "a loser's upload stays open")
			}
			require.NotEqual(f, absent, f.readObject(key))
		}
	})
}

type countingStore struct {
	LocalStore
	scanCount int
}

func (s *countingStore) Scan(source routing.SourceID, options storage.ScanOptions) ([]wire.Row, bool, error) {
	s.scanCount++
	return s.LocalStore.Scan(source, options)
}

func TestSweeperExpiresUploadsAndSkipsIdleBuckets(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		abandoned, _ := f.createUpload("abandoned", "a")
		completed, parts := f.createUpload("completed", "c")
		_, err := f.Complete(f.Context(), completed.Name, parts, CompleteOptions{})
		require.NoError(f, err)

		// Without a dispatcher, any message would panic.
		store := &countingStore{LocalStore: f.node.Store}
		sweepLocally := f.createSweeper(nil, store)
		sweepLocally(0)
		store.scanCount = 0
		sweepLocally(completedRetention / 2)
		require.Zero(f, store.scanCount)

		sweep := f.createSweeper(f.Dispatcher, f.node.Store)
		sweep(DefaultExpiry / 2)
		require.Equal(f, [2]int{1, 1}, [2]int{f.countEntries(object.UploadPrefix), f.countEntries(object.PartPrefix)})
		sweep(DefaultExpiry)
		require.Zero(f, f.countEntries(object.UploadPrefix)+f.countEntries(object.PartPrefix))
		_, err = f.GetUpload(f.Context(), abandoned.Name)
		require.ErrorIs(f, err, ErrNoSuchUpload)
		require.Equal(f, "c", f.readObject("completed"))
	})
}

// recordHidingStore is a copy that has received the parts of uploads, but not their records.
type recordHidingStore struct{ LocalStore }

func (s recordHidingStore) Scan(source routing.SourceID, options storage.ScanOptions) ([]wire.Row, bool, error) {
	if options.Prefix == object.UploadPrefix {
		return nil, false, nil
	}
	return s.LocalStore.Scan(source, options)
}

func TestInterruptedAbortFreesItsChunksWithinTenMinutes(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		open, parts := f.createUpload("open", "a")
		aborted, _ := f.createUpload("aborted", "b")
		require.Error(f, f.createCrashingService(1).Abort(f.Context(), aborted.Name))
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Minute)
		defer cancel()
		NewSweeper(SweeperOptions{NodeID: "n1", Dispatcher: f.Dispatcher, Store: recordHidingStore{f.node.Store}, ListPartitions: f.node.Directory.ListPartitions}).Run(ctx)
		require.Equal(f, 1, f.countEntries(object.PartPrefix))
		require.Zero(f, f.node.Store.SumUnreferencedBytes())
		_, err := f.Complete(f.Context(), open.Name, parts, CompleteOptions{})
		require.NoError(f, err)
		require.Equal(f, "a", f.readObject("open"))
	})
}

func TestWallClockJumpDoesNotExpireAnUpload(t *testing.T) {
	const retention = DefaultExpiry
	for name, isRunning := range map[string]bool{"running sweeper": true, "restarted sweeper": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				var uptime time.Duration
				options := SweeperOptions{NodeID: "n1", Dispatcher: f.Dispatcher, Store: f.node.Store, ListPartitions: f.node.Directory.ListPartitions,
					Clock: func() time.Time { return time.Now().Add(10 * DefaultExpiry) }, GetUptime: func() time.Duration { return uptime }}
				if !isRunning { // Another source has the right time.
					options.ReadClockHistory = func(context.Context, *routing.Config) (clustertime.History, error) {
						return clustertime.History{Now: options.Clock(), Slowest: time.Now().Add(uptime)}, nil
					}
				}
				sweeper := NewSweeper(options)
				if isRunning {
					sweeper.Sweep(f.Context())
				}
				f.createUpload("open", "a")
				time.Sleep(time.Second)
				for _, uptime = range []time.Duration{0, retention - time.Minute} {
					sweeper.Sweep(f.Context())
					require.Equal(f, [2]int{1, 1}, [2]int{f.countEntries(object.UploadPrefix), f.countEntries(object.PartPrefix)})
				}
				uptime = retention
				sweeper.Sweep(f.Context())
				require.Zero(f, f.countEntries(object.UploadPrefix)+f.countEntries(object.PartPrefix))
			})
		})
	}
}

func TestFastWallClockDoesNotEndRetriesOfComplete(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		var uptime time.Duration
		sweeper := NewSweeper(SweeperOptions{NodeID: "n1", Dispatcher: f.Dispatcher, Store: f.node.Store, ListPartitions: f.node.Directory.ListPartitions,
			Clock: func() time.Time { return time.Now().Add(10 * DefaultExpiry) }, GetUptime: func() time.Duration { return uptime }})
		upload, parts := f.createUpload("key", "a")
		for _, uptime = range []time.Duration{0, completedRetention - time.Minute, completedRetention} {
			_, err := f.Complete(f.Context(), upload.Name, parts, CompleteOptions{})
			require.NoError(f, err, "at uptime %v", uptime)
			time.Sleep(time.Second)
			sweeper.Sweep(f.Context())
		}
		require.Zero(f, f.countEntries(object.UploadPrefix))
	})
}

func TestChildSweepsTheUploadsThatItHasTaken(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		open, parts := f.createUpload("x/open", "a")
		aborted, _ := f.createUpload("x/aborted", "b")
		require.Error(f, f.createCrashingService(1).Abort(f.Context(), aborted.Name))
		f.splitBucket("m")
		f.createSweeper(nil, f.node.Store)(2 * DefaultExpiry) // Without a dispatcher, any message would panic.
		child := f.childNode
		NewSweeper(SweeperOptions{NodeID: "n4", Dispatcher: child.Dispatcher, Store: child.Store, ListPartitions: child.Directory.ListPartitions}).Sweep(f.Context())
		require.Equal(f, 1, f.countEntries(open.getPartPrefix()))
		require.Zero(f, f.countEntries(aborted.getPartPrefix()))
		_, err := f.Complete(f.Context(), open.Name, parts, CompleteOptions{})
		require.NoError(f, err)
		require.Equal(f, "a", f.readObject(open.Key))
	})
}

func TestListUploadsPagesThroughKeysAndPrefixes(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for _, key := range []string{"a", "a", "a!", "b/1", "b/2", "c"} {
			f.createUpload(key)
		}
		completed, parts := f.createUpload("bb/1", "x")
		_, err := f.Complete(f.Context(), completed.Name, parts, CompleteOptions{})
		require.NoError(f, err)
		for limit := 1; limit <= 6; limit++ {
			var keys []string
			for options, isTruncated := (ListOptions{Delimiter: "/", Limit: limit}), true; isTruncated; {
				var names []Name
				names, isTruncated, err = f.ListUploads(f.Context(), testBucket, options)
				require.NoError(f, err)
				for _, name := range names {
					keys, options.AfterKey, options.AfterID = append(keys, name.Key), name.Key, name.ID
				}
			}
			require.Equal(f, []string{"a", "a", "a!", "b/", "c"}, keys)
		}
	})
}
