package placer_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const deadTimeout = 10 * time.Minute

type memoryTable[Record any] map[string]*Record

func (m memoryTable[Record]) Get(id string) (*Record, bool) { return m[id], m[id] != nil }

func (m memoryTable[Record]) Read(_ context.Context, id string) (*Record, error) { return m[id], nil }

func (m memoryTable[Record]) Update(_ context.Context, id string, update func(*Record) (*Record, error)) error {
	next, err := update(m[id])
	if err == nil {
		m[id] = next
	}
	return err
}

// fixture is a cluster in which proposals always succeed and moves end only when a test commits them. Node nN is in zone N mod 3.
type fixture struct {
	*testing.T
	*placer.Placer
	options placer.Options
	nodes   memoryTable[directory.NodeRecord]
	view    monitor.View
	mutex   sync.Mutex
	configs map[routing.PartitionID]*routing.Config
}

func newFixture(t *testing.T, nodeCount, movesPerNode int) *fixture {
	f := &fixture{T: t, nodes: memoryTable[directory.NodeRecord]{}, view: monitor.View{}, configs: map[routing.PartitionID]*routing.Config{}}
	for index := range nodeCount {
		nodeID := routing.NodeID(fmt.Sprint("n", index))
		f.nodes[string(nodeID)] = &directory.NodeRecord{Destination: routing.Destination{NodeID: nodeID, Zone: fmt.Sprint(index % 3)}}
		f.view[nodeID] = &monitor.NodeView{Report: monitor.NodeReport{NodeID: nodeID, DiskFreeBytes: 1 << 40}, Copies: map[routing.PartitionID]monitor.CopyReport{}}
	}
	f.options = placer.Options{Nodes: f.nodes, Limits: memoryTable[adminapi.Limits]{}, Rebalances: memoryTable[placer.RebalanceRecord]{},
		RebalanceResults: memoryTable[placer.RebalanceResult]{}, GetClusterVersion: func() uint8 { return version.Cluster5 },
		RefreshDirectory: func(context.Context) error { return nil }, Propose: f.proposeConfig, TakeSnapshot: f.takeSnapshot, Logger: slog.New(slog.DiscardHandler)}
	f.Placer = placer.New(f.options)
	f.setMovesPerNode(movesPerNode)
	return f
}

func (f *fixture) setMovesPerNode(count int) {
	_, err := f.UpdateLimits(f.Context(), &adminapi.LimitsRequest{MovesPerNode: &count})
	require.NoError(f, err)
}

func (f *fixture) proposeConfig(_ context.Context, partitionID routing.PartitionID, plan func(*routing.Config) (*routing.Config, error)) (*routing.Config, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	successor, err := plan(f.configs[partitionID])
	if successor != nil {
		assert.NoError(f, successor.Validate())
		f.configs[partitionID] = successor
	}
	return f.configs[partitionID], err
}

func (f *fixture) takeSnapshot() *monitor.Snapshot {
	snapshot := &monitor.Snapshot{View: f.view, Configs: slices.Collect(maps.Values(f.configs)), Now: time.Now(), DeadTimeout: deadTimeout}
	for _, id := range slices.Sorted(maps.Keys(f.nodes)) {
		snapshot.Nodes = append(snapshot.Nodes, f.nodes[id])
	}
	return snapshot
}

// addBuckets returns the ID of the last of count new buckets of 1,000 bytes.
func (f *fixture) addBuckets(count int, nodeIDs ...string) (partitionID routing.PartitionID) {
	for range count {
		partitionID = routing.PartitionID(len(f.configs) + 2)
		var destinations []routing.Destination
		for _, nodeID := range nodeIDs {
			destinations = append(destinations, f.nodes[nodeID].Destination)
			f.view[routing.NodeID(nodeID)].Copies[partitionID] = monitor.CopyReport{PartitionID: partitionID, ConfigVersion: 1, HasData: true, ByteCount: 1000}
		}
		config, err := routing.NewConfig(partitionID, "bucket-"+partitionID.String(), 1, destinations, 1)
		require.NoError(f, err)
		f.configs[partitionID] = config
	}
	return partitionID
}

// runPass returns the moving buckets after one pass.
func (f *fixture) runPass() []*routing.Config {
	f.RunPass(f.Context())
	return f.listMoving()
}

func (f *fixture) listMoving() []*routing.Config {
	return slices.DeleteFunc(slices.Collect(maps.Values(f.configs)), func(config *routing.Config) bool { return !config.IsMoving() })
}

