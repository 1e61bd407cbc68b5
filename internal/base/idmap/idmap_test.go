package idmap

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	var tested Map[uint64, int]
	expected, random := map[uint64]*int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 50_000 {
		id := random.Uint64N(uint64(step/10 + 2))
		require.True(t, expected[id] == tested.Load(id), "ID %d", id)
		if expected[id] = &step; random.IntN(2) == 0 {
			delete(expected, id)
		}
		tested.Store(id, expected[id])
	}
	require.Equal(t, expected, maps.Collect(tested.All))
}

func TestLoadSeesEveryCompletedStoreWhileTheTableGrows(t *testing.T) {
	const lastID = 100_000
	var tested Map[uint64, uint64]
	var storedID atomic.Uint64
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for index := range uint64(lastID) {
			tested.Store(index+1, new(index+1))
			tested.Store(1, new(index+1))
			storedID.Store(index + 1)
		}
	})
	for id := uint64(0); id < lastID; {
		if id = storedID.Load(); id > 1 {
			require.Equal(t, id, *tested.Load(id))
			require.GreaterOrEqual(t, *tested.Load(1), id)
		}
	}
}
