package s3

import (
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// setHeader and setHeaderBytes replace line breaks in value, as fasthttp does for every header.
// isForbiddenInHeader follows RFC 9110, section 5.5, except for CR and LF, which fasthttp replaces by spaces.
func isForbiddenInHeader(c rune) bool {
	return c < ' ' && c != '\t' && c != '\r' && c != '\n' || c == 0x7f
}

// setHeader replaces the control characters of value by spaces. value need not be UTF-8.
func (r *request) setHeader(name, value string) {
	if strings.ContainsFunc(value, isForbiddenInHeader) {
		replaced := []byte(value)
		for index, c := range replaced {
			if isForbiddenInHeader(rune(c)) {
				replaced[index] = ' '
			}
		}
		value = string(replaced)
	}
	r.http.Response.Header.Set(name, value)
}

func (r *request) setHeaderBytes(name string, value []byte) {
	r.http.Response.Header.SetBytesV(name, value)
}

func appendETag(output []byte, md5 [16]byte, partCount uint32) []byte {
	if partCount > 0 {
		return append(output, quoteETag(object.FormatETag(md5, partCount))...)
	}
	return append(hex.AppendEncode(append(output, '"'), md5[:]), '"')
}

func quoteETag(eTag string) string { return `"` + eTag + `"` }

func (r *request) setETag(entry *object.Entry) {
	r.setHeaderBytes("ETag", appendETag(r.scratch[:0], entry.MD5, entry.PartCount))
}

func (r *request) setLastModified(entry *object.Entry) {
	r.setHeaderBytes("Last-Modified", fasthttp.AppendHTTPDate(r.scratch[:0], time.Unix(0, entry.GetReportedTime())))
}

func (r *request) setChecksumHeaders(checksum payload.Checksum) {
	if checksum.Algorithm != nil {
		r.setHeader(checksum.Algorithm.Header, checksum.Value)
		r.setHeader(payload.TypeHeader, checksum.GetType())
	}
}

// setRetryAfter rounds Retry-After up to whole seconds. The AWS SDK for Go reads only x-amz-retry-after.
func (r *request) setRetryAfter(delay time.Duration) {
	r.setHeaderBytes("Retry-After", strconv.AppendInt(r.scratch[:0], int64(delay/time.Second)+1, 10))
	r.setHeaderBytes("x-amz-retry-after", strconv.AppendInt(r.scratch[:0], delay.Milliseconds(), 10))
}

var statusCodes = map[wire.Code]s3error.Code{
	wire.CodeNoSuchBucket:       s3error.NoSuchBucket,
	wire.CodeNotFound:           s3error.NoSuchKey,
	wire.CodePreconditionFailed: s3error.PreconditionFailed,
	wire.CodeConflict:           s3error.ConditionalRequestConflict,
	wire.CodeUnavailable:        s3error.ServiceUnavailable,
	wire.CodeMissingChunk:       s3error.ServiceUnavailable,
	wire.CodeOverloaded:         s3error.SlowDown,
	wire.CodeInvalid:            s3error.InvalidRequest,
	wire.CodeDiskFull:           s3error.InsufficientStorage,
	wire.CodeAlreadyExists:      s3error.BucketAlreadyOwnedByYou,
	wire.CodeNotEmpty:           s3error.BucketNotEmpty,
	wire.CodeQuotaExceeded:      s3error.QuotaExceeded,
	wire.CodeWrongCluster:       s3error.WrongCluster,
}

var multipartCodes = map[error]s3error.Code{
	multipart.ErrNoSuchUpload:     s3error.NoSuchUpload,
	multipart.ErrInvalidPart:      s3error.InvalidPart,
	multipart.ErrInvalidPartOrder: s3error.InvalidPartOrder,
	multipart.ErrPartTooSmall:     s3error.EntityTooSmall,
}

// convertError maps any error to the S3 API. A write whose outcome is unknown becomes InternalError.
func convertError(err error) *s3error.Error {
	if failure, isFailure := errors.AsType[*s3error.Error](err); isFailure {
		return failure
	}
	if code, isKnown := statusCodes[wire.GetCode(err)]; isKnown {
		return &s3error.Error{Code: code, Message: err.Error()}
	}
	for cause, code := range multipartCodes {
		if errors.Is(err, cause) {
			return &s3error.Error{Code: code, Message: err.Error()}
		}
	}
	return &s3error.Error{Code: s3error.InternalError, Message: err.Error()}
}

// writeError returns the code of the response.
func (r *request) writeError(err error) s3error.Code {
	failure := convertError(err)
	if status, isStatus := errors.AsType[*wire.Status](err); isStatus && status.Code == wire.CodeOverloaded {
		r.setRetryAfter(time.Duration(status.RetryAfterMicros) * time.Microsecond)
	} else if failure.Code == s3error.SlowDown && r.http.Response.Header.Peek("Retry-After") == nil {
		r.setRetryAfter(maxMemoryWait)
	}
	if redirect, isRedirect := errors.AsType[redirectError](err); isRedirect {
		r.setRedirectLocation(redirect.digest)
	}
	r.http.SetStatusCode(failure.Code.Status)
	switch failure.Code {
	case s3error.NoSuchKey:
		r.setHeader(deleteMarkerHeader, "false")
	case s3error.BadDigest, s3error.ContentSHA256Mismatch, s3error.IncompleteBody:
		r.http.SetConnectionClose() // The cause may be a wrong Content-Length, which hides where the next request starts.
	}
	r.setMarkerHeaders(err)
	if document := r.createErrorDocument(err); r.Method != http.MethodHead {
		r.http.SetContentType("application/xml")
		r.http.Response.SetBodyRaw(document.finishDocument()) // Unlike writeDocument, this refuses no body.
	}
	return failure.Code
}

// createErrorDocument also logs an internal error.
func (r *request) createErrorDocument(err error) *xmlDocument {
	if status, isStatus := errors.AsType[*wire.Status](err); isStatus && status.Code == wire.CodeInternal {
		r.server.options.Logger.Error("S3 request failed", "operation", r.operation.name, "request_id", string(r.id[:]), "error", err)
	}
	failure, document := convertError(err), startDocument("Error")
	document.addFailure(failure)
	document.addOptionalText("BucketName", replaceInvalidXML(r.bucket))
	document.addOptionalText("Key", replaceInvalidXML(r.key))
	document.addText("RequestId", string(r.id[:]))
	return document
}

func (d *xmlDocument) addFailure(failure *s3error.Error) {
	d.addText("Code", failure.Code.Name)
	d.addText("Message", replaceInvalidXML(object.ReplaceHiddenKeys(failure.Message)))
}

// writeDocument makes document the response's body. It returns nil, for the convenience of handlers.
func (r *request) writeDocument(document *xmlDocument) error {
	r.http.SetContentType("application/xml")
	_, err := r.setBufferedBody(document.finishDocument())
	return err
}

func (r *request) writeNoContent() error {
	r.http.SetStatusCode(http.StatusNoContent)
	return nil
}