// runToCompletion commits the moves of each pass until one starts none, and returns their number.
func (f *fixture) runToCompletion() (moveCount int) {
	for moving := f.runPass(); len(moving) > 0; moving = f.runPass() {
		for _, config := range moving {
			f.configs[config.PartitionID] = config.EnterJoint(time.Now().UnixNano()).CommitMove(config.Move)
			f.view[config.Move.To].Copies[config.PartitionID] = f.view[config.Move.From].Copies[config.PartitionID]
			moveCount++
		}
	}
	return moveCount
}

func (f *fixture) updateDrain(request adminapi.DrainRequest) {
	require.NoError(f, f.UpdateDrain(f.Context(), &request))
}

func (f *fixture) measureDrain(nodeID string) adminapi.DrainProgress {
	return f.MeasureDrains(f.TakeSnapshot(), []*directory.NodeRecord{f.nodes[nodeID]}, true)[0]
}

func TestSourcesAreReplacedOnlyAfterTheDeadTimeoutAndWithinTheLimit(t *testing.T) {
	f := newFixture(t, 9, 2)
	f.addBuckets(20, "n0", "n1", "n2")
	f.view["n0"].DownSince = time.Now().Add(-deadTimeout / 2)
	require.Empty(t, f.runPass())

	f.view["n0"].DownSince = time.Now().Add(-deadTimeout)
	require.Len(t, f.runPass(), 4, "two moves for each of the two nodes in the zone")
	require.Len(t, f.runPass(), 4)
	require.Equal(t, 20, f.runToCompletion())
	assert.Len(t, f.view["n3"].Copies, 10)
	assert.Len(t, f.view["n6"].Copies, 10)
}

func TestWorstOffBucketIsRepairedFirst(t *testing.T) {
	f := newFixture(t, 9, 1)
	f.addBuckets(50, "n3", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n3"})
	degraded := f.addBuckets(1, "n0", "n1", "n2")
	f.view["n0"].DownSince = time.Now().Add(-deadTimeout)
	moving := f.runPass()
	require.Len(t, moving, 1)
	assert.Equal(t, degraded, moving[0].PartitionID)
}

func TestBucketWithoutQuorumIsReportedAndNotMoved(t *testing.T) {
	f := newFixture(t, 6, 4)
	f.addBuckets(1, "n0", "n1", "n2")
	f.view["n0"].DownSince, f.view["n1"].DownSince = time.Now().Add(-deadTimeout), time.Now()
	require.Empty(t, f.runPass())
	assert.Contains(t, f.measureDrain("n0").WaitReason, "start n0 or n1")
}

func TestDrainIsDoneOnlyAfterTheDiscard(t *testing.T) {
	f := newFixture(t, 9, 3)
	f.addBuckets(10, "n0", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0"})
	require.Len(t, f.runPass(), 3)
	progress := f.measureDrain("n0")
	assert.Equal(t, adminapi.WorkProgress{TotalCount: 10, RemainingCount: 10, MovingCount: 3, TotalBytes: 10_000, RemainingBytes: 10_000, SecondsLeft: -1}, progress.WorkProgress)

	f.runToCompletion()
	progress = f.measureDrain("n0")
	assert.True(t, !progress.IsDone && progress.DiscardCount == 10 && progress.TotalCount == 10, "%+v", progress)
	f.view["n0"].DownSince = time.Now().Add(-time.Minute)
	assert.True(t, f.measureDrain("n0").IsDone, "a dead node needs no discard")
	f.view["n0"].DownSince, f.view["n0"].Copies = time.Time{}, nil
	assert.True(t, f.measureDrain("n0").IsDone)
	assert.False(t, f.MeasureDrains(f.TakeSnapshot(), []*directory.NodeRecord{f.nodes["n0"]}, false)[0].IsDone)
}

func TestScheduledDrainBackfillsEverythingAndCanBeRescheduledAndCancelled(t *testing.T) {
	f := newFixture(t, 6, 2)
	f.addBuckets(6, "n0", "n1", "n2")
	requireSchedule := func(expected time.Time) {
		t.Helper()
		for _, config := range f.listMoving() {
			require.Equal(t, expected.UnixNano(), config.FindSource("n3").WriteFrom)
			require.Equal(t, expected.UnixNano(), config.FindSource("n0").WriteUntil)
		}
	}
	at := time.Now().Add(2 * time.Hour)
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: at})
	for expectedCount := 2; expectedCount <= 6; expectedCount += 2 {
		require.Len(t, f.runPass(), expectedCount)
		for _, config := range f.listMoving() {
			f.view["n3"].Copies[config.PartitionID] = monitor.CopyReport{ConfigVersion: config.Version, Phase: monitor.PhaseScheduled}
		}
	}
	requireSchedule(at)
	for _, shift := range []time.Duration{time.Hour, -time.Hour} {
		f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: at.Add(shift)})
		require.Len(t, f.runPass(), 6)
		requireSchedule(at.Add(shift))
	}
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0", ShouldCancel: true})
	assert.Empty(t, f.runPass())
}

