package s3

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// maxPutSize bounds the body of one request: an object that is not multipart, or a part.
const maxPutSize = 5 << 30

// writeObject stores entry under the request's key, and sets its ModifiedAt.
func (r *request) writeObject(entry object.Entry, inline []byte, condition writeCondition, blobSourceKey string) (object.Entry, error) {
	entry.Key, entry.Attributes = r.key, r.addObjectACL(entry.Attributes)
	result, err := r.writeEntry(&entry, inline, condition, blobSourceKey)
	r.observeConfigVersion(result.ConfigVersion)
	r.versionID = formatWrittenVersionID(r.key, &result.VersionState)
	written := entry
	written.ModifiedAt = result.ModifiedAt
	return written, err
}

// storeObject receives body and stores it with its checksum under the request's key.
func (r *request) storeObject(body *payload.Reader, attributes []object.Attribute, condition writeCondition) (object.Entry, error) {
	upload, err := r.receiveBody(body, true)
	if err != nil {
		return object.Entry{}, err
	}
	defer upload.Release()
	r.upload = &upload
	defer func() { r.upload = nil }()
	upload.Entry.Attributes = appendChecksum(attributes, body.GetChecksum())
	entry, err := r.writeObject(upload.Entry, upload.Inline, condition, "")
	r.releaseIfRefused(&upload, err)
	return entry, err
}

// checkBodyFramed refuses a request without a body, which would otherwise replace an object by an empty one.
func (r *request) checkBodyFramed() error {
	if !r.Headers.Has("content-length") && !r.Headers.Has("transfer-encoding") {
		return s3error.New(s3error.MissingContentLength, "the request has neither Content-Length nor Transfer-Encoding")
	}
	return nil
}

func (r *request) putObject() error {
	if err := r.checkBodyFramed(); err != nil {
		return err
	}
	condition, err := parseWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	attributes, err := parseAttributes(r.Headers)
	if err != nil {
		return err
	}
	body, err := r.openBody(maxPutSize, nil)
	if err != nil {
		return err
	}
	entry, err := r.storeObject(body, attributes, condition)
	if err != nil {
		return err
	}
	r.setETag(&entry)
	r.setExpirationHeader(&entry)
	r.setChecksumHeaders(body.GetChecksum())
	return nil
}
