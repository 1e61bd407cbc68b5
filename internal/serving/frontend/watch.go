package frontend

import (
	"context"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/changes"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxChangeWaitCount bounds the waits that a node holds, of about 1 KiB each. Further watchers poll.
const maxChangeWaitCount = 32 << 10

// watchHandlers serve the rounds and the waits of watchers (R20).
type watchHandlers struct {
	*Frontend
	waitCount atomic.Int32
}

func (f *Frontend) registerWatch(mux *wire.Mux) {
	handlers := &watchHandlers{Frontend: f}
	changes.Register(f.options.Replicas, mux)
	wire.Register(mux, wire.MethodWatch, handlers.serveWatch)
	wire.Register(mux, wire.MethodChangeWait, handlers.refuseChangeWait)
	mux.RegisterNonBlocking(wire.MethodChangeWait, handlers.tryServeChangeWait)
}

func validateWatchRequest(request *wire.WatchRequest) error {
	switch longest := max(len(request.Prefix), len(request.From), len(request.End)); {
	case longest > object.MaxKeyLength:
		return wire.NewError(wire.CodeInvalid, "prefix or routing key has %d bytes; the limit is %d", longest, object.MaxKeyLength)
	case len(request.Positions) > wire.MaxWatchPositions:
		return wire.NewError(wire.CodeInvalid, "the watch has %d positions; the limit is %d", len(request.Positions), wire.MaxWatchPositions)
	case object.IsHiddenKey(request.Prefix) || request.IncludesArchive && request.Prefix != "":
		return errHiddenKey
	}
	return nil
}

func (h *watchHandlers) serveWatch(ctx context.Context, call *rpc.Call, request *wire.WatchRequest) (reply wire.Reply, err error) {
	if err := validateWatchRequest(request); err != nil {
		return reply, err
	}
	admitted, err := h.admitRequest(ctx, call.Principal, request)
	switch {
	case err != nil:
		return reply, err
	case admitted.isForwarded:
		reply.Message, err = h.options.Dispatcher.Forward(ctx, admitted.config, request, nil)
	default:
		reply.Message, err = changes.RunRound(ctx, h.options.Coordinator, admitted.config, request)
	}
	if err == nil { // The round may have read a write that followed a revocation.
		err = h.authorizeBucket(ctx, call.Principal, admitted.config, describeAccess(request))
	}
	return h.completeReply(admitted, reply, err)
}

// tryServeChangeWait is a wire.NonBlockingHandler, so that a wait holds neither a goroutine nor a slot of admission control.
func (h *watchHandlers) tryServeChangeWait(call *rpc.Call, _ func(*rpc.Call)) (isTaken bool) {
	var request wire.ChangeWaitRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil {
		return false
	}
	local, access := h.options.Replicas.GetReplica(request.PartitionID), directory.Access{Action: directory.ActionReadHistory}
	if grant := call.Principal.Grant; grant != nil { // A wait names no key, and reveals none.
		access.Key = grant.Prefix
	}
	if local == nil || !h.hasKnownRight(call.Principal, local.GetConfig(), access) || h.waitCount.Load() >= maxChangeWaitCount {
		return false
	}
	h.waitCount.Add(1)
	changed, changeCount := local.SubscribeToChange()
	ctx, cancel := context.WithTimeout(changed, wire.MaxChangeWait)
	context.AfterFunc(ctx, func() {
		cancel()
		h.waitCount.Add(-1)
		call.Respond(wire.EncodeResponse(new(wire.Reply), nil))
	})
	if changeCount != request.ChangeCount {
		cancel()
	}
	return true
}

// refuseChangeWait answers the waits that tryServeChangeWait leaves. The watcher then runs a round, which finds the cause.
func (h *watchHandlers) refuseChangeWait(_ context.Context, _ *rpc.Call, request *wire.ChangeWaitRequest) (wire.Reply, error) {
	return wire.Reply{}, wire.NewError(wire.CodeUnknownBucket, "node %s does not hold a wait for bucket %s", h.options.NodeID, request.PartitionID)
}
