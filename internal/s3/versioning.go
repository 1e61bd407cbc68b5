package s3

import (
	"encoding/xml"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
)

var versioningStatuses = map[routing.Versioning]string{routing.VersioningEnabled: "Enabled", routing.VersioningSuspended: "Suspended"}

func (r *request) getBucketVersioning() error {
	if err := r.confirmReadRight(); err != nil {
		return err
	}
	document := startDocument("VersioningConfiguration")
	document.addOptionalText("Status", versioningStatuses[r.server.options.Dispatcher.GetNewestState(r.config).Settings.Versioning])
	return r.writeDocument(document)
}

func (r *request) putBucketVersioning() error {
	var input struct {
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    string
		MFADelete string `xml:"MfaDelete"`
	}
	if err := r.readXML(maxSettingsXMLSize, &input); err != nil {
		return err
	}
	if input.MFADelete != "" && input.MFADelete != "Disabled" {
		return s3error.New(s3error.NotImplemented, "MfaDelete %q is not supported", input.MFADelete)
	}
	for versioning, status := range versioningStatuses {
		if status == input.Status {
			return r.updateSettings(func(settings *routing.Settings) { settings.Versioning = versioning })
		}
	}
	return s3error.New(s3error.MalformedXML, "Status is %q, expected Enabled or Suspended", input.Status)
}

// isVersioned reports whether bucket had versioning at this node's last contact with it. It is safe for concurrent use.
func (r *request) isVersioned(bucket string) bool {
	return r.server.options.Dispatcher.IsVersioned(bucket)
}

func parseVersionID(key, text string) (wire.VersionSelector, error) {
	selector, err := wire.ParseVersionSelector(key, text)
	if err != nil {
		return selector, s3error.New(s3error.InvalidArgument, "%s", wire.GetStatus(err).Message)
	}
	return selector, nil
}

// markerError is the failure of a read that has found a delete marker.
type markerError struct {
	error
	marker *object.Entry
}

func (e markerError) Unwrap() error { return e.error }

func (r *request) setMarkerHeaders(err error) {
	if failure, isMarker := errors.AsType[markerError](err); isMarker {
		r.setHeader(deleteMarkerHeader, "true")
		r.setHeader(versionIDHeader, formatVersionID(failure.marker))
		r.setLastModified(failure.marker)
	}
}

func (r *request) setVersionHeaders() {
	if r.versionID != "" {
		r.setHeader(versionIDHeader, r.versionID)
	}
	if r.sourceVersionID != "" {
		r.setHeader("x-amz-copy-source-version-id", r.sourceVersionID)
	}
}

func formatVersionID(entry *object.Entry) string {
	return new(entry.GetVersionState()).FormatID(entry.Key)
}

// getReadVersionID returns the ID that a response reports for found, or "".
func (r *request) getReadVersionID(found *dispatch.Object) string {
	if !r.isVersioned(found.Bucket) {
		return ""
	}
	return formatVersionID(&found.Entry)
}

// formatWrittenVersionID returns the ID that the response to an upload reports, or "".
func formatWrittenVersionID(key string, state *object.VersionState) string {
	if state.IsNull {
		return ""
	}
	return state.FormatID(key)
}

// readSelectedVersion returns a version that is no delete marker. Most requests name the current one, which caches serve.
func (r *request) readSelectedVersion(bucket, key string, selector wire.VersionSelector, options dispatch.GetOptions) (found *dispatch.Object, err error) {
	access := directory.Access{Action: directory.ActionGet, Key: key}
	if r.operation.action == directory.ActionDescribe {
		access.Action = directory.ActionDescribe
	}
	err = r.runRead(bucket, &access, func() (err error) {
		if selector == (wire.VersionSelector{}) {
			found, err = r.server.options.Dispatcher.Get(r.ctx, bucket, key, options)
		} else {
			found, err = r.readNamedVersion(bucket, key, selector, options)
		}
		access.IsObjectPublic = err == nil && found.Entry.IsPublic()
		return err
	})
	if err != nil || found.Entry.GetAttribute(object.TagsAttribute) == "" {
		return found, err
	}
	config, err := r.server.options.Dispatcher.GetState(r.ctx, bucket)
	if access.Action = directory.ActionDescribe; err == nil && !r.caller.IsAuthorized(config, access) {
		found = new(*found) // A cache may share the original.
		found.Entry.RemoveTags()
	}
	return found, err
}