func TestScheduledMoveDoesNotDelayARepair(t *testing.T) {
	f := newFixture(t, 6, 2)
	partitionID := f.addBuckets(1, "n0", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: time.Now().Add(time.Hour)})
	require.Len(t, f.runPass(), 1)
	f.view["n1"].DownSince = time.Now().Add(-deadTimeout)
	require.Empty(t, f.runPass())
	require.Len(t, f.runPass(), 1)
	assert.Equal(t, routing.NodeID("n1"), f.configs[partitionID].Move.From)
}

func TestLimitOfZeroPausesAndSaysSo(t *testing.T) {
	f := newFixture(t, 6, 0)
	f.addBuckets(3, "n0", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0"})
	require.Empty(t, f.runPass())
	assert.Contains(t, f.measureDrain("n0").WaitReason, "reelstore cluster limits")
	f.setMovesPerNode(5)
	assert.Len(t, f.runPass(), 3)
}

func TestRebalanceContinuesOnAnotherPlacer(t *testing.T) {
	f := newFixture(t, 6, 4)
	f.addBuckets(100, "n0", "n1", "n2")
	plan, err := f.StartRebalance(f.Context(), 0)
	require.NoError(t, err)
	require.Len(t, f.runPass(), 12)
	assert.Equal(t, len(plan.Moves), f.MeasureRebalance(f.TakeSnapshot()).RemainingCount)

	f.Placer = placer.New(f.options)
	assert.InDelta(t, len(plan.Moves), f.runToCompletion(), 6)
	f.runPass()
	assert.Nil(t, f.MeasureRebalance(f.TakeSnapshot()))
	assert.Empty(t, placer.PlanRebalance(f.TakeSnapshot()).Moves)
}

func TestRebalanceUnderLoadStartsOneMovePerNodeAndPass(t *testing.T) {
	f := newFixture(t, 6, placer.DefaultMovesPerNode)
	f.addBuckets(100, "n0", "n1", "n2")
	for partitionID, report := range f.view["n0"].Copies {
		report.RequestRate = 10
		f.view["n0"].Copies[partitionID] = report
	}
	plan, err := f.StartRebalance(f.Context(), 0)
	require.NoError(t, err)
	require.Len(t, f.runPass(), 3)
	require.Len(t, f.runPass(), 6)
	f.setMovesPerNode(4 * placer.DefaultMovesPerNode)
	require.Len(t, f.runPass(), 18)
	require.Equal(t, len(plan.Moves), f.runToCompletion())
}

func TestRepeatedRebalanceKeepsTheLaterMovesOfMovingBuckets(t *testing.T) {
	f := newFixture(t, 9, 16)
	f.addBuckets(12, "n0", "n1", "n2")
	first, err := f.StartRebalance(f.Context(), 0)
	require.NoError(t, err)
	startedCount := len(f.runPass())
	require.Less(t, startedCount, len(first.Moves))

	second, err := f.StartRebalance(f.Context(), 0)
	require.NoError(t, err)
	assert.Len(t, second.Moves, len(first.Moves)-startedCount)
	for range first.Moves {
		f.runToCompletion()
	}
	assert.Nil(t, f.MeasureRebalance(f.TakeSnapshot()))
	assert.Empty(t, placer.PlanRebalance(f.TakeSnapshot()).Moves)
}

func TestCancelledRebalanceAbortsItsMoves(t *testing.T) {
	f := newFixture(t, 6, 4)
	f.addBuckets(100, "n0", "n1", "n2")
	_, err := f.StartRebalance(f.Context(), 0)
	require.NoError(t, err)
	require.NotEmpty(t, f.runPass())
	require.NoError(t, f.CancelRebalance(f.Context(), 1))
	assert.Empty(t, f.runPass())
}

func TestNewPlacerReschedulesAndCancelsOnlyTheMovesOfTheRebalance(t *testing.T) {
	f := newFixture(t, 6, 4)
	manualID := f.addBuckets(100, "n0", "n1", "n2")
	at, postponedAt := time.Now().Add(time.Hour).UnixNano(), time.Now().Add(2*time.Hour).UnixNano()
	manual, err := f.configs[manualID].StartMove("n0", f.nodes["n3"].Destination, at, time.Now().UnixNano())
	require.NoError(t, err)
	f.configs[manualID] = manual
	_, err = f.StartRebalance(f.Context(), at)
	require.NoError(t, err)
	moving := f.runPass()
	require.Len(t, moving, 12)

	f.Placer = placer.New(f.options)
	f.runPass()
	assert.Equal(t, 11, f.MeasureRebalance(f.TakeSnapshot()).MovingCount)

	f.Placer = placer.New(f.options)
	_, err = f.StartRebalance(f.Context(), postponedAt)
	require.NoError(t, err)
	for _, config := range moving {
		if config != manual {
			assert.Equal(t, postponedAt, f.configs[config.PartitionID].Move.ScheduledAt)
		}
	}

	f.Placer = placer.New(f.options)
	require.NoError(t, f.CancelRebalance(f.Context(), 1))
	assert.Equal(t, []*routing.Config{manual}, f.runPass())
}

func TestRebalanceIgnoresTheSizeOfTheSystemBucket(t *testing.T) {
	f := newFixture(t, 6, 4)
	f.addBuckets(50, "n0", "n1", "n2")
	partitionID := f.addBuckets(51, "n3", "n4", "n5")
	f.configs[partitionID].PartitionID = routing.SystemBucketID
	f.view["n3"].Copies[routing.SystemBucketID] = monitor.CopyReport{ByteCount: 40_000}
	assert.Empty(t, placer.PlanRebalance(f.TakeSnapshot()).Moves)
}

func TestDrainUsesAHotNodeOnlyIfItsZoneHasNoOther(t *testing.T) {
	f := newFixture(t, 30, 16)
	f.view["n3"].Report.RequestRate = 1000
	f.addBuckets(20, "n0", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0"})
	require.Equal(t, 20, f.runToCompletion())
	assert.Empty(t, f.view["n3"].Copies)

	for index := 6; index < 30; index += 3 {
		f.view[routing.NodeID(fmt.Sprint("n", index))].Report.IsNearlyFull = true
	}
	f.addBuckets(5, "n0", "n1", "n2")
	require.Equal(t, 5, f.runToCompletion())
	assert.Len(t, f.view["n3"].Copies, 5)
}

func TestLaggingCopyIsReplacedOnlyIfItDoesNotCatchUp(t *testing.T) {
	f := newFixture(t, 6, 4)
	partitionID := f.addBuckets(3, "n0", "n1", "n2")
	setLag := func(lag monitor.Lag) {
		report := f.view["n0"].Copies[partitionID]
		report.Lag = lag
		f.view["n0"].Copies[partitionID], f.view["n0"].Report.LaggingCopyCount = report, 1
	}
	setLag(monitor.Lag{Duration: deadTimeout / 2})
	require.Empty(t, f.runPass())
	setLag(monitor.Lag{Duration: deadTimeout, IsCatchingUp: true})
	require.Empty(t, f.runPass())

	f.updateDrain(adminapi.DrainRequest{NodeID: "n1", At: time.Now().Add(time.Hour)})
	require.Len(t, f.runPass(), 3)
	setLag(monitor.Lag{Duration: deadTimeout})
	require.Len(t, f.runPass(), 2, "the scheduled move is aborted")
	require.Len(t, f.runPass(), 3)
	assert.Equal(t, routing.NodeID("n0"), f.configs[partitionID].Move.From)
}

func TestDrainLeavesTheReserveOfASmallDiskEmpty(t *testing.T) {
	f := newFixture(t, 4, 16)
	f.view["n3"].Report.DiskFreeBytes, f.view["n3"].Report.DiskReserveBytes = 8000, 2000
	f.addBuckets(10, "n0", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0"})
	require.Len(t, f.runPass(), 5)
	assert.Contains(t, f.measureDrain("n0").WaitReason, "room for 1000 bytes; the most is 100 bytes")
}
