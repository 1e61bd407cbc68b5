package s3

import (
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/s3/httpconn"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/transfer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// clientReader reads a request's body as HTTP frames it. Each read has the client timeout.
type clientReader struct {
	http         *fasthttp.RequestCtx
	stream       io.Reader // nil if there is no body.
	timeout      time.Duration
	size         int64 // Content-Length, or -1.
	readCount    int64
	isPrefetched bool
	stalledAt    time.Time // See getStallTime.
	stallOffset  int64     // The readCount at the last stall.
}

// openClientReader releases the request's admission unless the body has already arrived.
func (r *request) openClientReader() *clientReader {
	size := max(int64(r.http.Request.Header.ContentLength()), -1)
	r.body = clientReader{http: r.http, stream: r.http.RequestBodyStream(), timeout: r.server.options.ClientTimeout, size: size,
		isPrefetched: 0 <= size && size <= prefetchSize}
	if !r.body.isPrefetched {
		r.releaseAdmission()
	}
	return &r.body
}

func (c *clientReader) Read(buffer []byte) (int, error) {
	if c.stream == nil {
		return 0, io.EOF
	}
	if !c.isPrefetched {
		startedAt := time.Now()
		defer c.recordStall(startedAt)
		_ = c.http.SetReadDeadline(startedAt.Add(c.timeout)) // On a closed connection, the read fails too.
	}
	count, err := c.stream.Read(buffer)
	c.readCount += int64(count)
	if err != nil && (err != io.EOF || c.readCount < c.size) {
		return count, convertReadError(err)
	}
	return count, err
}

func isTimeout(err error) bool {
	networkErr, isNetworkErr := errors.AsType[net.Error](err)
	return isNetworkErr && networkErr.Timeout()
}

func convertReadError(err error) error {
	if isTimeout(err) {
		return s3error.New(s3error.RequestTimeout, "the client sent nothing within the timeout")
	}
	return s3error.New(s3error.IncompleteBody, "the body ended early: %v", err)
}

// openBody returns the request's decoded and verified body. algorithm may be nil.
func (r *request) openBody(maxSize int64, algorithm *payload.Algorithm) (*payload.Reader, error) {
	source := r.openClientReader()
	return payload.NewReader(source, payload.Options{Headers: r.Headers, Claim: &r.claim, Size: source.size, MaxSize: maxSize, Algorithm: algorithm})
}

// receiveBody stores body, except for an inline one. The caller must release the result.
func (r *request) receiveBody(body *payload.Reader, mayInline bool) (transfer.Upload, error) {
	options := transfer.UploadOptions{MaxSize: maxPutSize, MayInline: mayInline, CheckQuorum: r.checkKeyQuorum}
	if size := body.GetSize(); size >= 0 {
		options.MaxSize = size
	} else if r.body.size >= 0 {
		options.MaxSize = r.body.size
	}
	upload, err := r.server.transfers.Upload(r.ctx, r.bucket, r.key, body, options)
	if err == nil {
		if err = body.VerifyMD5(upload.Entry.MD5); err != nil {
			upload.Release()
			r.releaseIfRefused(&upload, err)
		}
	}
	return upload, err
}

// checkKeyQuorum fails if the partition of the request's key has no quorum.
func (r *request) checkKeyQuorum() error {
	if _, err := r.server.options.Dispatcher.Get(r.ctx, r.bucket, r.key, dispatch.GetOptions{IsHeadOnly: true}); wire.GetCode(err) == wire.CodeUnavailable {
		return err
	}
	return nil
}

// selectRefusal returns err if it blames the request, and so proves that the write will never take effect, and otherwise nil.
func selectRefusal(err error) error {
	if err != nil && convertError(err).Code.Status < http.StatusInternalServerError {
		return err
	}
	return nil
}

// releaseIfRefused removes the chunks of upload at once, if writeErr is a refusal.
func (r *request) releaseIfRefused(upload *transfer.Upload, writeErr error) {
	if selectRefusal(writeErr) != nil && upload.Entry.Size > 0 && !upload.Entry.IsInline() {
		r.server.options.Dispatcher.StartRenewals(r.ctx, r.bucket, r.key, upload.Entry.Extents[0].Blob)(writeErr)
	}
}

var errClientDisconnected = s3error.New(s3error.RequestTimeout, "the client closed the connection or stopped responding before the write was stored")

// checkClientConnected runs between a write's token and its storing (R5). A client that has given up may already have
// retried and then written a newer value, which a token obtained after that would overwrite.
func (r *request) checkClientConnected() error {
	if r.connection.IsClosedByClient() {
		return errClientDisconnected
	}
	return nil
}

// responseStream is the body of a download. Each write has the client timeout.
type responseStream struct {
	*transfer.Download
	connection *httpconn.Connection
	timeout    time.Duration
	output     io.Writer
}

// SupportsBodyWriteTo implements fasthttp.BodyWriterTo.
func (s *responseStream) SupportsBodyWriteTo() bool { return true }

func (s *responseStream) WriteTo(output io.Writer) (int64, error) {
	s.output = output
	return s.Download.WriteTo(s)
}

// LimitUnsentBytes implements transfer.SocketWriter.
func (s *responseStream) LimitUnsentBytes(byteCount int) { s.connection.LimitUnsentBytes(byteCount) }

func (s *responseStream) Write(data []byte) (int, error) {
	_ = s.connection.SetWriteDeadline(time.Now().Add(s.timeout)) // On a closed connection, the write fails too.
	return s.output.Write(data)
}
