package placer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func (f *fixture) requireCellPattern() {
	f.Helper()
	cells := placement.MapCells(f.TakeSnapshot().ListCandidates())
	for _, config := range f.configs {
		if cell := cells[config.Sources[0].NodeID]; cell == cells[config.Sources[1].NodeID] && cell == cells[config.Sources[2].NodeID] {
			continue // Clients prefer no source, whether or not the config lists that cell.
		}
		require.NotZero(f, config.SelectCellSources(), "%s has no two sources in one cell", config)
		for index := range config.SelectCellSources().All() {
			require.Equal(f, cells[config.Sources[index].NodeID], config.Sources[index].Cell, config)
		}
	}
}

func TestRebalanceFormsCellsThatADrainKeeps(t *testing.T) {
	f, random := newFixture(t, 18, 1000), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		f.addBuckets(1, fmt.Sprint("n", 3*random.IntN(6)), fmt.Sprint("n", 3*random.IntN(6)+1), fmt.Sprint("n", 3*random.IntN(6)+2))
	}
	plan, err := f.StartRebalance(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, plan.Moves, f.runToCompletion())
	f.runPass()
	require.Nil(t, f.MeasureRebalance(f.TakeSnapshot()))
	f.requireCellPattern()

	cells := placement.MapCells(f.TakeSnapshot().ListCandidates())
	f.nodes["new"] = &directory.NodeRecord{Destination: routing.Destination{NodeID: "new", Zone: "0"}}
	f.view["new"] = &monitor.NodeView{Report: monitor.NodeReport{NodeID: "new", DiskFreeBytes: 1 << 40}, Copies: map[routing.PartitionID]monitor.CopyReport{}}
	f.updateDrain(adminapi.DrainRequest{NodeID: "n3"})
	require.Positive(t, f.runToCompletion())
	f.requireCellPattern()
	cells["new"] = cells["n3"]
	delete(cells, "n3")
	assert.Equal(t, cells, placement.MapCells(f.TakeSnapshot().ListCandidates()))
}

func TestRepairIsEvenAndKeepsMostPartitionsInCells(t *testing.T) {
	for _, movesPerNode := range []int{2, 1000} {
		f := newFixture(t, 24, movesPerNode)
		chooser := placement.NewChooser(f.TakeSnapshot().ListCandidates(), rand.New(rand.NewPCG(1, 1)))
		for range 480 {
			destinations, err := chooser.ChooseSources()
			require.NoError(t, err)
			config := f.configs[f.addBuckets(1, string(destinations[0].NodeID), string(destinations[1].NodeID), string(destinations[2].NodeID))]
			for index := range config.Sources {
				config.Sources[index].Cell = destinations[index].Cell
			}
		}
		lostCount := len(f.view["n4"].Copies)
		f.view["n4"].DownSince = time.Now().Add(-deadTimeout)
		receivedCounts := map[routing.NodeID]int{}
		for _, config := range f.runPass() {
			receivedCounts[config.Move.To]++
		}
		assert.Len(t, receivedCounts, 7, "every other node of the zone takes part in the repair")
		assert.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(receivedCounts))), lostCount/7+2)
		require.Equal(t, lostCount, f.runToCompletion())
		unpairedCount := 0
		for _, config := range f.configs {
			if config.SelectCellSources() == 0 {
				unpairedCount++
			}
		}
		assert.Less(t, unpairedCount, lostCount/6, "%d moves per node", movesPerNode)
	}
}
