package signature

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const (
	v4Algorithm = "AWS4-HMAC-SHA256"
	// V4TimeLayout is the format of X-Amz-Date.
	V4TimeLayout     = "20060102T150405Z"
	v4DateLength     = len("20060102")
	v4ScopeSuffix    = "/s3/aws4_request"
	maxScopeLength   = 128
	credentialSyntax = "ACCESS_KEY/YYYYMMDD/REGION" + v4ScopeSuffix
)

// Header and values that describe a request's body.
const (
	PayloadHashHeader = "x-amz-content-sha256"
	UnsignedPayload   = "UNSIGNED-PAYLOAD"
	EmptyPayloadHash  = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// parseCredential accepts any region, so that a client works with whatever region it is configured for.
func (c *Claim) parseCredential(credential string) (isValid bool) {
	c.AccessKey, c.scope, _ = strings.Cut(credential, "/")
	return c.AccessKey != "" && len(c.scope) <= maxScopeLength && strings.IndexByte(c.scope, '/') == v4DateLength &&
		strings.Count(c.scope, "/") == 3 && strings.HasSuffix(c.scope, v4ScopeSuffix)
}

func parseV4Header(parameters string, headers message.Fields, now time.Time) (Claim, error) {
	claim, isValid := Claim{scheme: schemeV4Header, timestamp: headers.Get("x-amz-date")}, false
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			isValid = claim.parseCredential(value)
		case "SignedHeaders":
			claim.signedHeaders = value
		case "Signature":
			claim.signature = value
		}
	}
	if !isValid || claim.signedHeaders == "" || claim.signature == "" {
		return Claim{}, s3error.New(s3error.AuthorizationHeaderMalformed, "expected Credential=%s, SignedHeaders and Signature", credentialSyntax)
	}
	signedAt, err := time.Parse(V4TimeLayout, claim.timestamp)
	if err != nil {
		if signedAt, err = parseHTTPDate(cmp.Or(claim.timestamp, headers.Get("date"))); err != nil {
			return Claim{}, err
		}
		claim.timestamp = signedAt.UTC().Format(V4TimeLayout)
	}
	if !strings.HasPrefix(claim.timestamp, claim.scope[:v4DateLength]) {
		return Claim{}, s3error.New(s3error.AuthorizationHeaderMalformed, "the credential's date differs from request time %s", claim.timestamp)
	}
	if !headers.Has(PayloadHashHeader) {
		return Claim{}, s3error.New(s3error.InvalidRequest, "missing required header %s", PayloadHashHeader)
	}
	claim.signedAt = signedAt
	return claim, checkClockSkew(signedAt, now)
}

func parseV4Query(query message.Fields, now time.Time) (Claim, error) {
	claim := Claim{scheme: schemeV4Query, timestamp: query.Get("X-Amz-Date"), signature: query.Get("X-Amz-Signature"),
		signedHeaders: query.Get("X-Amz-SignedHeaders")}
	signedAt, timeErr := time.Parse(V4TimeLayout, claim.timestamp)
	seconds, expiryErr := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	expiry := time.Duration(seconds) * time.Second
	switch {
	case query.Get("X-Amz-Algorithm") != v4Algorithm || !claim.parseCredential(query.Get("X-Amz-Credential")) ||
		timeErr != nil || expiryErr != nil || claim.signature == "" || !strings.HasPrefix(claim.timestamp, claim.scope[:v4DateLength]):
		return Claim{}, s3error.New(s3error.AuthorizationQueryMalformed, "expected X-Amz-Algorithm=%s, X-Amz-Credential=%s, "+
			"X-Amz-Date on the same day, X-Amz-Expires, X-Amz-SignedHeaders and X-Amz-Signature", v4Algorithm, credentialSyntax)
	case expiry > maxPresignedExpiry:
		return Claim{}, s3error.New(s3error.AccessDenied, "X-Amz-Expires is %d; the limit is %.0f seconds", seconds, maxPresignedExpiry.Seconds())
	case signedAt.Sub(now) > maxClockSkew:
		return Claim{}, s3error.New(s3error.AccessDenied, "the request is not valid until %s", claim.timestamp)
	case !now.Before(signedAt.Add(expiry)):
		return Claim{}, errExpired
	}
	return claim, nil
}

func (c *Claim) isHeaderSigned(name string) bool {
	for signed := range strings.SplitSeq(c.signedHeaders, ";") {
		if signed == name {
			return true
		}
	}
	return false
}

// checkHeadersSigned keeps the holder of a presigned URL from adding a header such as x-amz-copy-source.
func (c *Claim) checkHeadersSigned(headers message.Fields) error {
	for _, header := range headers {
		// A header signature covers the payload hash in any case. A URL's holder may add a hash, but not change the framing.
		isExempt := header.Name == PayloadHashHeader && (c.scheme == schemeV4Header || !strings.HasPrefix(header.Value, "STREAMING-"))
		mustBeSigned := header.Name == "host" || strings.HasPrefix(header.Name, "x-amz-") && !isExempt
		if mustBeSigned && !c.isHeaderSigned(header.Name) {
			return s3error.New(s3error.AccessDenied, "header %s is present but not signed", header.Name)
		}
	}
	return nil
}

