package acceptance

import (
	"flag"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var backfillObjectCount = flag.Int("backfill-objects", 20_000, "objects in the bucket whose backfill source is killed")

func pinConfig(config *routing.Config) func(*routing.Config) *routing.Config {
	return func(*routing.Config) *routing.Config { return config }
}

func TestStaleWritersLoseNothingThroughFiveMoves(t *testing.T) {
	c := startCluster(t)
	first := c.createBucket("clips")
	c.fillBucket("clips", 500)
	slowClock := func() time.Time { return time.Now().Add(-3 * time.Hour) }
	var beforeLastMove atomic.Pointer[routing.Config]
	beforeLastMove.Store(first)
	clients := []*recordingClient{
		c.newClient("clips", dispatch.Options{PinConfig: pinConfig(first)}),
		c.newClient("clips", dispatch.Options{PinConfig: pinConfig(first), Clock: slowClock}),
		c.newClient("clips", dispatch.Options{PinConfig: func(*routing.Config) *routing.Config { return beforeLastMove.Load() }, Clock: slowClock}),
	}
	for len(clients) < 10 {
		clients = append(clients, c.newClient("clips", dispatch.Options{}))
	}
	load := c.startLoad(clients...)
	for _, move := range [][2]int{{1, 4}, {2, 5}, {4, 1}, {3, 6}, {1, 4}} {
		beforeLastMove.Store(c.findNewestConfig(first.PartitionID))
		require.Zero(t, c.waitForMove(c.startMove("clips", move[0], move[1], time.Time{})).GapCount)
		load.waitForProgress()
		c.waitForDiscard(move[0], first.PartitionID)
	}
	require.NoError(t, load.stop())

	// None of the sources in the first config holds the bucket any longer: they redirect at first, and then are gone.
	for _, isDown := range []bool{false, true} {
		if isDown {
			c.applyToNodes(c.KillNode, 1, 2, 3)
		}
		behind := c.newClient("clips", dispatch.Options{})
		behind.AdvanceConfig(first)
		require.NoError(t, behind.putKey("five-moves-behind"))
	}
	require.Positive(t, c.checkPromises(first).LateStaleWriteCount, "no stale write arrived at an outgoing copy")
}

func TestScheduledMoveBackfillsNowAndSwitchesAtItsTime(t *testing.T) {
	c := startCluster(t)
	first := c.createBucket("clips")
	c.fillBucket("clips", 500)
	c.startMove("clips", 1, 4, time.Now().Add(time.Hour))
	c.waitUntil("the pending copy is backfilled", func() bool {
		reply := c.inspectCopy(getNodeID(4), first.PartitionID)
		return reply != nil && reply.Progress.Phase == "scheduled" && reply.ObjectCount == 500
	})
	require.False(t, c.findNewestConfig(first.PartitionID).IsJoint())

	openAt := time.Now().Add(2 * time.Second)
	started := c.startMove("clips", 1, 4, openAt)
	var schedule *routing.Config
	c.waitUntil("a copy reports the new schedule", func() bool {
		schedule = c.findNewestConfig(first.PartitionID)
		return schedule.Version >= started.Version
	})
	require.False(t, c.waitForMove(started).EndedAt.Before(openAt))
	require.GreaterOrEqual(t, c.findNewestConfig(first.PartitionID).FindSource(getNodeID(4)).WriteFrom, openAt.UnixNano())

	// Clients that know only the schedule reach the new source, and never ask the outgoing one or the directory.
	var addresses sync.Map
	for range 30 {
		client := c.newClient("clips", dispatch.Options{OnAttempt: func(attempt dispatch.Attempt) {
			if attempt.Method == wire.MethodLookup {
				addresses.Store("lookup", true)
			} else if attempt.Number == 0 && attempt.ConfigVersion == schedule.Version {
				addresses.Store(attempt.Address, true)
			}
		}})
		client.AdvanceConfig(schedule)
		require.NoError(t, client.putKey("after-the-switch"))
	}
	for address, expected := range map[string]bool{c.getAddress(getNodeID(4)): true, c.getAddress(getNodeID(1)): false, "lookup": false} {
		_, isUsed := addresses.Load(address)
		require.Equal(t, expected, isUsed, address)
	}
	c.checkPromises(first)
}

func TestMoveCompletesWhenTheBackfillSourceIsKilledHalfway(t *testing.T) {
	c, objectCount := startCluster(t), *backfillObjectCount
	first := c.createBucket("thumbnails")
	c.fillBucket("thumbnails", objectCount)
	if objectCount < 1_000_000 { // A small backfill must be slowed down to have a middle.
		_, err := c.admin.UpdateLimits(c.ctx, adminapi.LimitsRequest{BytesPerSecond: new(int64(objectCount * bodySize / 4))})
		require.NoError(t, err)
		time.Sleep(2 * time.Second) // Nodes follow the directory.
	}
	load := c.startDefaultLoad("thumbnails")
	start := time.Now()
	started := c.startMove("thumbnails", 1, 4, time.Time{})
	var halfway *wire.InspectReply
	c.waitUntil("the backfill is halfway", func() bool {
		halfway = c.inspectCopy(getNodeID(4), first.PartitionID)
		return halfway != nil && halfway.ObjectCount >= int64(objectCount/2)
	})
	require.NoError(t, c.KillNode(string(halfway.Progress.BackfillSource)))
	require.Less(t, halfway.ObjectCount, int64(objectCount))
	move := c.waitForMove(started)
	t.Logf("moved %d objects in %s; killed %s at %d", objectCount, time.Since(start), halfway.Progress.BackfillSource, halfway.ObjectCount)
	require.GreaterOrEqual(t, move.VerifiedCount, uint64(2*objectCount))
	require.Zero(t, move.GapCount)
	require.NoError(t, load.stop())
	require.NoError(t, c.StartNode(string(halfway.Progress.BackfillSource)))
	c.checkPromises(first)
}

func TestVerificationCatchesAnEntryRemovedFromTheNewCopy(t *testing.T) {
	c := startCluster(t)
	first := c.createBucket("clips")
	c.fillBucket("clips", 500)
	c.waitForMatchingCopies(first.PartitionID)
	c.startMove("clips", 1, 4, time.Now().Add(time.Hour))
	var pending *wire.InspectReply
	c.waitUntil("the pending copy is backfilled", func() bool {
		pending = c.inspectCopy(getNodeID(4), first.PartitionID)
		return pending != nil && pending.Progress.Phase == "scheduled"
	})
	// The third source stays down, so that no feed which the new copy has not read yet can deliver the entry again.
	unread := 2
	if c.applyToNodes(c.StopNode, 4); c.hasCursor(4, &pending.Config, 2) {
		unread = 3
	}
	c.applyToNodes(c.KillNode, unread)
	c.openStore(4, func(store *storage.Store) {
		require.NoError(t, store.Update(func(transaction *storage.Transaction) error {
			return transaction.RemoveEntry(pending.Config.FindSource(getNodeID(4)).ID, formatKey(123))
		}))
	})
	c.applyToNodes(c.StartNode, 4)
	require.Positive(t, c.waitForMove(c.startMove("clips", 1, 4, time.Now())).GapCount)
	require.EqualValues(t, 500, c.inspectCopy(getNodeID(4), first.PartitionID).ObjectCount)
	c.applyToNodes(c.StartNode, unread)
	c.checkPromises(first)
}

func TestRacingMovesNeverForkTheConfig(t *testing.T) {
	c := startCluster(t)
	first := c.createBucket("clips")
	c.fillBucket("clips", 200)
	load := c.startDefaultLoad("clips")
	var committedCount atomic.Int64
	for range 10 {
		config := c.findNewestConfig(first.PartitionID)
		var spares []routing.NodeID
		for number := 1; number <= 6; number++ {
			if config.FindSource(getNodeID(number)) == nil {
				spares = append(spares, getNodeID(number))
			}
		}
		var operators sync.WaitGroup
		var runningCount atomic.Int64
		runningCount.Store(2)
		errs := make([]error, 2)
		for index := range errs {
			operators.Go(func() {
				defer runningCount.Add(-1)
				operator := adminapi.NewClient(c.pool, []string{c.getAddress(spares[index])})
				started, err := operator.MoveBucket(c.ctx, adminapi.MoveRequest{Name: "clips", From: config.Sources[index].NodeID, To: spares[index]})
				if err == nil {
					_, err = operator.WaitForMove(c.ctx, started, nil)
					committedCount.Add(1)
				}
				errs[index] = err
			})
		}
		for runningCount.Load() > 0 {
			c.findNewestConfig(first.PartitionID) // Records what each copy has installed.
		}
		operators.Wait()
		for _, err := range errs {
			require.Contains(t, []wire.Code{wire.CodeOK, wire.CodeConflict}, wire.GetCode(err), "%v", err)
		}
	}
	require.GreaterOrEqual(t, committedCount.Load(), int64(10))
	require.NoError(t, load.stop())
	c.checkPromises(first)
}

func TestAbortedMoveReturnsToTheOldSet(t *testing.T) {
	c := startCluster(t)
	first := c.createBucket("clips")
	load := c.startDefaultLoad("clips")
	c.startMove("clips", 1, 4, time.Now().Add(time.Hour))
	load.waitForProgress()
	aborted, err := c.admin.AbortMove(c.ctx, "clips")
	require.NoError(t, err)
	require.Equal(t, adminapi.MoveAborted, aborted.Move.State)
	c.waitForDiscard(4, first.PartitionID)
	require.Equal(t, first.Sources, c.findNewestConfig(first.PartitionID).Sources)
	require.NoError(t, load.stop())
	c.checkPromises(first)
}
