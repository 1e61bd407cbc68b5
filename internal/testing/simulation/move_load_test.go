package simulation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// delayMessages delays the main bucket's messages that match, until the next removal of all faults.
func (s *scenario) delayMessages(getDelay func(*message) time.Duration, filters ...filter) {
	s.network.dropMessages(matchAll(filters...), matchBucket(s.partitionID), func(m *message) bool {
		time.Sleep(getDelay(m))
		return false
	})
}

func matchFetchReplies(m *message) bool {
	return m.response != nil && m.request.IsBulk && (m.request.Method == wire.MethodBackfill || m.request.Method == wire.MethodFetch)
}

// newSerialDisk returns the delay of a request to a disk that serves one row at a time, for each sender.
func newSerialDisk(rowLatency time.Duration) func(*message) time.Duration {
	var mutex sync.Mutex
	idleAt := map[string]time.Time{}
	return func(m *message) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		delay := max(time.Until(idleAt[m.from]), 0) + time.Duration(len(m.decodeRequest().(*wire.FetchRequest).Keys))*rowLatency
		idleAt[m.from] = time.Now().Add(delay)
		return delay
	}
}

// startWriters writes new keys until stop is called. Each writer starts at most one write per interval.
func (s *scenario) startWriters(writerCount int, interval time.Duration) (writtenCount *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	writtenCount = new(atomic.Int64)
	for writer := range writerCount {
		sender := s.newClient(dispatch.Options{}, true)
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				startedAt := time.Now()
				if sender.writeObject(s.newPut(fmt.Sprintf("%06d/%d", index, writer))) == nil {
					writtenCount.Add(1)
				}
				time.Sleep(interval - time.Since(startedAt))
			}
		})
	}
	return writtenCount, sync.OnceFunc(func() {
		cancel()
		writers.Wait()
	})
}

func (s *scenario) waitForMoveEnd(names string, timeout time.Duration) {
	s.t.Helper()
	require.NoError(s.t, waitUntil(timeout, func() error {
		if config := s.getConfig(); formatSources(config) != names || config.IsMoving() {
			return fmt.Errorf("the config is %v%s", config, s.describeProgress(config))
		}
		return nil
	}))
}

// Clients write about 470 entries a second. The durations are virtual.
func TestMoveEndsUnderWritesThatOutpaceIt(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over 15 minutes with -race")
	}
	for name, testCase := range map[string]struct {
		getDelay  func(*message) time.Duration
		isLimited bool
		timeout   time.Duration
	}{
		"more batches suffice":        {func(*message) time.Duration { return 1800 * time.Millisecond }, false, 40 * time.Second},
		"the source's disk is slower": {newSerialDisk(3 * time.Millisecond), true, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.addTombstones("old", 4000, "a", "b", "c")
				s.network.removeFaults()
				s.delayMessages(testCase.getDelay, matchFetchReplies)
				var isLimited atomic.Bool
				s.network.dropMessages(matchRequests(wire.MethodLimitWrites), func(m *message) bool {
					isLimited.CompareAndSwap(false, m.decodeRequest().(*wire.LimitWritesRequest).WritesPerSecond > 0)
					return false
				})
				writtenCount, stopWriters := s.startWriters(10, 21*time.Millisecond)
				defer stopWriters()
				s.beginMove("a", "d")
				s.waitForMoveEnd("bcd", testCase.timeout)
				require.Equal(t, testCase.isLimited, isLimited.Load())

				time.Sleep(observationTime)
				writtenCount.Store(0)
				time.Sleep(time.Second)
				require.Greater(t, writtenCount.Load(), int64(400), "the limit must end with the move")
			})
		})
	}
}

// Each entry costs its source a read of 12 ms, so one batch takes longer than the first timeout of a transfer.
func TestMoveAndRefillEndOnHardDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addTombstones("old", 2000, "a", "b", "c")
		s.delayMessages(newSerialDisk(12*time.Millisecond), matchFetchReplies)
		for _, host := range s.machines {
			host.diskFaults.extraLatency.Store(int64(2 * 25 * time.Millisecond))
		}
		s.beginMove("a", "d")
		s.waitForMoveEnd("bcd", 5*time.Minute)
		s.getMachine("b").wipeDisk()
		s.startMachines("b")
		require.NoError(t, waitUntil(5*time.Minute, func() error { return s.getMachine("b").checkVoter(s.getConfig()) }))
		s.waitForVoter("c") // The fingerprint includes the history entry of the config that ended the recovery.
		require.Equal(t, s.getReplica("c").GetSummary().Fingerprint, s.getReplica("b").GetSummary().Fingerprint)
	})
}

// Anti-entropy holds the lock of the bucket on b and c, in a pull that takes a minute. A commit needs a sync on one of them.
func TestCommitDoesNotWaitForAntiEntropy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.removeFaults()
		verification := s.network.rejectMessages(matchRequests(wire.MethodVerify))
		s.beginMove("a", "d")
		s.waitForCapture(verification)
		s.delayMessages(func(*message) time.Duration { return time.Second }, matchRequests(wire.MethodFeed), matchReceiver("d"))
		for index := range 60 {
			s.addTombstones(fmt.Sprint("only", index), 3072, "d")
		}
		time.Sleep(2 * time.Second)
		verification.releaseMessages()
		s.waitForSources("bcd")
	})
}
