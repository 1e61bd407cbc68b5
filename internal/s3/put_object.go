package s3

import (
	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/wire"
)

// maxPutSize bounds the body of one request: an object that is not multipart, or a part.
const maxPutSize = 5 << 30

// getWriteOptions returns the options that R5 requires of a client whose retries are new operations.
func (r *request) getWriteOptions(condition wire.Condition) dispatch.WriteOptions {
	return dispatch.WriteOptions{Condition: condition, ShouldReserve: true, BeforeStore: r.checkClientConnected}
}

// writeObject stores entry under the request's key, and sets its ModifiedAt.
func (r *request) writeObject(entry object.Entry, inline []byte, condition wire.Condition) (object.Entry, error) {
	entry.Key = r.key
	result, err := r.server.options.Dispatcher.Write(r.ctx, r.bucket, &entry, inline, r.getWriteOptions(condition))
	r.observeConfigVersion(result.ConfigVersion)
	written := entry
	written.ModifiedAt = result.ModifiedAt
	return written, err
}

// storeObject receives body and stores it with its checksum under the request's key.
func (r *request) storeObject(body *payload.Reader, attributes []object.Attribute, condition wire.Condition) (object.Entry, error) {
	upload, err := r.receiveBody(body, true)
	if err != nil {
		return object.Entry{}, err
	}
	defer upload.Release()
	upload.Entry.Attributes = appendChecksum(attributes, body.GetChecksum())
	return r.writeObject(upload.Entry, upload.Inline, condition)
}

// checkBodyFramed refuses a request without a body, which would otherwise replace an object by an empty one.
func (r *request) checkBodyFramed() error {
	if !r.Headers.Has("content-length") && !r.Headers.Has("transfer-encoding") {
		return s3error.New(s3error.MissingContentLength, "the request has neither Content-Length nor Transfer-Encoding")
	}
	return nil
}

func (r *request) putObject() error {
	if r.Query.Has("partNumber") {
		return s3error.New(s3error.InvalidArgument, "partNumber requires uploadId")
	}
	if r.Headers.Has("content-range") {
		return s3error.New(s3error.NotImplemented, "Content-Range is not supported in a PUT")
	}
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
	r.setChecksumHeaders(body.GetChecksum())
	return nil
}
