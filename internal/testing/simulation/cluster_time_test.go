package simulation

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/restore"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// clockSettleTime suffices for every node to sample a step of the clocks, to adopt it for dates, and to save its history.
const clockSettleTime = 50 * time.Second

// skewDates makes the node of name date writes with an error of offset for at least 30 s, as one does that has followed
// other clocks than its peers. An error of its wall clock alone would not reach the dates.
func (s *scenario) skewDates(name string, offset time.Duration) {
	s.network.dropMessages(matchRequests(wire.MethodReadNodeClock), matchSender(name))
	s.getMachine(name).skippedTime.Store(int64(offset))
}

func (s *scenario) restartSources() {
	s.crashMachines("a", "b", "c")
	s.startMachines("a", "b", "c")
	s.waitForCheck(s.checkSettled)
}

// requireKeysAfterSweeps lets each source sweep.
func (s *scenario) requireKeysAfterSweeps(expected ...string) {
	s.t.Helper()
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(s.t, s.sweepOn(name))
	}
	require.Equal(s.t, expected, s.listKeys())
}

func TestWrongClocksExpireNoObjectEarly(t *testing.T) {
	const clockError = 40 * lifecycle.Day
	writeUnderSlowClocks := func(s *scenario, names []string) {
		s.advanceClocks(-clockError, names...)
		time.Sleep(clockSettleTime)
		s.writeUnrecordedEntry("a", false)
		s.advanceClocks(clockError, names...)
	}
	writeBeforeFastClocks := func(s *scenario, names []string) {
		s.writeUnrecordedEntry("a", false)
		s.advanceClocks(clockError, names...)
	}
	for faultName, injectFault := range map[string]func(s *scenario, names []string){"slow": writeUnderSlowClocks, "fast": writeBeforeFastClocks} {
		for groupName, names := range map[string][]string{"one": {"a"}, "two": {"a", "b"}, "all": {"a", "b", "c"}} {
			for restartName, shouldRestart := range map[string]bool{"running": false, "restarted": true} {
				t.Run(faultName+", "+groupName+", "+restartName, func(t *testing.T) {
					runScenario(t, func(s *scenario) {
						time.Sleep(clockSettleTime)
						if injectFault(s, names); shouldRestart {
							s.restartSources()
						}
						s.setRules(lifecycle.Rule{ExpirationDays: 30})
						s.requireKeysAfterSweeps(testKey)
						s.advanceClocks(30*lifecycle.Day - time.Hour)
						s.requireKeysAfterSweeps(testKey)
						s.advanceClocks(2 * lifecycle.Day)
						s.requireKeysAfterSweeps()
					})
				})
			}
		}
	}
}

func TestFastClocksOfRestartedNodesAbortNoUploadEarly(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway := s.newClientVia(dispatch.DefaultTimeout)
		_, err := gateway.startUpload(mainBucket, testKey, 100)
		require.NoError(t, err)
		time.Sleep(clockSettleTime)
		s.advanceClocks(2*multipart.DefaultExpiry, "a", "b", "c")
		s.restartSources()
		host := s.getMachine("a")
		running := host.getNode()
		sweeper := multipart.NewSweeper(multipart.SweeperOptions{NodeID: "a", Dispatcher: running.Dispatcher, Store: running.Store,
			ListPartitions: running.Directory.ListPartitions, Logger: slog.New(slog.DiscardHandler), Clock: host.getTime, GetUptime: host.getUptime,
			ReadClockHistory: running.Expiry.Coordinator.ReadClockHistory})
		for _, step := range []struct {
			duration      time.Duration
			expectedCount int
		}{{0, 1}, {multipart.DefaultExpiry - time.Hour, 1}, {2 * time.Hour, 0}} {
			s.advanceClocks(step.duration)
			sweeper.Sweep(context.Background())
			names, _, err := gateway.newUploadService().ListUploads(context.Background(), mainBucket, multipart.ListOptions{Limit: 10})
			require.NoError(t, err)
			require.Len(t, names, step.expectedCount)
		}
	})
}

func TestOneWrongClockDoesNotChangeRestore(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Minute, time.Minute} {
		for _, run := range []func(*testing.T, func(*scenario)){runScenario, runUnfinalizedScenario} {
			run(t, func(s *scenario) {
				s.changeVersioning(routing.VersioningEnabled)
				s.advanceClocks(clockError, "a")
				s.writeUnrecordedEntry("a", false)
				time.Sleep(time.Second)
				job := restore.Restore{Dispatcher: s.newClientVia(stepTimeout).dispatcher, Bucket: mainBucket, At: time.Now()}
				time.Sleep(time.Second)
				s.writeUnrecordedEntry("a", false)
				counts, err := job.Plan(context.Background(), func(restore.Step, restore.Counts) error { return nil })
				require.NoError(t, err)
				require.Equal(t, restore.Counts{RestoredCount: 1}, counts, "with a clock error of %v", clockError)
			})
		}
	}
}

func TestWritesReadNoClocksWhileBackgroundSamples(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setRules(lifecycle.Rule{ExpirationDays: 30})
		s.network.rejectMessages(matchRequests(wire.MethodReadClock))
		time.Sleep(2 * time.Minute)
		s.requireRead(s.putOn("a", "b", "c"))
	})
}

// The nodes cannot tell this from the correction of clocks that were all slow.
func TestFastClocksOfAllSourcesDoNotReachDateOfRule(t *testing.T) {
	var keys []string
	runScenario(t, func(s *scenario) {
		s.setRules(lifecycle.Rule{ExpirationDate: time.Now().Add(10 * lifecycle.Day).Truncate(lifecycle.Day).UTC()})
		s.writeUnrecordedEntry("a", false)
		s.advanceClocks(40*lifecycle.Day, "a", "b", "c")
		s.requireKeysAfterSweeps(testKey) // It has a right date.
		s.writeUnrecordedEntry("a", false)
		require.NoError(t, s.sweepOn("a"))
		keys = s.listKeys()
	})
	knownbug.ExpectFailure(t, "Wrong clocks on most sources can expire an object early", func(t require.TestingT) {
		require.Equal(t, []string{testKey}, keys)
	})
}
