package replica

import (
	"bytes"
	"context"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// minPacedReplyBytes is the size from which the reply to a background request waits for the budget. The small pages of a
// recovery do not.
const minPacedReplyBytes = 64 << 10

// FencedReply is a reply that embeds wire.Vote.
type FencedReply interface {
	msgp.MarshalSizer
	GetVote() *wire.Vote
}

// FencedCall is a peer's request that has passed a first check of its fence. Reads and writes check it again.
type FencedCall struct {
	Replica *Replica
	Config  *routing.Config // Of the version that the request names, or its view if the request names that.
	Body    []byte
	IsBulk  bool
	// BodyChecksums may be nil; see rpc.Request.
	BodyChecksums *object.BlockChecksums
	// replyBuffer may back the body of the reply to wire.MethodBackfillChunk. It is nil for other methods.
	replyBuffer *rpc.BodyBuffer
}

// RegisterFenced makes handle serve a fenced method, and adds this node's vote to its replies.
func RegisterFenced[Request any, Pointer interface {
	*Request
	msgp.Unmarshaler
	GetFence() wire.Fence
}](registry *Registry, mux *wire.Mux, method rpc.Method, handle func(context.Context, FencedCall, Pointer) (FencedReply, []byte, error)) {
	wire.Register(mux, method, func(ctx context.Context, call *rpc.Call, request Pointer) (wire.Reply, error) {
		if feed, isFeed := any(request).(*wire.FeedRequest); isFeed && feed.IsForSurvivor {
			registry.fenceRemovedSource(feed.Fence)
		}
		replica, config, err := registry.passFence(request.GetFence())
		if err != nil {
			return wire.Reply{}, err
		}
		fenced := FencedCall{Replica: replica, Config: config, Body: call.Body, IsBulk: call.IsBulk, BodyChecksums: call.BodyChecksums}
		if method == wire.MethodBackfillChunk {
			fenced.replyBuffer = new(rpc.BodyBuffer)
		}
		reply, body, err := handle(ctx, fenced, request)
		if err != nil {
			return wire.Reply{}, err
		}
		if method == wire.MethodReplicateChunk {
			call.ReleasePayload() // The store retains no chunk.
		}
		*reply.GetVote() = replica.GetVote(config)
		if wire.IsBackgroundMethod(method) && config.PartitionID != routing.SystemBucketID {
			if byteCount := len(body) + reply.Msgsize(); byteCount >= minPacedReplyBytes {
				err = registry.store.GetBackgroundBudget().WaitAfterTransfer(ctx, byteCount)
			}
		}
		if fenced.replyBuffer != nil {
			return wire.Reply{Message: reply, Body: body, Buffer: *fenced.replyBuffer}, err
		}
		return wire.Reply{Message: reply, Body: body}, err
	})
}

// passFence returns the replica and the config that fence names, if that config is the installed one.
func (r *Registry) passFence(fence wire.Fence) (*Replica, *routing.Config, error) {
	replica := r.getFencedReplica(fence)
	if replica == nil {
		return nil, nil, wire.NewError(wire.CodeUnknownBucket, "node %s has no config of bucket %s", r.nodeID, fence.PartitionID)
	}
	config, err := replica.resolveFence(fence)
	return replica, config, err
}

// ChunkFetcher runs store, and again after it has fetched from peers the chunks that store reports as missing. They may
// use the space of class.
type ChunkFetcher func(ctx context.Context, replica *Replica, config *routing.Config, class storage.WriteClass, store func() error) error

// Register adds the handlers that need only this node's own state, and fetchChunks.
func (r *Registry) Register(mux *wire.Mux, fetchChunks ChunkFetcher) {
	wire.Register(mux, wire.MethodVersions, r.serveVersions)
	mux.RegisterNonBlocking(wire.MethodVersions, r.tryServeVersions)
	mux.RegisterNonBlocking(wire.MethodReplicate, r.tryServeReplicate)
	RegisterFenced(r, mux, wire.MethodProbe, func(context.Context, FencedCall, *wire.Fence) (FencedReply, []byte, error) {
		return new(wire.Vote), nil, nil
	})
	RegisterFenced(r, mux, wire.MethodReplicate, func(ctx context.Context, call FencedCall, request *wire.ReplicateRequest) (FencedReply, []byte, error) {
		// The store verifies the checksum of every body that it writes.
		if err := request.Entry.ValidateSizes(call.Body); err != nil {
			return nil, nil, wire.WrapInvalid(err)
		}
		return new(wire.Vote), nil, fetchChunks(ctx, call.Replica, call.Config, getPushClass(request), func() error {
			return call.Replica.applyItems(request.ConfigVersion, wire.Cursor{}, []Item{{Entry: &request.Entry, Body: call.Body}},
				func(*routing.Config, string) storage.WriteClass { return getPushClass(request) })
		})
	})
	RegisterFenced(r, mux, wire.MethodReplicateChunk, func(_ context.Context, call FencedCall, request *wire.ReplicateChunkRequest) (FencedReply, []byte, error) {
		if err := r.CheckFreeSpace(); err != nil {
			return nil, nil, err
		}
		return new(wire.Vote), nil, call.Replica.applyPushedChunk(request, call.Body, call.BodyChecksums)
	})
	RegisterFenced(r, mux, wire.MethodReplicateRenewal, serveRenewal)
	RegisterFenced(r, mux, wire.MethodInstancePaxos, r.createInstanceHandler(fetchChunks))
	mux.RegisterNonBlocking(wire.MethodInstancePaxos, r.tryServeAccept)
	wire.Register(mux, wire.MethodCommit, r.serveCommit)
	mux.RegisterNonBlocking(wire.MethodCommit, r.tryServeCommit)
	RegisterFenced(r, mux, wire.MethodConfigPaxos, func(_ context.Context, call FencedCall, request *wire.ConfigPaxosRequest) (FencedReply, []byte, error) {
		reply, err := call.Replica.VoteOnConfig(request)
		return reply, nil, err
	})
	RegisterFenced(r, mux, wire.MethodFeed, func(_ context.Context, call FencedCall, request *wire.FeedRequest) (FencedReply, []byte, error) {
		reply, err := call.Replica.ReadFeed(request, call.IsBulk)
		return reply, nil, err
	})
	// Each read has a second method, which admission control treats as background work.
	RegisterFenced(r, mux, wire.MethodScan, serveScan)
	RegisterFenced(r, mux, wire.MethodVerify, serveScan)
	RegisterFenced(r, mux, wire.MethodFetch, serveFetch)
	RegisterFenced(r, mux, wire.MethodBackfill, serveFetch)
	RegisterFenced(r, mux, wire.MethodFetchChunk, serveFetchChunk)
	RegisterFenced(r, mux, wire.MethodBackfillChunk, serveFetchChunk)
	RegisterFenced(r, mux, wire.MethodLostBody, serveLostBody)
}

// tryServeReplicate is the common case of wire.MethodReplicate, as a wire.NonBlockingHandler. The group commit responds.
func (r *Registry) tryServeReplicate(call *rpc.Call, _ func(*rpc.Call)) (isTaken bool) {
	var request wire.ReplicateRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil {
		return false
	}
	replica, config, err := r.passFence(request.Fence)
	if err != nil || request.Entry.ValidateSizes(call.Body) != nil || getPushClass(&request) != storage.ClassBody && r.store.IsNearlyFull() {
		return false
	}
	return replica.TryApplyAsync(request.ConfigVersion, Item{Entry: &request.Entry, Body: call.Body}, func(err error) {
		call.ReleasePayload()
		call.Respond(wire.EncodeResponse(&wire.Reply{Message: new(replica.GetVote(config))}, err))
	})
}

func serveScan(_ context.Context, call FencedCall, request *wire.ScanRequest) (FencedReply, []byte, error) {
	reply, err := call.Replica.Scan(request)
	return reply, nil, err
}

func serveFetch(_ context.Context, call FencedCall, request *wire.FetchRequest) (FencedReply, []byte, error) {
	reply, bodies, err := call.Replica.Fetch(request)
	return reply, bytes.Join(bodies, nil), err
}

func serveFetchChunk(_ context.Context, call FencedCall, request *wire.FetchChunkRequest) (reply FencedReply, body []byte, err error) {
	var lifetime time.Duration
	err = call.Replica.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) (err error) {
		store := call.Replica.registry.store
		if call.replyBuffer != nil {
			body, err = store.ReadChunkUncached(call.replyBuffer.Allocate, sourceID, request.Chunk)
			err = call.Replica.describeChunkError(request.Chunk, err)
		} else {
			body, err = call.Replica.ReadChunk(request.Chunk, object.Range{})
		}
		if err == nil {
			lifetime, err = store.GetBlobLifetime(sourceID, request.Chunk.Blob)
		}
		return err
	})
	return &wire.FetchChunkReply{Checksum: object.ComputeChecksum(body), Lifetime: lifetime}, body, err
}

