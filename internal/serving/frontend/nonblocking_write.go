package frontend

import (
	"cmp"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (f *Frontend) tryServeToken(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool) {
	var request wire.TokenRequest
	if _, err := request.UnmarshalMsg(call.Header); cmp.Or(err, validateTokenRequest(call.Principal, &request)) != nil {
		return false
	}
	local, admitted := f.tryAdmitRequest(call.Principal, request.Target, describeAccess(&request))
	return local != nil && f.options.Coordinator.StartToken(local, admitted.config, &request, func(token *wire.Token) {
		if token == nil {
			requeue(call)
			return
		}
		reply, err := f.completeReply(admitted, wire.Reply{Message: token}, nil)
		sendReply(call, local, admitted, &reply, err)
	})
}

func (f *Frontend) tryServePut(call *rpc.Call, _ func(*rpc.Call)) (isTaken bool) {
	var request wire.PutRequest
	if _, err := request.UnmarshalMsg(call.Header); cmp.Or(err, validateKey(call.Principal, request.Entry.Key)) != nil || f.isPutAudited(call) {
		return false
	}
	local, admitted := f.tryAdmitRequest(call.Principal, request.Target, describeAccess(&request))
	byteCount := len(call.Body)
	return local != nil && f.options.Coordinator.StartWrite(admitted.config, &request, call.Body, wire.ComputeDeadline(call), call.ReleasePayload, func(err error) {
		f.options.Meter.RecordWrite(admitted.config, request.Entry.Key, byteCount)
		reply, err := f.completeReply(admitted, wire.Reply{}, err)
		sendReply(call, local, admitted, &reply, err)
	})
}