// matchesV4Request also tries the canonical encoding of the path, because a proxy or browser may have changed the one
// that was signed. A "+" is a space, and must be signed as one: a client that signs it unescaped may mean a plus sign.
func (c *Claim) matchesV4Request(request *message.Request) bool {
	if !strings.Contains(request.RawPath, "+") && c.matchesV4Path(request, request.RawPath) {
		return true
	}
	canonicalPath := message.EscapePath(request.Path)
	return canonicalPath != request.RawPath && c.matchesV4Path(request, canonicalPath)
}

func (c *Claim) matchesV4Path(request *message.Request, path string) bool {
	text := make([]byte, 0, 1024)
	text = appendLines(text, request.Method, path)
	text = append(appendCanonicalQuery(text, request.Query), '\n')
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		text = append(append(text, name...), ':')
		text = append(appendCollapsed(text, request.Headers.Get(name)), '\n')
	}
	text = appendLines(text, "", c.signedHeaders)
	if c.scheme == schemeV4Header || c.isHeaderSigned(PayloadHashHeader) {
		text = append(text, request.Headers.Get(PayloadHashHeader)...)
	} else {
		text = append(text, cmp.Or(request.Query.Get("X-Amz-Content-Sha256"), UnsignedPayload)...)
	}
	digest := sha256.Sum256(text)
	text = hex.AppendEncode(appendLines(text[:0], v4Algorithm, c.timestamp, c.scope), digest[:])
	return c.key.matchesSignature(text, c.signature)
}

func appendLines(text []byte, lines ...string) []byte {
	for _, line := range lines {
		text = append(append(text, line...), '\n')
	}
	return text
}

// appendCollapsed appends value with each run of blanks replaced by one space.
func appendCollapsed(text []byte, value string) []byte {
	if !strings.Contains(value, "  ") && !strings.Contains(value, "\t") {
		return append(text, value...)
	}
	words := strings.FieldsFunc(value, func(c rune) bool { return c == ' ' || c == '\t' })
	return append(text, strings.Join(words, " ")...)
}

func appendCanonicalQuery(text []byte, query message.Fields) []byte {
	if len(query) == 0 {
		return text
	}
	escape := func(value string) string { return string(message.AppendEscaped(make([]byte, 0, 128), value, false)) }
	escaped := make(message.Fields, 0, 12)
	for _, parameter := range query {
		if parameter.Name != "X-Amz-Signature" {
			escaped = append(escaped, message.Field{Name: escape(parameter.Name), Value: escape(parameter.Value)})
		}
	}
	slices.SortFunc(escaped, func(a, b message.Field) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
	for index, parameter := range escaped {
		if index > 0 {
			text = append(text, '&')
		}
		text = append(append(append(text, parameter.Name...), '='), parameter.Value...)
	}
	return text
}

// ChunkVerifier checks the chain of signatures in an aws-chunked body.
type ChunkVerifier struct {
	claim Claim // Its signature is the latest in the chain.
}

// NewChunkVerifier returns the verifier of the body that follows a verified claim, or nil unless that is of version 4.
func (c *Claim) NewChunkVerifier() *ChunkVerifier {
	if c.key == nil {
		return nil
	}
	return &ChunkVerifier{claim: *c}
}

// VerifyChunk checks the signature of the next chunk, whose data has the SHA-256 digest.
func (v *ChunkVerifier) VerifyChunk(digest []byte, signature string) error {
	return v.verifyNext(v4Algorithm+"-PAYLOAD", EmptyPayloadHash+"\n", digest, signature)
}

// VerifyTrailers checks the signature of the trailers that follow the last chunk.
func (v *ChunkVerifier) VerifyTrailers(trailers message.Fields, signature string) error {
	var text []byte
	for _, trailer := range trailers {
		text = appendLines(text, trailer.Name+":"+trailer.Value)
	}
	digest := sha256.Sum256(text)
	return v.verifyNext(v4Algorithm+"-TRAILER", "", digest[:], signature)
}

func (v *ChunkVerifier) verifyNext(algorithm, headersHash string, digest []byte, signature string) error {
	text := appendLines(make([]byte, 0, 384), algorithm, v.claim.timestamp, v.claim.scope, v.claim.signature)
	if !v.claim.key.matchesSignature(hex.AppendEncode(append(text, headersHash...), digest), signature) {
		return s3error.New(s3error.SignatureDoesNotMatch, "the signature of a chunk or trailer does not match its content")
	}
	v.claim.signature = signature
	return nil
}
