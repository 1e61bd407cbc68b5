package frontend

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// validateCopiedKey admits the key of an object, of an archive row, or of the record or a part of an upload.
func validateCopiedKey(key string) error {
	if objectKey, _ := object.GetObjectKey(key); object.IsArchiveKey(key) && len(key) == len(object.FormatArchiveKey(objectKey, object.Version{})) {
		key = objectKey
	} else if object.IsUploadKey(key) && len(key) <= object.MaxHiddenKeyLength {
		key = objectKey
	}
	return validateKey(rpc.Principal{}, key)
}

// admitStandbyRequest is admitRequest for a request that only a source of the bucket with bucketID serves (R22).
func (f *Frontend) admitStandbyRequest(ctx context.Context, call *rpc.Call, request wire.RoutedRequest, bucketID routing.PartitionID, key string) (admittedRequest, error) {
	if err := validateCopiedKey(key); err != nil {
		return admittedRequest{}, err
	}
	request.GetTarget().MayForward = false
	admitted, err := f.admitRequest(ctx, call.Principal, request)
	if err == nil && admitted.config.GetBucketID() != bucketID {
		err = wire.NewError(wire.CodeInvalid, "bucket %s has ID %s, expected %s", admitted.config.Name, admitted.config.GetBucketID(), bucketID)
	}
	return admitted, err
}

func (f *Frontend) serveExport(ctx context.Context, call *rpc.Call, request *wire.ExportRequest) (wire.Reply, error) {
	admitted, err := f.admitStandbyRequest(ctx, call, request, request.BucketID, request.Key)
	if err != nil {
		return wire.Reply{}, err
	}
	entry, body, err := f.options.Coordinator.Export(ctx, admitted.config, &wire.GetRequest{Key: request.Key, IsHeadOnly: request.IsHeadOnly})
	f.options.Meter.RecordRead(admitted.config, request.Key, len(body))
	reply := &wire.GetReply{Entry: *cmp.Or(entry, new(object.Entry)), BodyChecksum: object.ComputeChecksum(body)}
	return f.completeReply(admitted, wire.Reply{Message: reply, Body: body}, err)
}

func (f *Frontend) serveListRows(ctx context.Context, call *rpc.Call, request *wire.ListRowsRequest) (wire.Reply, error) {
	if request.Limit < 1 || request.Limit > wire.MaxListLimit {
		return wire.Reply{}, wire.NewError(wire.CodeInvalid, "limit %d is not between 1 and %d", request.Limit, wire.MaxListLimit)
	}
	admitted, err := f.admitStandbyRequest(ctx, call, request, request.BucketID, request.Key)
	if err != nil {
		return wire.Reply{}, err
	}
	f.options.Meter.RecordRead(admitted.config, request.Key, 0)
	page, err := f.options.Coordinator.ListRows(ctx, admitted.config, request)
	return f.completeReply(admitted, wire.Reply{Message: page}, err)
}

func (f *Frontend) serveImport(ctx context.Context, call *rpc.Call, request *wire.ImportRequest) (wire.Reply, error) {
	if !call.Principal.IsPeer {
		return wire.Reply{}, wire.NewError(wire.CodeDenied, "method %d requires the cluster secret", call.Method)
	}
	if err := request.Entry.ValidateContent(call.Body); err != nil {
		return wire.Reply{}, wire.WrapInvalid(err)
	}
	admitted, err := f.admitStandbyRequest(ctx, call, request, request.BucketID, request.Entry.Key)
	if err != nil {
		return wire.Reply{}, err
	}
	f.options.Meter.RecordWrite(admitted.config, request.Entry.Key, len(call.Body))
	return f.completeReply(admitted, wire.Reply{}, f.options.Coordinator.Import(ctx, admitted.config, &request.Entry, call.Body))
}
