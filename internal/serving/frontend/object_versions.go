package frontend

import (
	"context"

	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// versionActionNames are the operations of audit records.
var versionActionNames = map[wire.VersionAction]string{wire.RemoveVersion: "DeleteVersion", wire.TagVersion: "PutTags", wire.RestoreVersion: "Restore",
	wire.SetVersionACL: "PutACL"}

func (f *Frontend) serveGetVersion(ctx context.Context, call *rpc.Call, request *wire.GetVersionRequest) (wire.Reply, error) {
	if err := object.ValidateKey(request.Key); err != nil {
		return wire.Reply{}, wire.WrapInvalid(err)
	}
	return f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		reply, err := f.options.Coordinator.ReadVersion(ctx, config, request)
		if err == nil {
			f.options.Meter.RecordRead(config, request.Key, len(reply.Body))
		}
		return reply, err
	})
}

func (f *Frontend) serveChangeVersion(ctx context.Context, call *rpc.Call, request *wire.ChangeVersionRequest) (wire.Reply, error) {
	operation, isKnown := versionActionNames[request.Action]
	if !isKnown {
		return wire.Reply{}, wire.NewError(wire.CodeInvalid, "unknown version action %d", request.Action)
	} else if err := object.ValidateKey(request.Key); err != nil {
		return wire.Reply{}, wire.WrapInvalid(err)
	}
	partitionID := request.PartitionID // Forwarding overwrites it.
	reply, err := f.serveOrForward(ctx, call, request, func(config *routing.Config) (wire.Message, error) {
		f.options.Meter.RecordWrite(config, request.Key, 0)
		return f.options.Coordinator.ChangeVersion(ctx, config, request)
	})
	if f.isPutAudited(call) {
		f.auditWrite(partitionID, audit.Record{Operation: operation, AccessKey: call.Principal.AccessKey, ParentKey: call.Principal.Grant.GetParentKey(), Key: request.Key}, err)
	}
	return reply, err
}
