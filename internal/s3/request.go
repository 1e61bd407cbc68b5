package s3

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/httpconn"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
	"github.com/reelhouse/reelstore/internal/s3/transfer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// request is the state of one request. It is pooled; its strings stay valid afterwards, its slices do not.
type request struct {
	message.Request
	server     *Server
	http       *fasthttp.RequestCtx
	connection *httpconn.Connection
	// ctx never ends. Each cluster operation has its own timeout, and so has each read from the client.
	ctx context.Context
	id  [16]byte
	// delayedSince is the arrival of a request that has waited in the kernel for minClientTimeout, and otherwise zero.
	delayedSince time.Time
	// sentBy is what the signed date shows, or zero. Both times are on the monotonic clock.
	sentBy  time.Time
	signing *signing // nil unless the signed date may show a delay.

	replacedDigest string    // The value of replacesParameter.
	bodyUntilClose io.Reader // Not nil for a response of unknown length to an HTTP/1.0 client, which knows no chunked encoding.

	operation   *operation
	bucket, key string
	selector    wire.VersionSelector // Of the parameter versionId.
	// versionID and sourceVersionID are reported with a success, unless they are "".
	versionID, sourceVersionID string
	copied                     *object.Entry // The object that a CopyObject has written, or nil.
	hostBucket                 string        // Equal to bucket with virtual-host addressing, and "" otherwise.

	claim              signature.Claim
	caller             directory.Caller
	config             *routing.Config // nil unless the bucket has been looked up.
	configVersion      uint64
	endAdmission       func()
	body               clientReader
	documentBytes      int64
	documentWeight     int64            // What documentBytes take of Server.documentMemory.
	upload             *transfer.Upload // Of an object that is being written, or nil.
	hasEvictableMemory bool             // See yieldToOthers.
	entryBytes         int64            // Held by a download, besides its buffers.
	objectACL          string           // The value of object.ACLAttribute that the request sets.
	isAudited          bool             // The operation has written its own audit records.
	scratch            [64]byte         // For formatting header values.

	probedVersion *atomic.Pointer[object.Version] // Only a copy has it. It is set after the last probe: see serveCopy.
}

func (s *Server) acquireRequest(httpCtx *fasthttp.RequestCtx) *request {
	r := s.requests.Get().(*request)
	*r = request{Request: r.Request, server: s, http: httpCtx, connection: httpCtx.Conn().(*httpconn.Connection),
		ctx: s.requestContext, operation: unknownOperation}
	hex.Encode(r.id[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), rand.Uint64()))
	httpCtx.Response.Header.DisableNormalizing() // SDKs take the case of a metadata name from its header.
	return r
}

func (s *Server) serveRequest(httpCtx *fasthttp.RequestCtx) {
	r, startedAt := s.acquireRequest(httpCtx), time.Now()
	r.recordInputDelay()
	err := r.runRecovering(func() error {
		// serveExpectation has already admitted a request that waited for 100 Continue.
		if err := r.prepareOperation(!httpCtx.Request.MayContinue()); err != nil {
			return err
		}
		r.recordSendTime(startedAt)
		r.connection.AllowProbes(r.mayProbeClient())
		if r.operation.isListing {
			return r.serveListing()
		}
		return r.operation.serve(r)
	})
	r.connection.AllowProbes(false)
	r.finishResponse(err, startedAt)
	if r.bodyUntilClose != nil {
		r.streamUntilClose()
	}
	s.requests.Put(r)
}

// serveExpectation refuses a request with "Expect: 100-continue" before the client sends its body.
func (s *Server) serveExpectation(httpCtx *fasthttp.RequestCtx) (statusCode int) {
	r, startedAt := s.acquireRequest(httpCtx), time.Now()
	defer s.requests.Put(r)
	if err := r.runRecovering(func() error { return r.prepareOperation(true) }); err != nil {
		r.finishResponse(err, startedAt)
		return httpCtx.Response.StatusCode()
	}
	_ = r.connection.SetWriteDeadline(time.Now().Add(s.options.ClientTimeout)) // On a closed connection, the write fails too.
	return http.StatusContinue
}

// serveMalformedRequest answers a request that fasthttp could not read.
func (s *Server) serveMalformedRequest(httpCtx *fasthttp.RequestCtx, err error) {
	r := s.acquireRequest(httpCtx)
	defer s.requests.Put(r)
	if isTimeout(err) && !r.connection.IsServing() {
		r.connection.Close() // A client could take an error for the response to its first request.
		return
	}
	r.Request = message.Request{}
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		err = s3error.New(s3error.RequestHeaderSectionTooLarge, "the request line and headers exceed %d bytes", maxHeaderBytes)
	} else if errors.Is(err, fasthttp.ErrDuplicateContentLength) {
		err = s3error.New(s3error.BadRequest, "the request has more than one Content-Length header")
	} else if isTimeout(err) {
		err = convertReadError(err)
	} else {
		err = s3error.New(s3error.BadRequest, "the request is not valid HTTP/1.1")
	}
	r.finishResponse(err, time.Now())
}

