package frontend

import (
	"context"

	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// serveAuditedPut records a client's attempt to write or delete an object. A peer's call has been recorded where it entered the cluster.
func (f *Frontend) serveAuditedPut(ctx context.Context, call *rpc.Call, request *wire.PutRequest) (wire.Reply, error) {
	if call.Principal.IsPeer || !f.options.AuditLog.IsDataEnabled() {
		return f.servePut(ctx, call, request)
	}
	partitionID := request.PartitionID
	record := audit.Record{Protocol: "native", Operation: "Put", AccessKey: call.Principal.AccessKey, Key: request.Entry.Key, Outcome: audit.OutcomeOK}
	if request.Entry.IsTombstone {
		record.Operation = "Delete"
	}
	reply, err := f.servePut(ctx, call, request)
	if err != nil {
		record.Outcome = wire.GetCode(err).String()
	}
	if config := f.options.Directory.GetConfig(partitionID); config != nil {
		record.Bucket = config.Name
	}
	f.options.AuditLog.WriteRecord(record)
	return reply, err
}
