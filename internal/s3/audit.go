package s3

import (
	"cmp"
	"net/http"

	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// auditRequest records an authenticated request that may change something. err is its result.
func (r *request) auditRequest(err error) {
	if !r.isAudited && r.caller.Key != nil && r.Method != http.MethodGet && r.Method != http.MethodHead {
		r.auditKey(r.key, r.Query.Get("versionId"), err)
	}
}

// auditKey records the request's result for key, which is "" for the bucket itself.
func (r *request) auditKey(key, versionID string, err error) {
	r.writeAuditRecord(key, map[string]string{"acl": cmp.Or(r.Headers.Get(aclHeader), r.objectACL), "copy_source": r.Headers.Get(copySourceHeader),
		"object_ownership": r.Headers.Get(ownershipHeader), "version_id": versionID}, err)
}

// auditAccessSettings records a change that has resulted in settings, if it decides who may access the bucket.
func (r *request) auditAccessSettings(settings *routing.Settings) {
	var arguments map[string]string
	switch {
	case r.Query.Has("policy"):
		arguments = map[string]string{"policy": settings.Policy}
	case r.Query.Has("ownershipControls"):
		arguments = map[string]string{"object_ownership": settings.GetOwnership().String()}
	case r.Query.Has("acl") && settings.IsPublicRead:
		arguments = map[string]string{"acl": "public-read"}
	default:
		return
	}
	r.isAudited = true
	r.writeAuditRecord("", arguments, nil)
}

// writeAuditRecord omits the arguments that are "".
func (r *request) writeAuditRecord(key string, arguments map[string]string, err error) {
	log := r.server.options.AuditLog
	if isData := key != "" || r.Method == http.MethodPost; isData && !log.IsDataEnabled() || r.caller.Key == nil {
		return
	}
	record := audit.Record{Protocol: "s3", Operation: r.operation.name, AccessKey: r.claim.AccessKey, ParentKey: r.caller.Grant.GetParentKey(),
		RemoteAddress: r.connection.RemoteAddr().String(),
		RequestID:     string(r.id[:]), Bucket: r.bucket, Key: key, Outcome: audit.OutcomeOK}
	for name, value := range arguments {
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
