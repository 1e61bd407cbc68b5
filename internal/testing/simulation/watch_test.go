package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestFixedSeedsWithConsumers(t *testing.T) {
	seeds, err := parseSeeds("1-24", "")
	require.NoError(t, err)
	totals := runSeeds(t, seeds, runOptions{splitRate: .5, forcedRate: .2, watchRate: 1})
	for _, name := range []string{"watch reported a put", "watch reported a delete", "move committed", "split committed", "fault: wipe"} {
		require.Positive(t, totals[name], "count of %q", name)
	}
}

func saveAlways() bool { return true }

// catchUpConsumer runs a watch until it has caught up, and returns the number of its events.
func (s *scenario) catchUpConsumer(c *consumer) (eventCount int) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	before := c.eventCount
	require.NoError(s.t, c.runWatch(ctx, saveAlways, func(batch watch.Batch) bool { return !batch.CaughtUpAt.IsZero() }))
	return c.eventCount - before
}

// followInBackground returns a function that stops the watch.
func (s *scenario) followInBackground(c *consumer) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	wait := startCall(func() error { return c.runWatch(ctx, saveAlways, func(watch.Batch) bool { return false }) })
	stop = func() {
		if ctx.Err() == nil {
			cancel()
			require.ErrorIs(s.t, wait(), context.Canceled)
		}
	}
	s.t.Cleanup(cancel)
	return stop
}

// putKeys writes count keys on each side of splitPoint.
func (s *scenario) putKeys(name string, count int) {
	s.t.Helper()
	writer := s.newClient(dispatch.Options{}, false)
	for index := range count {
		for _, side := range []string{"a", "z"} {
			require.NoError(s.t, writer.writeObject(s.newPut(fmt.Sprintf("%s/%s/%d", side, name, index))))
		}
	}
	time.Sleep(200 * time.Millisecond) // Every reachable source stores the last key.
}

func (s *scenario) blockRounds(names ...string) *interceptor {
	return s.network.rejectMessages(matchRequests(wire.MethodWatch, wire.MethodChangePage, wire.MethodKeyStates, wire.MethodChangeWait), matchReceiver(names...))
}

func TestWatchReportsWriteThatOneSourceOfItsQuorumHolds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		written := s.putOn("a", "b")
		s.crashMachines("a")
		require.Equal(t, 1, s.catchUpConsumer(c))
		require.Equal(t, written.md5, c.latest[testKey].MD5)
	})
}

func TestWatchRepeatsNothingWhenLaggingSourceCatchesUp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		s.crashMachines("c")
		s.putKeys("missed", 2)
		require.Equal(t, 4, s.catchUpConsumer(c))
		s.healCluster()
		s.crashMachines("a")
		require.Zero(t, s.catchUpConsumer(c))
	})
}

func TestWatchDoesNotReportValueThatLoses(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		block := s.network.dropMessages(matchSender("a"), matchReceiver("b", "c"), func(m *message) bool { return m.response == nil && m.isAccept() })
		require.Error(t, s.newClientVia(200*time.Millisecond, "a").writeObject(s.newPut(testKey)))
		require.True(t, block.hasCaptured())
		isolation := s.isolateMachines("a")
		winner := s.newPut(testKey)
		require.NoError(t, s.newClientVia(time.Second, "b").writeObject(winner))
		isolation.releaseMessages()
		s.blockRounds("c")
		require.Equal(t, 1, s.catchUpConsumer(c))
		require.Equal(t, winner.content.md5, c.latest[testKey].MD5)
	})
}

func TestIdleWatchIsWokenByWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		defer s.followInBackground(c)()
		time.Sleep(time.Second)
		rounds := s.network.holdMessages(matchRequests(wire.MethodWatch))
		time.Sleep(2 * time.Second)
		require.False(t, rounds.hasCaptured(), "an idle watch polls")
		rounds.releaseMessages()
		s.putOn("b", "c")
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, c.checkContent())
	})
}

// Each import is too small for its origin to be recorded.
func TestRunningWatchRepeatsNothingAfterSplitAndMoves(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.healCluster()
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		s.putKeys("early", 3)
		require.Equal(t, 6, s.catchUpConsumer(c))
		stop := s.followInBackground(c)
		_, block := s.stopSplitBefore(routing.SplitCommitted)
		time.Sleep(2 * time.Second) // An empty batch advances the cursor.
		stop()
		block.releaseMessages()
		s.waitForSplitStep(routing.SplitNone)
		s.movePartitionSource(s.partitionID, "a", "d")
		s.putKeys("late", 1)
		require.Equal(t, 2, s.catchUpConsumer(c))
		require.NoError(t, c.checkContent())
	})
}

func TestStoppedWatchResumesAfterSplitWipeAndMoves(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.healCluster()
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		s.putKeys("early", 10)
		require.Equal(t, 20, s.catchUpConsumer(c))
		childID := s.completeSplit(splitPoint, "ijk")
		s.putKeys("after-split", 1)
		require.Equal(t, 2, s.catchUpConsumer(c))

		s.putKeys("before-wipe", 1)
		s.getMachine("a").wipeDisk()
		s.healCluster()
		for _, names := range []string{"bd", "ce"} {
			s.movePartitionSource(s.partitionID, names[:1], names[1:])
		}
		s.movePartitionSource(childID, "i", "l")
		s.putKeys("after-moves", 1)
		require.GreaterOrEqual(t, s.catchUpConsumer(c), 4)
		require.NoError(t, c.checkContent())
	})
}

func TestWatchReportsResetAfterForcedRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		c := s.newConsumer("", true)
		require.Equal(t, 1, s.catchUpConsumer(c))
		s.crashMachines("b", "c")
		_, err := s.forceRecover("f", s.partitionID, "a", []string{"d", "e"}, "b", "c")
		require.NoError(t, err)
		require.Equal(t, 1, s.catchUpConsumer(c))
		require.Equal(t, 1, c.resetCount)
	})
}
