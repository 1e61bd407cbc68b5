package s3

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/clockskew"
	"github.com/reelhouse/reelstore/internal/s3/signature"
)

// A proxy acknowledges probes in its client's stead, and may deliver a request long after that client has given up. So a
// request's age counts from the earliest sign of it: its signed date, a stall of its body, or its arrival in the kernel.

const (
	// minBodyStall exceeds the pauses of a client that limits its rate once per second.
	minBodyStall = 2 * minClientTimeout
	// maxBufferedBodyBytes exceeds what the sockets of a client and a proxy hold. A client that sends more after a stall had not given up.
	maxBufferedBodyBytes = 16 << 20
	// minCorrectedSkew exceeds the error of an SDK's estimate of its clock's skew.
	minCorrectedSkew = 5 * time.Second
)

// signing describes a request whose signed date may show a delay.
type signing struct {
	clockskew.Request
	hasReplacedLaterDelete atomic.Bool // The request's tombstone then stands for that delete.
}

// hashIdentity has the same result on every node.
func hashIdentity(parts ...string) uint64 {
	digest := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return binary.BigEndian.Uint64(digest[:])
}

// recordSendTime sets sentBy from the signed date of an authenticated request, whose handler began at startedAt. A read only
// contributes to what is known about its client's clock.
func (r *request) recordSendTime(startedAt time.Time) {
	signedAt, sources := r.claim.GetSignedAt(), r.server.sourceClocks
	if signedAt.IsZero() || !r.mayProbeClient() { // A browser repeats its signature after the redirect, which shows that it waits.
		return
	}
	isWrite := !r.http.IsGet() && !r.http.IsHead()
	now := sources.GetClusterTime().Add(-time.Since(startedAt))
	if isWrite && !clockskew.IsDateRight(signedAt, now) { // The wrong clock may be this node's.
		sources.RefreshSample(r.ctx, r.config, r.key)
		now = sources.GetClusterTime().Add(-time.Since(startedAt))
	}
	sentBy := r.server.clientClocks.EstimateSendTime(signedAt, startedAt, now, func() clockskew.Request { return r.describeSigning(startedAt) })
	if sentBy.Before(startedAt) {
		r.signing = &signing{Request: r.describeSigning(startedAt)}
		if isWrite {
			sentBy = r.server.options.SharedClocks.ReportLag(r.ctx, r.config, r.signing.Request, sentBy, now)
		}
	}
	// A streamed body may take any time, and its stalls count instead.
	if !r.hasStreamedBody() || startedAt.Sub(sentBy) >= minClientTimeout {
		r.sentBy = sentBy
	}
}

func (r *request) describeSigning(arrivedAt time.Time) clockskew.Request {
	agent, _, _ := strings.Cut(r.Headers.Get("user-agent"), " ") // SDKs append the features that each request uses.
	clientID := hashIdentity(r.claim.AccessKey, r.http.RemoteIP().String(), r.Headers.Get("x-forwarded-for"), agent)
	described := clockskew.Request{ClientID: clientID, SignedAt: r.claim.GetSignedAt(), ArrivedAt: arrivedAt,
		RepetitionID: hashIdentity(r.claim.AccessKey, r.http.RemoteAddr().String(), r.http.LocalAddr().String(), string(r.http.Method()), string(r.http.RequestURI()))}
	if invocation := r.Headers.Get("amz-sdk-invocation-id"); invocation != "" {
		described.InvocationID = hashIdentity(r.claim.AccessKey, invocation)
		for field := range strings.SplitSeq(r.Headers.Get("amz-sdk-request"), ";") {
			if text, isFound := strings.CutPrefix(strings.TrimSpace(field), "attempt="); isFound {
				attempt, _ := strconv.ParseUint(text, 10, 16) // Other text counts as no number.
				described.Attempt = int(attempt)
			}
		}
	}
	return described
}

func (r *request) computeWriteID(key string, version object.Version, modifiedAt time.Time) uint64 {
	return hashIdentity(r.bucket, key, fmt.Sprint(version, modifiedAt.UnixNano()))
}

// recordOwnWrite lets the next request of a client whose clock may be slow replace the write of key with result.
func (r *request) recordOwnWrite(key string, result *dispatch.WriteResult) {
	if r.signing != nil && !r.signing.hasReplacedLaterDelete.Load() && !result.Version.IsZero() && result.OverwrittenWriterID == 0 {
		r.server.clientClocks.RecordWrite(r.signing.Request, r.computeWriteID(key, result.Version, time.Unix(0, result.ModifiedAt)))
	}
}

// recordStall notes a read of the body that began at startedAt, if it was long.
func (c *clientReader) recordStall(startedAt time.Time) {
	if time.Since(startedAt) >= minBodyStall {
		if c.getStallTime().IsZero() {
			c.stalledAt = startedAt
		}
		c.stallOffset = c.readCount
	}
}

// getStallTime returns the start of the first stall in which the client may have given up, or zero.
func (c *clientReader) getStallTime() time.Time {
	if c.readCount-c.stallOffset > maxBufferedBodyBytes {
		return time.Time{}
	}
	return c.stalledAt
}

// getInputTime returns when the kernel last received data of the connection, on the monotonic clock.
func (r *request) getInputTime() time.Time {
	now := time.Now() // A pause after this line makes the result earlier, which is safe.
	return now.Add(-r.connection.GetTimeSinceInput())
}

// getSendTime returns the time on the monotonic clock from which the client's timeout may have run.
func (r *request) getSendTime() time.Time {
	sentBy, stalledAt := r.getInputTime(), r.body.getStallTime()
	if !stalledAt.IsZero() && !r.mayProbeClient() {
		stalledAt = time.Time{}
	}
	for _, earlier := range [...]time.Time{r.delayedSince, r.sentBy, stalledAt} {
		if !earlier.IsZero() && earlier.Before(sentBy) {
			sentBy = earlier
		}
	}
	return sentBy
}

// suppressSkewCorrection keeps an SDK from shifting a clock that is nearly right. The AWS SDK for Go adds the difference between
// Date and its own time to every later signed date, unless the response has Age. Date has whole seconds and fasthttp caches it, so
// that would make timely requests look up to 2 s late, and those after a long upload early.
func (r *request) suppressSkewCorrection(startedAt time.Time) {
	if !r.Headers.Has("amz-sdk-invocation-id") {
		return
	}
	signedAt, err := time.Parse(signature.V4TimeLayout, r.Headers.Get("x-amz-date"))
	if err != nil || (r.server.sourceClocks.GetClusterTime().Sub(signedAt)-time.Since(startedAt)).Abs() < minCorrectedSkew {
		r.setHeader("Age", "0")
	}
}