// Inspect describes this node's copy of a bucket, whatever its state.
func (r *Replica) Inspect(request *wire.InspectRequest) (*wire.InspectReply, error) {
	installed := r.durable.Load()
	summary := r.registry.store.GetSummary(installed.SourceID)
	reply := &wire.InspectReply{NodeID: r.registry.nodeID, Config: *installed.Config, Standing: r.GetVote(installed.Config).Standing,
		HasData: installed.SourceID != 0, ObjectCount: summary.ObjectCount, ByteCount: summary.ByteCount, Progress: r.GetProgress()}
	var err error
	if reply.HasData && request.Limit > 0 {
		reply.Rows, reply.IsTruncated, err = r.registry.store.Scan(installed.SourceID, storage.ScanOptions{Prefix: request.Prefix,
			StartAfter: request.StartAfter, Limit: min(request.Limit, wire.MaxListLimit), IncludeTombstones: request.IncludeTombstones,
			Interval: installed.Config.Interval})
		reply.Rows, reply.IsTruncated = limitRows(reply.Rows, reply.IsTruncated)
	}
	return reply, err
}

// maxPageBytes keeps a page of rows within one frame.
const maxPageBytes = rpc.MaxFrameSize / 2

func limitRows(rows []wire.Row, isTruncated bool) ([]wire.Row, bool) {
	byteCount := 0
	for index := range rows {
		if byteCount += rows[index].Msgsize(); byteCount > maxPageBytes {
			return rows[:index], true
		}
	}
	return rows, isTruncated
}