func (r *request) readNamedVersion(bucket, key string, selector wire.VersionSelector, options dispatch.GetOptions) (*dispatch.Object, error) {
	dispatcher := r.server.options.Dispatcher
	if denial := r.checkVersionRight(bucket, key); denial != nil || selector.IsNull && !r.isVersioned(bucket) {
		found, err := dispatcher.Get(r.ctx, bucket, key, options)
		switch {
		case err == nil && selector.Matches(new(found.Entry.GetVersionState())):
			return found, nil
		case err != nil && (wire.GetCode(err) != wire.CodeNotFound || !r.isVersioned(bucket)):
			return nil, err
		case denial != nil:
			return nil, denial
		}
	}
	found, err := dispatcher.GetVersion(r.ctx, bucket, key, selector, options)
	if wire.GetCode(err) == wire.CodeNotFound {
		return nil, s3error.New(s3error.NoSuchVersion, "key %q has no such version", key)
	} else if err != nil {
		return nil, err
	} else if found.Entry.IsTombstone {
		return nil, markerError{s3error.New(s3error.MethodNotAllowed, "the version is a delete marker"), &found.Entry}
	}
	return found, r.checkVersionRight(bucket, key) // The answer may have come from a later bucket with the name.
}

// checkVersionRight takes a key or a prefix. It ignores public access, so that a delete or an overwrite takes an object from the public.
func (r *request) checkVersionRight(bucket, key string) error {
	config, err := r.server.options.Dispatcher.GetState(r.ctx, bucket)
	if err == nil && !r.caller.IsAuthorized(config, directory.Access{Action: directory.ActionReadHistory, Key: key}) {
		return s3error.New(s3error.AccessDenied, "the noncurrent versions of bucket %q need an access key with the read right", bucket)
	}
	return err
}

// explainMissingKey adds the key's delete marker to notFound, if it has one.
func (r *request) explainMissingKey(notFound error) error {
	if r.isVersioned(r.bucket) && r.checkVersionRight(r.bucket, r.key) == nil {
		found, err := r.server.options.Dispatcher.GetVersion(r.ctx, r.bucket, r.key, wire.VersionSelector{}, dispatch.GetOptions{IsHeadOnly: true})
		if err == nil && found.Entry.IsTombstone {
			return markerError{notFound, &found.Entry}
		}
	}
	return notFound
}

// refreshVersioning makes isVersioned current, before a delete of the null version.
func (r *request) refreshVersioning() error {
	if r.isVersioned(r.bucket) {
		return nil
	}
	return r.server.options.Dispatcher.ProbeSources(r.ctx, r.bucket, r.key)
}

// deletesVersion reports whether the delete of selector removes a version for good. Without versioning, that of the null version is an ordinary one.
func (r *request) deletesVersion(selector wire.VersionSelector) bool {
	return !selector.ID.IsZero() || selector.IsNull && r.isVersioned(r.bucket)
}

// checkVersionDelete tests the conditional headers of a delete on found, a result of FindVersion. If the client may have written
// found after it gave up this request, it also runs checkClient, such as checkOverwrite. It is safe for concurrent use.
func (r *request) checkVersionDelete(found *dispatch.Object, condition writeCondition, checkClient func(object.Version, time.Time) error) error {
	switch state := found.Entry.GetVersionState(); {
	case !state.HasVersion():
		return nil
	case !condition.acceptsVersion(&found.Entry):
		return errPreconditionFailed
	case found.LastChange != state.ID: // A change of tags or of the ACL leaves no time, so it may have followed the request.
		return checkClient(found.LastChange, r.server.options.Clock())
	case state.IsNull:
		return checkClient(state.ID, time.Unix(0, state.CreatedAt))
	}
	return nil // The request names the ID, so it has followed the only write of that version.
}

// removeVersion returns what it has deleted, as FindVersion does. It is safe for concurrent use.
func (r *request) removeVersion(key string, selector wire.VersionSelector, condition writeCondition) (*dispatch.Object, error) {
	return r.server.options.Dispatcher.RemoveSelectedVersion(r.ctx, r.bucket, key, selector, func(found *dispatch.Object) error {
		return r.checkVersionDelete(found, condition, r.checkOverwrite)
	})
}

func (r *request) deleteObjectVersion(condition writeCondition) error {
	removed, err := r.removeVersion(r.key, r.selector, condition)
	if err != nil {
		return err
	}
	if r.versionID = r.Query.Get("versionId"); removed.Entry.GetVersionState().IsMarker {
		r.setHeader(deleteMarkerHeader, "true")
	}
	return r.writeNoContent()
}
