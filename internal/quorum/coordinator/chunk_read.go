package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// chunkHedgeDelay is how long a source that lacks a chunk waits for one peer before it asks the others.
const chunkHedgeDelay = 10 * fetchHedgeDelay

// ReadChunk returns a range of a chunk. If this node lacks the chunk it fetches it, because the client may reach no other
// source. It fails with CodeUnavailable, not CodeMissingChunk, while a member that has not answered may hold the chunk.
func (c *Coordinator) ReadChunk(ctx context.Context, config *routing.Config, request *wire.GetChunkRequest, buffer []byte) ([]byte, error) {
	local, err := c.Replicas.FindReplica(config.PartitionID)
	if err != nil {
		return nil, err
	}
	body, localErr := local.ReadChunkInto(buffer, request.Chunk, request.Range)
	if localErr == nil {
		return body, nil
	}
	err = runOperation(config, request.ComputeRoutingKey(config.Interval), func(config *routing.Config) (err error) {
		body, err = c.fetchChunk(ctx, config, request.Chunk)
		return err
	})
	switch {
	case err == nil:
		return request.Range.Slice(body), nil
	case wire.GetCode(err) == wire.CodeUnavailable || !isChunkMissing(localErr):
		return nil, wire.NewError(wire.CodeUnavailable, "%v; %v", localErr, err)
	case wire.GetCode(err) != wire.CodeMissingChunk: // After a redirect, for example, another partition may hold the chunk.
		return nil, err
	}
	return nil, wire.NewError(wire.CodeMissingChunk, "%v; %v", localErr, err)
}

// findExpiredChunk returns CodeMissingChunk if every member lacks the first chunk of one of entry's blobs, and otherwise nil.
func (c *Coordinator) findExpiredChunk(ctx context.Context, config *routing.Config, entry *object.Entry) error {
	for _, extent := range entry.Extents {
		if extent.Size == 0 || ctx.Err() != nil {
			continue
		}
		request := &wire.GetChunkRequest{Chunk: object.ChunkID{Blob: extent.Blob}, Range: object.Range{Length: 1}, Key: entry.Key}
		if _, err := c.ReadChunk(ctx, config, request, nil); wire.GetCode(err) == wire.CodeMissingChunk {
			return err
		}
	}
	return nil
}

// isChunkMissing reports whether err is the answer of a replica that lacks a chunk or holds it damaged.
func isChunkMissing(err error) bool {
	code := wire.GetCode(err)
	return code == wire.CodeNotFound || code == wire.CodeMissingChunk
}

// fetchChunk returns the first intact copy of chunk that another member sends, or CodeMissingChunk if all have none.
func (c *Coordinator) fetchChunk(ctx context.Context, config *routing.Config, chunk object.ChunkID) (body []byte, err error) {
	others := config.GetMembers() &^ routing.NewSet(config.FindIndex(c.Caller.NodeID))
	replies, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: routing.NewSet(c.Caller.SortByLatency(nil, config, others)[0]),
		Reserves: others, HedgeDelay: chunkHedgeDelay, Method: wire.MethodFetchChunk, Timeout: getTimeout(ctx), IsBulk: true,
		Message: &wire.FetchChunkRequest{Fence: wire.NewFence(config), Chunk: chunk},
	}, func(replies *peer.Replies[wire.FetchChunkReply]) bool {
		for index := range replies.Responders.All() {
			if object.ComputeChecksum(replies.Bodies[index]) == replies.Messages[index].Checksum {
				body = replies.Bodies[index]
			}
		}
		return body != nil
	})
	if wire.GetCode(err) != wire.CodeUnavailable {
		return body, err
	}
	for index := range others.All() {
		if !isChunkMissing(replies.Errors[index]) {
			return nil, err
		}
	}
	return nil, wire.NewError(wire.CodeMissingChunk, "no other source holds an intact copy")
}
