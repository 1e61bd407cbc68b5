package frontend

import (
	"context"

	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// isPutAudited is false for a peer's call, which has been recorded where it entered the cluster.
func (f *Frontend) isPutAudited(call *rpc.Call) bool {
	return !call.Principal.IsPeer && f.options.AuditLog.IsDataEnabled()
}

// serveAuditedPut records a client's attempt to write or delete an object.
func (f *Frontend) serveAuditedPut(ctx context.Context, call *rpc.Call, request *wire.PutRequest) (wire.Reply, error) {
	if !f.isPutAudited(call) {
		return f.servePut(ctx, call, request)
	}
	partitionID := request.PartitionID
	record := audit.Record{Operation: "Put", AccessKey: call.Principal.AccessKey, ParentKey: call.Principal.Grant.GetParentKey(), Key: request.Entry.Key}
	if request.Entry.IsTombstone {
		record.Operation = "Delete"
	}
	reply, err := f.servePut(ctx, call, request)
	f.auditWrite(partitionID, record, err)
	return reply, err
}

// auditWrite completes and writes the record of a client's write that has ended with err.
func (f *Frontend) auditWrite(partitionID routing.PartitionID, record audit.Record, err error) {
	if record.Protocol, record.Outcome = "native", audit.OutcomeOK; err != nil {
		record.Outcome = wire.GetCode(err).String()
	}
	if config := f.options.Directory.GetConfig(partitionID); config != nil {
		record.Bucket = config.Name
	}
	f.options.AuditLog.WriteRecord(record)
}

// auditDeniedToken records a write that lacks its right. Such a write ends at its request for a token, and never reaches serveAuditedPut.
func (f *Frontend) auditDeniedToken(principal rpc.Principal, request wire.RoutedRequest, bucketName string, denial error) {
	if !f.options.AuditLog.IsDataEnabled() || wire.GetCode(denial) != wire.CodeDenied {
		return
	}
	record := audit.Record{Protocol: "native", Operation: "Put", AccessKey: principal.AccessKey, ParentKey: principal.Grant.GetParentKey(),
		Bucket: bucketName, Outcome: wire.CodeDenied.String()}
	switch request := request.(type) {
	case *wire.TokenRequest:
		if record.Key = request.Key; request.Write == wire.WriteTombstone {
			record.Operation = "Delete"
		}
	case *wire.ChunkTokenRequest:
		record.Key = request.Key
	default:
		return
	}
	f.options.AuditLog.WriteRecord(record)
}
