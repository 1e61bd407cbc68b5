package replication

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// chunkArrivalDelay is how long no chunk must arrive before a source concludes that none is in flight.
	chunkArrivalDelay = 20 * time.Millisecond
	// maxChunkArrivalWait bounds the wait while other chunks keep arriving.
	maxChunkArrivalWait = 400 * time.Millisecond
)

// chunkReceiver is a Sink to which coordinators also send chunks.
type chunkReceiver interface {
	IsLacking(row *wire.FeedRow) (bool, error)
	CountPushedChunks() (startedCount, finishedCount uint64)
}

// waitForPushedChunks returns once the chunks among rows are stored, or are unlikely to be in flight. An upload waits
// only for a quorum, so the slowest source learns of chunks that are still on their way to it, and fetching those too
// would slow it further (journal/designs/large-objects.md).
func waitForPushedChunks(ctx context.Context, receiver chunkReceiver, rows []wire.FeedRow) {
	var waited time.Duration
	for index := range rows {
		for rows[index].Key == "" {
			if isLacking, err := receiver.IsLacking(&rows[index]); err != nil || !isLacking {
				break // The import meets any error again.
			}
			_, finishedCount := receiver.CountPushedChunks()
			if waited >= maxChunkArrivalWait || clock.Sleep(ctx, chunkArrivalDelay) != nil {
				return
			}
			if startedCount, _ := receiver.CountPushedChunks(); startedCount == finishedCount {
				return
			}
			waited += chunkArrivalDelay
		}
	}
}
