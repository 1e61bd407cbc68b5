package frontend

import (
	"cmp"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// tryServeGet is the common case of serveGet, as a wire.NonBlockingHandler. It leaves every refusal to serveGet.
func (f *Frontend) tryServeGet(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool) {
	var request wire.GetRequest
	if _, err := request.UnmarshalMsg(call.Header); cmp.Or(err, validateKey(call.Principal, request.Key), validateRange(request.Range)) != nil {
		return false
	}
	local := f.options.Replicas.GetReplica(request.BucketID)
	if local == nil || request.IsHeadOnly {
		return false
	}
	admitted := admittedRequest{config: local.GetConfig(), namedVersion: request.ConfigVersion}
	if admitted.config.Version < admitted.namedVersion || !f.isKnownReader(call.Principal, admitted.config) {
		return false
	}
	return f.options.Coordinator.StartRead(local, admitted.config, &request, func(entry *object.Entry, body []byte) {
		if entry == nil {
			requeue(call)
			return
		}
		local.CountRequest(admitted.namedVersion < admitted.config.Version)
		reply, err := f.createGetReply(admitted, entry, body, checkLiveness(admitted.config, entry))
		call.Respond(wire.EncodeResponse(&reply, err))
	})
}

// isKnownReader reports whether this node's copy of the directory lets principal read the bucket of config.
func (f *Frontend) isKnownReader(principal rpc.Principal, config *routing.Config) bool {
	if principal.IsPeer {
		return true
	}
	key, isFound := f.options.Directory.AccessKeys.Get(principal.AccessKey)
	return isFound && config.Name != routing.SystemBucketName && key.HasRight(config.Name, directory.RightRead)
}
