package s3

import (
	"net/http"

	"github.com/reelhouse/reelstore/internal/base/audit"
)

// auditRequest records an authenticated request that may change something. err is its result.
func (r *request) auditRequest(err error) {
	if !r.isAudited && r.caller.Key != nil && r.Method != http.MethodGet && r.Method != http.MethodHead {
		r.auditKey(r.key, r.Query.Get("versionId"), err)
	}
}

// auditKey records the request's result for key, which is "" for the bucket itself.
func (r *request) auditKey(key, versionID string, err error) {
	log := r.server.options.AuditLog
	if isData := key != "" || r.Method == http.MethodPost; isData && !log.IsDataEnabled() || r.caller.Key == nil {
		return
	}
	record := audit.Record{Protocol: "s3", Operation: r.operation.name, AccessKey: r.claim.AccessKey, ParentKey: r.caller.Grant.GetParentKey(),
		RemoteAddress: r.connection.RemoteAddr().String(),
		RequestID:     string(r.id[:]), Bucket: r.bucket, Key: key, Outcome: audit.OutcomeOK}
	for name, value := range map[string]string{"acl": r.Headers.Get(aclHeader), "copy_source": r.Headers.Get(copySourceHeader), "version_id": versionID} {
		if value != "" {
			if record.Arguments == nil {
				record.Arguments = map[string]any{}
			}
			record.Arguments[name] = value
		}
	}
	if err != nil {
		record.Outcome = convertError(err).Code.Name
	}
	log.WriteRecord(record)
}
