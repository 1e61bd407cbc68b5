package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// WriteChunk returns once a quorum has made the chunk durable. A chunk is invisible until an entry refers to it, so a
// failure is always a refusal. Each source verifies the size and the checksum. If all of them accept the chunk at the
// first attempt, WriteChunk calls releaseBody, possibly after it has returned. checksums may be nil; see rpc.Request.
func (c *Coordinator) WriteChunk(ctx context.Context, config *routing.Config, request *wire.PutChunkRequest, body []byte,
	checksums *object.BlockChecksums, releaseBody func()) error {
	if err := c.waitForWriteLimit(ctx, config, len(body)); err != nil {
		return err
	}
	return runOperation(config, config.Interval.ComputeRoutingKey(request.Key), func(config *routing.Config) (err error) {
		if err := checkReadRole(config, request.Key); err != nil { // A standby stores the chunks of its origin.
			return err
		}
		if err := c.checkChunkQuota(ctx, config); err != nil {
			return err
		}
		if err := c.checkFreeSpace(ctx, config, request.Key, wire.WriteBody); err != nil {
			return err
		}
		window := c.chunkWindows.getWindow(config, c.Replicas.GetSyncLatency)
		if err := window.acquireSlot(ctx, config); err != nil {
			return err
		}
		sentAt, timeout := time.Now(), getRemainingTime(ctx)
		defer func() { window.releaseSlot(sentAt, err) }()
		waiters := make(chan peer.VoteWaiter, 1)
		c.Caller.StartVote(peer.Request{Config: config, Targets: config.GetMembers(), Method: wire.MethodReplicateChunk,
			Message: &wire.ReplicateChunkRequest{Fence: wire.NewFence(config), Chunk: request.Chunk, Checksum: request.Checksum},
			Body:    body, BodyChecksums: checksums, Timeout: getTimeout(ctx), IsBulk: true,
		}, releaseBody, func(waitForVotes peer.VoteWaiter) { waiters <- waitForVotes })
		releaseBody = func() {} // This attempt's sends may outlast those of the next.
		for lateness := time.After(timeout - timeout/chunkReplyDivisor); ; {
			select {
			case waitForVotes := <-waiters:
				return finishChunkVote(ctx, waitForVotes)
			case <-lateness:
				if window.isQueueing(sentAt) {
					return createSlowSourcesError(config)
				}
			case <-ctx.Done():
				return wire.NewError(wire.CodeUnavailable, "too few sources of bucket %s stored chunk %s: %v", config.Name, request.Chunk, ctx.Err())
			}
		}
	})
}

func finishChunkVote(ctx context.Context, waitForVotes peer.VoteWaiter) error {
	if waitForVotes == nil {
		return nil
	}
	replies, err := waitForVotes(ctx)
	for index := range replies.Failed.All() {
		if wire.GetCode(err) == wire.CodeUnavailable && wire.GetCode(replies.Errors[index]) == wire.CodeDiskFull {
			return replies.Errors[index]
		}
	}
	return err
}
