package s3

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// A browser cannot be probed (see mayProbeClient). So its request to replace a version is first redirected to the same URL with
// a digest of that version. A browser that follows was still waiting after the version had been written, so the version is not
// one of its later writes. A forged digest only gives up that protection for the forger's own request.

// replacesParameter has the digest. No signature covers it, and it is the last parameter of the query.
const replacesParameter = "x-reelstore-replaces"

// redirectError refuses a request until it has digest.
type redirectError struct{ digest string }

var errRedirected = s3error.New(s3error.TemporaryRedirect, "the request would replace another write; send it again to the URL in Location")

func (redirectError) Error() string { return errRedirected.Error() }
func (redirectError) Unwrap() error { return errRedirected }

// cutReplacedDigest returns target without replacesParameter, and the value of that.
func cutReplacedDigest(target []byte) (rest []byte, digest string) {
	index := bytes.LastIndex(target, []byte(replacesParameter+"="))
	if index <= 0 || target[index-1] != '?' && target[index-1] != '&' || !bytes.Contains(target[:index], []byte("?")) {
		return target, ""
	}
	return target[:index-1], string(target[index+len(replacesParameter)+1:])
}

// confirmReplacement returns a redirectError if the client is a browser that has not followed a redirect for versions.
// It is safe for concurrent use.
func (r *request) confirmReplacement(versions ...any) error {
	if r.mayProbeClient() {
		return nil
	}
	hash := sha256.Sum256(fmt.Append([]byte(r.bucket+"/"+r.key+"\x00"), versions...))
	if digest := hex.EncodeToString(hash[:16]); digest != r.replacedDigest {
		return redirectError{digest}
	}
	return nil
}

// setRedirectLocation sets a reference without a path, which also holds behind a proxy that rewrites paths.
func (r *request) setRedirectLocation(digest string) {
	target, _ := cutReplacedDigest(r.http.Request.Header.RequestURI())
	_, query, hasQuery := strings.Cut(string(target), "?")
	if hasQuery {
		query += "&"
	}
	r.setHeader("Location", "?"+query+replacesParameter+"="+digest)
}
