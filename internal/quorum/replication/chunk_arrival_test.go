package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

type mockChunkReceiver struct {
	storedAt     time.Time
	pendingCount uint64
}

func (m mockChunkReceiver) IsLacking(*wire.FeedRow) (bool, error) {
	return time.Now().Before(m.storedAt), nil
}

func (m mockChunkReceiver) CountPushedChunks() (startedCount, finishedCount uint64) {
	return m.pendingCount, 0
}

func TestSourceWaitsOnlyForChunksThatMayBeInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		key                        string
		pendingCount               uint64
		arrivalDelay, expectedWait time.Duration
	}{
		"stored":            {"", 1, 0, 0},
		"entry row":         {"key", 1, time.Hour, 0},
		"in flight":         {"", 1, 5 * chunkArrivalDelay, 5 * chunkArrivalDelay},
		"nothing arrives":   {"", 0, time.Hour, chunkArrivalDelay},
		"only other chunks": {"", 1, time.Hour, maxChunkArrivalWait},
	} {
		bubble.Run(t, func(t *testing.T) {
			start := time.Now()
			waitForPushedChunks(t.Context(), mockChunkReceiver{start.Add(test.arrivalDelay), test.pendingCount}, []wire.FeedRow{{Key: test.key}, {Key: test.key}})
			require.Equal(t, test.expectedWait, time.Since(start), name)
		})
	}
}
