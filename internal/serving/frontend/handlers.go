package frontend

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func validateGet(principal rpc.Principal, request *wire.GetRequest) error {
	return cmp.Or(validateKey(principal, request.Key), validateRange(request.Range))
}

func (f *Frontend) serveGet(ctx context.Context, call *rpc.Call, request *wire.GetRequest) (wire.Reply, error) {
	if err := validateGet(call.Principal, request); err != nil {
		return wire.Reply{}, err
	}
	if read := f.readWithVote(call, request, true); read != nil {
		return f.completeVotedGet(read)
	}
	admitted, err := f.admitRequest(ctx, call.Principal, request)
	if err != nil {
		return wire.Reply{}, err
	}
	var entry *object.Entry
	var body []byte
	err = f.runRead(ctx, call.Principal, describeAccess(request), &admitted, func() (err error) {
		entry, body, err = f.readEntry(ctx, admitted, request)
		return err
	})
	var reply *wire.GetReply
	if err == nil {
		reply = &wire.GetReply{Entry: *entry}
		describe := directory.Access{Action: directory.ActionDescribe, Key: request.Key}
		if entry.GetAttribute(object.TagsAttribute) != "" && !f.hasKnownRight(call.Principal, admitted.config, describe) {
			if denial := f.authorizeBucket(ctx, call.Principal, admitted.config, describe); wire.GetCode(denial) == wire.CodeDenied {
				reply.Entry.RemoveTags()
			} else {
				err = denial
			}
		}
	}
	return f.completeGetReply(admitted, reply, body, err)
}

// completeGetReply counts a read and adds the checksum of body to reply, which it ignores after an error.
func (f *Frontend) completeGetReply(admitted admittedRequest, reply *wire.GetReply, body []byte, err error) (wire.Reply, error) {
	f.balancer.RecordRead(admitted.config.PartitionID, len(body))
	if err != nil {
		return f.completeReply(admitted, wire.Reply{}, err)
	}
	if reply.BodyChecksum = reply.Entry.Checksum; int64(len(body)) != reply.Entry.Size {
		reply.BodyChecksum = object.ComputeChecksum(body)
	}
	return f.completeReply(admitted, wire.Reply{Message: reply, Body: body}, nil)
}

// readEntry returns a live entry or an error.
func (f *Frontend) readEntry(ctx context.Context, admitted admittedRequest, request *wire.GetRequest) (*object.Entry, []byte, error) {
	if admitted.isForwarded {
		found, err := f.cache.Get(ctx, admitted.config, request.Key, dispatch.GetOptions{Range: request.Range, IsHeadOnly: request.IsHeadOnly})
		if err != nil {
			return nil, nil, err
		}
		return &found.Entry, found.Body, nil
	}
	entry, body, err := f.options.Coordinator.Read(ctx, admitted.config, request)
	f.options.Meter.RecordRead(admitted.config, request.Key, len(body))
	if err == nil {
		err = checkLiveness(admitted.config, entry)
	}
	return entry, body, err
}

func checkLiveness(config *routing.Config, entry *object.Entry) error {
	if !entry.IsLive() {
		return wire.NewError(wire.CodeNotFound, "bucket %s has no key %q", config.Name, entry.Key)
	}
	return nil
}

func (f *Frontend) serveGetChunk(ctx context.Context, call *rpc.Call, request *wire.GetChunkRequest) (wire.Reply, error) {
	if err := cmp.Or(validateKey(call.Principal, request.Key), validateRange(request.Range)); err != nil {
		return wire.Reply{}, err
	}
	admitted, err := f.admitRequest(ctx, call.Principal, request)
	if err != nil {
		return wire.Reply{}, err
	}
	var body []byte
	var buffer rpc.BodyBuffer
	if admitted.isForwarded {
		data, fetchErr := f.cache.GetChunk(ctx, admitted.config, request.Key, request.Chunk, request.Range)
		body, buffer, err = data.Bytes, data.Buffer, fetchErr
	} else {
		var reused []byte // A small range must not hold a large buffer while its reply waits.
		if request.Range.Length > object.ChunkSize/2 {
			reused = buffer.Allocate(object.ChunkSize)
		}
		body, err = f.options.Coordinator.ReadChunk(ctx, admitted.config, request, reused)
		f.options.Meter.RecordRead(admitted.config, request.Key, len(body))
	}
	f.balancer.RecordRead(admitted.config.PartitionID, len(body))
	return f.completeReply(admitted, wire.Reply{Message: &wire.ChunkReply{BodyChecksum: object.ComputeChecksum(body)}, Body: body, Buffer: buffer}, err)
}

