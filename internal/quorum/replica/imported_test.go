package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestImportedSetHoldsExactVersionsWithinItsBudget(t *testing.T) {
	const slotCount = 4 * minImportedSlots
	var set importedSet
	var items []Item
	budget, version := semaphore.NewWeighted(slotCount), object.Version{Timestamp: 1}
	for index := range slotCount {
		items = append(items, Item{Entry: &object.Entry{Key: fmt.Sprint(index), Version: version}})
	}
	set.setSource(5, false, budget)
	set.addItems(4, items, budget)
	require.False(t, set.hasVersion("0", version), "items of another source")

	set.addItems(5, items, budget)
	for index := range items {
		require.Equal(t, index < slotCount*4/5, set.hasVersion(fmt.Sprint(index), version))
		require.False(t, set.hasVersion(fmt.Sprint(index), version.GetSuccessor()))
	}
	set.setSource(6, false, budget)
	require.False(t, set.hasVersion("0", version))
	require.True(t, budget.TryAcquire(slotCount))
}
