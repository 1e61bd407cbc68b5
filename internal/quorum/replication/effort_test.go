package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEffortRisesUntilTheTransferGainsAndLimitsWritesLast(t *testing.T) {
	progress, writes := throughput{100, 100_000}, throughput{1000, 1_000_000}
	var current effort
	for _, expected := range []effort{{1, 0}, {2, 0}, {3, 0}, {3, 500}, {3, 250}, {3, 125}, {3, 62.5}, {3, 50}, {3, 50}} {
		current = adjustEffort(current, progress, writes, 0)
		require.Equal(t, expected, current)
		if current.writeLimit > 0 {
			writes = throughput{current.writeLimit, 1000 * current.writeLimit}
		}
	}
	for _, expected := range []effort{{3, 0}, {2, 0}, {1, 0}, {0, 0}, {0, 0}} {
		current = adjustEffort(current, progress, throughput{}, 0)
		require.Equal(t, expected, current)
	}
}

func TestSaturatedSourceGetsNoMoreBatches(t *testing.T) {
	require.Equal(t, effort{1, 500}, adjustEffort(effort{level: 1}, throughput{100, 0}, throughput{1000, 0}, maxBatchDuration))
}

func TestGainInRowsOrInBytesSuffices(t *testing.T) {
	thumbnails, chunks := throughput{10_000, 10 << 20}, throughput{50, 50 << 20}
	require.Zero(t, adjustEffort(effort{}, thumbnails, chunks, 0))
	require.Zero(t, adjustEffort(effort{}, chunks, thumbnails, 0))
}
