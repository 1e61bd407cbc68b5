package admin

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// unauditedOperations change nothing, or are a step of one that is recorded. So a new operation is recorded by default.
var unauditedOperations = []string{
	adminapi.OperationPing, adminapi.OperationGetStatus, adminapi.OperationListNodes, adminapi.OperationListAddresses, adminapi.OperationGetDrain,
	adminapi.OperationListBuckets, adminapi.OperationListNames, adminapi.OperationListConfigs, adminapi.OperationShowBucket,
	adminapi.OperationListWebhooks, adminapi.OperationGetStandby, adminapi.OperationGetImport,
	adminapi.OperationGetSplit, adminapi.OperationCheckQuorum, adminapi.OperationListKeys, adminapi.OperationDeliverRevocation, adminapi.OperationCheckStop,
}

// maxRefusedArgumentBytes keeps requests that fail from filling the audit log.
const maxRefusedArgumentBytes = 4 << 10

// auditOperation records a command on the node that its client has called.
func (s *Service) auditOperation(call *rpc.Call, envelope *adminapi.Envelope, reply []byte, err error) {
	current, isKnown := s.operations[envelope.Operation]
	isInternal := current.accessLevel == forPeers && call.Principal.IsPeer && envelope.Operation != adminapi.OperationInitialize
	if !isKnown || isInternal || envelope.IsForwarded || slices.Contains(unauditedOperations, envelope.Operation) {
		return
	}
	record := audit.Record{Protocol: "admin", Operation: envelope.Operation, AccessKey: envelope.AccessKey,
		ParentKey: call.Principal.Grant.GetParentKey(), Outcome: audit.OutcomeOK}
	if err == nil || len(call.Body) <= maxRefusedArgumentBytes {
		decoder := json.NewDecoder(bytes.NewReader(call.Body))
		decoder.UseNumber()
		_ = decoder.Decode(&record.Arguments)                                                                               // A malformed request has none.
		delete(record.Arguments, "request_id")                                                                              // Its repetition returns the secret of a new key.
		if envelope.Operation == adminapi.OperationReplicateBucket || envelope.Operation == adminapi.OperationStartImport { // The other arguments hold a secret key.
			maps.DeleteFunc(record.Arguments, func(name string, _ any) bool { return name != "name" && name != "origin_name" })
		}
		if address, isString := record.Arguments["url"].(string); isString {
			record.Arguments["url"] = webhook.RedactURL(address)
		}
		if id, isString := record.Arguments["access_key"].(string); isString {
			record.Arguments["access_key"] = auth.RedactUnlessAccessKey(id)
		}
	}
	var created adminapi.Key
	if err != nil {
		record.Outcome = wire.GetCode(err).String()
	} else if envelope.Operation == adminapi.OperationCreateKey && record.Arguments != nil && json.Unmarshal(reply, &created) == nil {
		record.Arguments["access_key"] = created.AccessKey
	}
	s.options.AuditLog.WriteRecord(record)
}
