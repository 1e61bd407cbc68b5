package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestFixedSeedsWithConsumers(t *testing.T) {
	runFixedSeeds(t, 24, runOptions{splitRate: .5, forcedRate: .2, watchRate: 1},
		"watch reported a put", "watch reported a delete", "move committed", "split committed", "fault: wipe")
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

// storeOn gives names an entry of key, as if its write had reached no other source.
func (s *scenario) storeOn(key string, names ...string) *content {
	s.t.Helper()
	w := s.newPut(key)
	entry, inline, err := s.newClient(dispatch.Options{}, false).uploadContent(context.Background(), w)
	require.NoError(s.t, err)
	entry.Key, entry.Version = key, object.Version{Timestamp: 1}
	for _, name := range names {
		require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: &entry, Body: inline}))
	}
	return w.content
}

// runWatchRound runs the round after previous on the coordinator via, or the start of a watch if previous is nil.
func (s *scenario) runWatchRound(via string, previous *wire.WatchReply) *wire.WatchReply {
	s.t.Helper()
	request := wire.WatchRequest{IsStart: true}
	if previous != nil {
		request = wire.WatchRequest{Epoch: previous.Epoch, Positions: previous.Positions}
	}
	reply, err := s.newClientVia(time.Second, via).dispatcher.ReadChanges(context.Background(), mainBucket, request)
	require.NoError(s.t, err)
	return reply
}

func listChangedKeys(reply *wire.WatchReply) (keys []string) {
	for _, change := range reply.Changes {
		keys = append(keys, change.Key)
	}
	return keys
}

// blockReadsOf keeps the quorum reads of other nodes away from names.
func (s *scenario) blockReadsOf(names ...string) *interceptor {
	return s.network.rejectMessages(matchRequests(wire.MethodVersions, wire.MethodFetch), matchReceiver(names...))
}

func TestWatchPassesNoEntryThatAReadWouldMiss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reply := s.runWatchRound("b", nil)
		s.storeOn(testKey, "a")
		block := s.blockReadsOf("a")
		for range 3 { // From the second round on, the entry is also before the head that a had in the previous one.
			reply = s.runWatchRound("b", reply)
			require.Empty(t, reply.Changes)
		}
		block.releaseMessages()
		require.NoError(t, s.syncCopy("b", "a"))
		require.Equal(t, []string{testKey}, listChangedKeys(s.runWatchRound("b", reply)))
	})
}

func TestWatchSkipsNoBacklog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reply := s.runWatchRound("a", nil)
		const keyCount = 700 // A page holds 232 of these keys.
		for index := range keyCount {
			s.storeOn(fmt.Sprintf("%01000d", index), "a", "b", "c")
		}
		for _, names := range []string{"ab", "bc", "ca"} {
			require.NoError(t, s.syncCopy(names[:1], names[1:]))
		}
		changeCount := 0
		for reply.IsComplete = false; !reply.IsComplete; changeCount += len(reply.Changes) {
			reply = s.runWatchRound("a", reply)
		}
		require.Equal(t, keyCount, changeCount)
	})
}

func TestWatchTakesPositionOfNewSourceFromItsPeers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.healCluster()
		s.putKeys("early", 1)
		reply := s.runWatchRound("c", nil)
		s.movePartitionSource(s.partitionID, "a", "d")
		require.NoError(t, s.syncCopy("c", "d"))
		s.blockRounds("d")
		position := wire.FindCursor(s.runWatchRound("c", reply).Positions, s.getReplica("d").GetSourceID())
		require.Equal(t, s.getReplica("d").GetSummary().Head, position.Sequence)
	})
}

func TestWatchSkipsBackfillOfPendingSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putKeys("early", 1)
		reply := s.runWatchRound("c", nil)
		block := s.network.rejectMessages(matchProposal((*routing.Config).IsJoint))
		s.beginMove("a", "d")
		s.waitForCapture(block)
		reply = s.runWatchRound("c", s.runWatchRound("c", reply))
		require.Empty(t, reply.Changes)
		require.Equal(t, s.getReplica("d").GetSummary().Head, wire.FindCursor(reply.Positions, s.getReplica("d").GetSourceID()).Sequence)
	})
}

func TestWatchTakesNoPositionFromChildOfRunningSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		reply := s.runWatchRound("a", nil)
		s.addFillerRows("a", "b", "c") // They are more than a page, and stay with the parent.
		s.stopSplitBefore(routing.SplitCommitted)
		changeCount := 0
		for reply.IsComplete = false; !reply.IsComplete; changeCount += len(reply.Changes) {
			reply = s.runWatchRound("a", reply)
		}
		require.Equal(t, 3200, changeCount)
	})
}

// The parent's round passes the positions from which the child has imported its keys.
func TestWatchReportsWritesFromBeforeSplitInChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		s.putKeys("early", 10)
		s.completeSplit(splitPoint, childSourceNames)
		require.Equal(t, 20, s.catchUpConsumer(c))
		require.NoError(t, c.checkContent())
	})
}

// The refilled feed reuses the sequences behind the consumer's position.
func TestWatchVoidsPositionOfWipedSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.healCluster()
		c := s.newConsumer("", false)
		s.catchUpConsumer(c)
		for range 5 {
			s.putKeys("overwritten", 1)
		}
		s.catchUpConsumer(c)
		s.putKeys("new", 30)
		s.getMachine("a").wipeDisk()
		s.healCluster()
		require.Equal(t, 60, s.catchUpConsumer(c))
	})
}

func TestWatchReportsInterruptedWriteOfFormat2WhenItSpreads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(t, s.clearEpoch(s.partitionID))
		s.storeOn("spread", "a", "b", "c")
		for _, names := range []string{"ab", "bc", "ca"} {
			require.NoError(t, s.syncCopy(names[:1], names[1:]))
		}
		s.storeOn(testKey, "a")
		reply := s.runWatchRound("b", nil)
		require.NoError(t, s.syncCopy("b", "a"))
		require.Equal(t, []string{testKey}, listChangedKeys(s.runWatchRound("b", reply)))
	})
}

func TestFixedSeedsWithConsumersOfLegacyBucket(t *testing.T) {
	seeds, err := parseSeeds("3048-3055", "")
	require.NoError(t, err)
	require.Positive(t, runSeeds(t, seeds, runOptions{splitRate: .5, watchRate: 1, hasLegacyBucket: true})["watch reported a put"])
}