// runRecovering keeps a bug in the gateway from stopping the node's replicas.
func (r *request) runRecovering(run func() error) (err error) {
	defer func() {
		r.releaseAdmission()
		r.releaseDocumentMemory()
		if r.hasEvictableMemory {
			r.connection.ChargeRequestMemory(0)
		}
		if cause := recover(); cause != nil {
			r.server.options.Logger.Error("S3 handler panicked", "operation", r.operation.name, "cause", cause, "stack", string(debug.Stack()))
			err = s3error.New(s3error.InternalError, "the request failed unexpectedly")
		}
	}()
	return run()
}

// prepareOperation does everything that precedes the body.
func (r *request) prepareOperation(shouldAdmit bool) error {
	header := &r.http.Request.Header
	var target []byte
	target, r.replacedDigest = cutReplacedDigest(header.RequestURI())
	if err := r.Parse(getMethod(header.Method()), target, header.RawHeaders()); err != nil {
		return err
	}
	if err := cmp.Or(r.checkFraming(), r.selectRoute()); err != nil {
		return err
	}
	if !r.operation.isUnsigned {
		if err := r.authenticateClient(); err != nil {
			return err
		}
	}
	if shouldAdmit {
		if err := r.checkAdmission(); err != nil {
			return err
		}
	}
	if text, isPresent := r.Headers.Lookup(ConfigVersionHeader); isPresent {
		// The value needs no further handling: a quorum serves each operation under the newest config.
		if _, err := strconv.ParseUint(text, 10, 64); err != nil {
			return s3error.New(s3error.InvalidArgument, "%s %q is not a number", ConfigVersionHeader, text)
		}
	}
	if r.bucket != "" && r.operation != createBucketOperation {
		var err error
		if r.config, err = r.authorizeClient(r.bucket, r.getAccess()); err != nil {
			return err
		}
	}
	if r.operation == preflightOperation { // Its query is that of another request.
		return nil
	}
	r.removeEmptyBodyChecksum()
	if err := r.checkOptions(); err != nil || !r.hasStreamedBody() {
		return err
	}
	return r.beginTransfer(true)
}

// hasStreamedBody reports whether the request's body may be longer than what fasthttp reads before it calls the handler.
func (r *request) hasStreamedBody() bool {
	size := r.http.Request.Header.ContentLength()
	return size == -1 || size > prefetchSize
}

// observeConfigVersion notes the version under which a quorum served the request.
func (r *request) observeConfigVersion(version uint64) {
	r.configVersion = max(r.configVersion, version)
}

func (r *request) finishResponse(err error, startedAt time.Time) {
	r.auditRequest(err)
	isOverloaded := false
	if err != nil {
		isOverloaded = r.writeError(err) == s3error.SlowDown
		if r.hasStreamedBody() {
			r.connection.LingerOnClose()
		}
	} else {
		r.setVersionHeaders()
	}
	r.setHeaderBytes("x-amz-request-id", r.id[:])
	r.setHeader("X-Content-Type-Options", "nosniff") // A browser could otherwise run an upload as HTML or as a script.
	if r.config != nil {
		r.setHeaderBytes(ConfigVersionHeader, strconv.AppendUint(r.scratch[:0], cmp.Or(r.configVersion, r.config.Version), 10))
	}
	r.addCORSHeaders()
	r.suppressSkewCorrection(startedAt)
	// With a deadline, fasthttp flushes the response although a pipelined request follows, whose probes must not overtake it.
	_ = r.http.SetWriteDeadline(time.Now().Add(r.server.options.ClientTimeout)) // On a closed connection, the write fails too.
	if r.server.countExcessConnections() > 0 {
		r.http.SetConnectionClose()
	}
	responseBytes := r.entryBytes
	if response := &r.http.Response; !response.IsBodyStream() && len(response.Body()) > writeBufferSize && !r.http.IsHead() {
		r.connection.DeferNextWrite() // fasthttp writes its full buffer, and then the rest of the body.
		responseBytes += int64(cap(response.Body()))
	}
	r.connection.SetResponseMemory(max(responseBytes-unchargedResponseBytes, 0))
	if onRequest := r.server.options.OnRequest; onRequest != nil {
		duration := time.Since(startedAt)
		onRequest(r.operation.name, r.http.Response.StatusCode(), isOverloaded, duration)
		if onBucketRequest := r.server.options.OnBucketRequest; onBucketRequest != nil && r.config != nil {
			onBucketRequest(r.config.GetBucketID(), r.operation.name, duration)
		}
	}
}

// parseCount returns the non-negative integer in text, or fallback if text is "".
func parseCount(name, text string, fallback int) (int, error) {
	if text == "" {
		return fallback, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3error.New(s3error.InvalidArgument, "%s %q is not an integer from 0 to 2147483647", name, text)
	}
	return int(count), nil
}