func (f *Frontend) servePutChunk(ctx context.Context, call *rpc.Call, request *wire.PutChunkRequest) (wire.Reply, error) {
	if err := cmp.Or(validateKey(call.Principal, request.Key), validateChunk(call, request)); err != nil {
		return wire.Reply{}, err
	}
	return f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		f.options.Meter.RecordWrite(config, request.Key, len(call.Body))
		return nil, f.options.Coordinator.WriteChunk(ctx, config, request, call.Body, call.BodyChecksums, call.ReleasePayload)
	})
}

func (f *Frontend) serveRenewBlob(ctx context.Context, call *rpc.Call, request *wire.RenewBlobRequest) (wire.Reply, error) {
	if err := validateKey(call.Principal, request.Renewal.Key); err != nil {
		return wire.Reply{}, err
	}
	return f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		return nil, f.options.Coordinator.RenewBlob(ctx, config, request.Renewal)
	})
}

func (f *Frontend) serveToken(ctx context.Context, call *rpc.Call, request *wire.TokenRequest) (wire.Reply, error) {
	if err := validateTokenRequest(call.Principal, request); err != nil {
		return wire.Reply{}, err
	}
	return f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		token, err := f.options.Coordinator.CreateToken(ctx, config, request)
		return &token, err
	})
}

// servePut leaves the validation of the token and the content to the coordinator. Forwarding derives delays from the
// entry's size, so the content of a request that may be forwarded is validated first.
func (f *Frontend) servePut(ctx context.Context, call *rpc.Call, request *wire.PutRequest) (wire.Reply, error) {
	if err := validateKey(call.Principal, request.Entry.Key); err != nil {
		return wire.Reply{}, err
	}
	if request.MayForward {
		if err := request.Entry.ValidateContent(call.Body); err != nil {
			return wire.Reply{}, wire.WrapInvalid(err)
		}
	}
	return f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		f.options.Meter.RecordWrite(config, request.Entry.Key, len(call.Body))
		return nil, f.options.Coordinator.Write(ctx, config, request, call.Body)
	})
}

func (f *Frontend) serveList(ctx context.Context, call *rpc.Call, request *wire.ListRequest) (wire.Reply, error) {
	if err := validateListRequest(call.Principal, request); err != nil {
		return wire.Reply{}, err
	}
	return f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		f.options.Meter.RecordRead(config, max(request.Prefix, request.StartAfter), 0)
		return f.options.Coordinator.ListForClient(ctx, config, request)
	})
}

// serveOrForward admits a request that is never cached, and runs serve unless a source must do so.
func (f *Frontend) serveOrForward(ctx context.Context, call *rpc.Call, request wire.RoutedRequest,
	serve func(*routing.Config) (wire.Message, error),
) (reply wire.Reply, err error) {
	admitted, err := f.admitRequest(ctx, call.Principal, request)
	if err != nil {
		return reply, err
	}
	if chunk, isChunk := request.(*wire.PutChunkRequest); isChunk {
		if err := f.checkChunkToken(call.Principal, chunk, call.Body); err != nil {
			return reply, err
		}
	}
	execute := func() (err error) {
		if admitted.isForwarded {
			reply.Message, err = f.options.Dispatcher.Forward(ctx, admitted.config, request, call.Body)
		} else {
			reply.Message, err = serve(admitted.config)
		}
		return err
	}
	if access := describeAccess(request); access.Action.GetRight() == directory.RightRead {
		err = f.runRead(ctx, call.Principal, access, &admitted, execute)
	} else {
		err = execute()
	}
	return f.completeReply(admitted, reply, err)
}
