package s3

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/httpconn"
)

// keepAlivesPerTimeout is the number of spaces that a running copy sends per Options.ClientTimeout.
const keepAlivesPerTimeout = 6

var errLateCopyFailure = errors.New("the copy failed after its response had started with status 200")

// copyResult is the response of a copy.
type copyResult struct {
	document *xmlDocument
	err      error
}

// serveCopy responds with the result of run, which writes key. If that takes long, the response starts early with status 200 and white
// space, as in Amazon S3, so that the client's read timeout does not expire. A later failure truncates the response within an Error element,
// because some clients take any complete document for the result.
func (r *request) serveCopy(key string, run func(*request) (*xmlDocument, error)) error {
	if !r.mayProbeClient() { // No redirect can follow the start of the response.
		token, err := r.readToken(key)
		if err == nil && !token.ReadVersion.IsZero() {
			err = r.confirmReplacement(token.ReadVersion)
		}
		if err != nil {
			return err
		}
	}
	// The copy may outlive r and its fasthttp.RequestCtx, which are pooled. It takes over the admission.
	detached, results := *r, make(chan copyResult, 1)
	detached.Headers, detached.Query, detached.http = slices.Clone(r.Headers), slices.Clone(r.Query), nil
	detached.probedVersion = new(atomic.Pointer[object.Version])
	r.endAdmission, r.isAudited = nil, true
	go func() {
		var result copyResult
		result.err = detached.runRecovering(func() (err error) {
			result.document, err = run(&detached)
			return err
		})
		detached.auditRequest(result.err)
		results <- result
	}()
	interval := r.server.options.ClientTimeout / keepAlivesPerTimeout
	select {
	case result := <-results:
		r.versionID, r.sourceVersionID = detached.versionID, detached.sourceVersionID
		if r.configVersion = detached.configVersion; result.err != nil {
			return result.err
		} else if detached.copied != nil {
			r.setExpirationHeader(detached.copied)
		}
		return r.writeDocument(result.document)
	case <-time.After(interval):
		// No probe can follow, so the copy may replace only a version that precedes this one.
		token, err := r.readToken(key)
		if probeErr := r.probeClient(); err != nil || probeErr != nil {
			token.ReadVersion = object.Version{}
		}
		detached.probedVersion.Store(&token.ReadVersion)
		r.http.SetContentType("application/xml")
		stream := &copyStream{request: &detached, connection: r.connection, interval: interval, results: results, unread: []byte(xmlDeclaration)}
		if r.http.Request.Header.IsHTTP11() {
			r.http.SetBodyStream(stream, -1)
		} else {
			r.bodyUntilClose = stream
		}
		return nil
	}
}

// streamUntilClose sends the finished headers and bodyUntilClose. fasthttp streams a body of unknown length only in chunks.
func (r *request) streamUntilClose() {
	const lengthUntilClose = -2
	header := &r.http.Response.Header
	header.SetContentLength(lengthUntilClose)
	_, _ = io.Copy(struct{ io.Writer }{r.connection}, io.MultiReader(bytes.NewReader(header.Header()), r.bodyUntilClose)) // After a failure, the body has no valid end.
	r.http.HijackSetNoResponse(true)
	r.http.Hijack(func(net.Conn) {})
}

// copyStream is the body of the response to a copy that is still running.
type copyStream struct {
	request    *request // It belongs to the copy until the result has arrived.
	connection *httpconn.Connection
	interval   time.Duration
	results    <-chan copyResult // nil after the result.
	unread     []byte
	endErr     error // Read returns it after the result.
}

func (s *copyStream) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 && s.results == nil {
		return 0, s.endErr
	} else if len(s.unread) == 0 {
		select {
		case result := <-s.results:
			if result.err != nil {
				s.unread, s.endErr = s.request.createErrorDocument(result.err).text, errLateCopyFailure
			} else {
				s.unread, s.endErr = result.document.finishDocument(), io.EOF
			}
			s.unread, s.results = bytes.TrimPrefix(s.unread, []byte(xmlDeclaration)), nil
		case <-time.After(s.interval):
			s.unread = []byte(" ")
		}
	}
	_ = s.connection.SetWriteDeadline(time.Now().Add(s.interval * keepAlivesPerTimeout)) // On a closed connection, the write fails too.
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}
