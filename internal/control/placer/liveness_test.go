package placer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// failingSampler times out in its first scan.
type failingSampler struct {
	*model
	hasFailed atomic.Bool
}

func (s *failingSampler) SampleObjects(ctx context.Context, config *routing.Config, sources routing.Set, objectWeight int64) (*keysample.Reply, error) {
	if !s.hasFailed.Swap(true) {
		time.Sleep(2 * time.Minute)
		return nil, context.DeadlineExceeded
	}
	return s.model.SampleObjects(ctx, config, sources, objectWeight)
}

func TestFailedSearchDelaysASplitOnlyBriefly(t *testing.T) {
	runModel(t, 6, func(m *model) {
		sampler := &failingSampler{model: m}
		m.options.Sampler = sampler
		m.Placer = placer.New(m.options)
		m.addBucket(modelBucket{objectCount: 400_000, byteCount: 1 << 20})
		m.runFor(15 * time.Second)
		require.True(m, sampler.hasFailed.Load())
		assert.Equal(m, 1, m.splitCount)
	})
}

// startOverdueMove returns a bucket whose move from n0 to n3 was due a minute ago, except by the clock of n3.
func (f *fixture) startOverdueMove() routing.PartitionID {
	partitionID := f.addBuckets(1, "n0", "n1", "n2")
	config, err := f.configs[partitionID].StartMove("n0", f.nodes["n3"].Destination, time.Now().Add(-time.Minute).UnixNano(), time.Now().Add(-time.Hour).UnixNano())
	require.NoError(f, err)
	f.configs[partitionID] = config
	f.view["n3"].Copies[partitionID] = monitor.CopyReport{ConfigVersion: config.Version, Phase: monitor.PhaseScheduled}
	return partitionID
}

func TestSlowClockOfADestinationDelaysNoEvacuation(t *testing.T) {
	for name, evacuate := range map[string]func(*fixture){
		"repair": func(f *fixture) { f.view["n1"].DownSince = time.Now().Add(-deadTimeout) },
		"drain":  func(f *fixture) { f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: time.Now().Add(-time.Minute)}) },
	} {
		f := newFixture(t, 6, 4)
		partitionID := f.startOverdueMove()
		f.runPass()
		require.True(t, placer.IsScheduled(f.configs[partitionID], 0), "the placer's clock alone switches no move")
		evacuate(f)
		require.Len(t, f.runPass(), 1, name)
		assert.False(t, placer.IsScheduled(f.configs[partitionID], 0), name)
	}
}

func TestRescheduleClearsAScheduleThatIsDue(t *testing.T) {
	f := newFixture(t, 6, 4)
	config := f.configs[f.startOverdueMove()]
	plan := placer.PlanReschedule(config.Move, 0, time.Now().UnixNano())
	rescheduled, err := plan(config)
	require.NoError(t, err)
	require.NotNil(t, rescheduled)
	assert.False(t, placer.IsScheduled(rescheduled, 0))
	repeated, err := plan(rescheduled)
	require.NoError(t, err)
	assert.Nil(t, repeated)
}

func TestRebalanceSpreadsTheSystemBucketOverTheZones(t *testing.T) {
	for _, nodeIDs := range [][]string{{"n0", "n3", "n1", "n4", "n7"}, {"n0", "n3", "n6", "n9", "n12"}} {
		f := newFixture(t, 15, 4)
		var destinations []routing.Destination
		for _, nodeID := range nodeIDs {
			destinations = append(destinations, f.nodes[nodeID].Destination)
			f.view[routing.NodeID(nodeID)].Copies[routing.SystemBucketID] = monitor.CopyReport{ConfigVersion: 1, HasData: true}
		}
		config, err := routing.NewConfig(routing.SystemBucketID, routing.SystemBucketName, 1, destinations, 1)
		require.NoError(t, err)
		f.configs[routing.SystemBucketID] = config
		plan, err := f.StartRebalance(t.Context(), 0)
		require.NoError(t, err)
		for range plan.Moves {
			f.runToCompletion()
		}
		zoneSizes := map[string]int{}
		for _, source := range f.configs[routing.SystemBucketID].Sources {
			zoneSizes[source.Zone]++
		}
		assert.ElementsMatch(t, []int{1, 2, 2}, []int{zoneSizes["0"], zoneSizes["1"], zoneSizes["2"]})
		assert.Empty(t, placer.PlanRebalance(f.TakeSnapshot()).Moves)
	}
}
