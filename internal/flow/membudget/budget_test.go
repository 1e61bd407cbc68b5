package membudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersShareFreeMemory(t *testing.T) {
	const maxBytes = 256 << 20
	var budget Budget
	fillBuffer := func(mayGrow func(usedBytes int64) bool) (usedMebibytes int64) {
		for ; mayGrow(usedMebibytes << 20); usedMebibytes++ {
			budget.AddBytes(1 << 20)
		}
		return usedMebibytes
	}
	isBelowLimit := func(usedBytes int64) bool { return usedBytes < budget.ComputeLimit(usedBytes, maxBytes) }
	budget.SetFreeBytes(300 << 20)
	require.EqualValues(t, 1<<20, budget.ComputeWeight(1<<20, maxBytes))
	require.EqualValues(t, 204, fillBuffer(func(int64) bool { return budget.AllowsOptional(1 << 20) }))
	require.EqualValues(t, 49, fillBuffer(func(usedBytes int64) bool { return budget.AllowsNewWork(usedBytes, maxBytes) }))
	require.EqualValues(t, 47, fillBuffer(isBelowLimit))
	require.EqualValues(t, 16, fillBuffer(isBelowLimit), "the floor of a further kind")
	require.EqualValues(t, 16<<20, budget.ComputeWeight(1<<20, maxBytes))
	require.EqualValues(t, maxBytes, budget.ComputeWeight(100<<20, maxBytes), "a large request can still run alone")

	budget.AddBytes(-316 << 20)
	require.EqualValues(t, maxBytes, budget.ComputeLimit(0, maxBytes))
	budget.SetFreeBytes(-1 << 30)
	require.EqualValues(t, 128, fillBuffer(isBelowLimit), "other data have taken all memory")
}
