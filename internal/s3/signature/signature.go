// Package signature verifies AWS signatures of versions 4 and 2 in headers, URLs, forms and chunked bodies.
package signature

import (
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const (
	maxClockSkew       = auth.MaxClockSkew
	maxPresignedExpiry = 7 * 24 * time.Hour
)

type scheme uint8

const (
	schemeAnonymous scheme = iota
	schemeV4Header
	schemeV4Query
	schemeV4Form
	schemeV2Header
	schemeV2Query
	schemeV2Form
)

// Claim is what a request states about its sender. It is not trustworthy until Verifier.Verify has accepted it.
type Claim struct {
	AccessKey string // "" if the request is anonymous.

	scheme        scheme
	signature     string
	timestamp     string // As it appears in the string to sign.
	scope         string // date/region/s3/aws4_request
	signedHeaders string
	policy        string
	key           *signingKey // Set by Verify.
	signedAt      time.Time   // Only for a signature in the headers.
}

// ParseClaim extracts the claim of request and checks that it is valid at now.
func ParseClaim(request *message.Request, now time.Time) (Claim, error) {
	authorization, hasHeader := request.Headers.Lookup("authorization")
	isV4Query := request.Query.Has("X-Amz-Algorithm") || request.Query.Has("X-Amz-Signature")
	isV2Query := request.Query.Has("AWSAccessKeyId")
	algorithm, parameters, _ := strings.Cut(authorization, " ")
	switch {
	case hasHeader && (isV4Query || isV2Query):
		return Claim{}, s3error.New(s3error.InvalidArgument, "the request has both an Authorization header and a signature in its query")
	case isV4Query:
		return parseV4Query(request.Query, now)
	case isV2Query:
		return parseV2Query(request.Query, now)
	case !hasHeader:
		return Claim{}, nil
	case algorithm == v4Algorithm:
		return parseV4Header(parameters, request.Headers, now)
	case algorithm == "AWS":
		return parseV2Header(parameters, request.Headers, now)
	case authorization == "":
		return Claim{}, s3error.New(s3error.AccessDenied, "the Authorization header is empty")
	}
	return Claim{}, s3error.New(s3error.InvalidArgument, "unsupported authorization type; expected %s", v4Algorithm)
}

// ParseFormClaim extracts the claim of a browser upload from its fields, which have lower-case names.
func ParseFormClaim(form message.Fields) (Claim, error) {
	claim := Claim{policy: form.Get("policy")}
	switch {
	case form.Has("x-amz-credential"):
		claim.scheme, claim.signature = schemeV4Form, form.Get("x-amz-signature")
		if form.Get("x-amz-algorithm") != v4Algorithm || !claim.parseCredential(form.Get("x-amz-credential")) {
			return Claim{}, s3error.New(s3error.InvalidArgument, "expected x-amz-algorithm %s and x-amz-credential %s", v4Algorithm, credentialSyntax)
		}
	case form.Has("awsaccesskeyid"):
		claim.scheme, claim.AccessKey, claim.signature = schemeV2Form, form.Get("awsaccesskeyid"), form.Get("signature")
	default:
		return Claim{}, s3error.New(s3error.AccessDenied, "the form has no x-amz-credential field; anonymous uploads are not allowed")
	}
	if claim.AccessKey == "" || claim.signature == "" || claim.policy == "" {
		return Claim{}, s3error.New(s3error.InvalidArgument, "the form must have an access key, a policy and a signature")
	}
	return claim, nil
}

// HasUnsignedQuery reports whether the holder of a presigned URL could have edited parameters such as a listing's prefix.
func (c *Claim) HasUnsignedQuery() bool { return c.scheme == schemeV2Query }

// IsPresignedV4 reports whether the claim is that of a URL with a version 4 signature.
func (c *Claim) IsPresignedV4() bool { return c.scheme == schemeV4Query }

// GetRegion returns the region that a version 4 signature names, or "".
func (c *Claim) GetRegion() string {
	_, region, _ := strings.Cut(strings.TrimSuffix(c.scope, v4ScopeSuffix), "/")
	return region
}

// Verifier checks claims. It caches signing keys, and is safe for concurrent use. The zero value is ready.
type Verifier struct {
	keys keyCache
}

// Verify checks that the holder of secret signed request. hostBucket is the bucket that the Host header names, or "".
func (v *Verifier) Verify(claim *Claim, secret string, request *message.Request, hostBucket string) error {
	isValid := false
	switch claim.scheme {
	case schemeV4Header, schemeV4Query:
		if err := claim.checkHeadersSigned(request.Headers[:request.SentHeaderCount]); err != nil {
			return err
		}
		if claim.isHeaderSigned("content-length") && !request.Headers.Has("content-length") && !request.Headers.Has("transfer-encoding") {
			request.SetHeader("content-length", "0") // A proxy may drop that header. The signature shows whether it was sent.
		}
		claim.key = v.keys.getKey(secret, claim.scope)
		isValid = claim.matchesV4Request(request)
	case schemeV4Form:
		isValid = v.keys.getKey(secret, claim.scope).matchesSignature([]byte(claim.policy), claim.signature)
	case schemeV2Header, schemeV2Query:
		if err := checkV2Unambiguous(request); err != nil {
			return err
		}
		isValid = claim.matchesV2Request(secret, request, hostBucket)
	case schemeV2Form:
		isValid = matchesV2(secret, claim.policy, claim.signature)
	}
	if !isValid {
		return s3error.New(s3error.SignatureDoesNotMatch, "the signature does not match the request; check the secret key and the signing method")
	}
	return nil
}

func checkClockSkew(signedAt, now time.Time) error {
	if now.Sub(signedAt).Abs() > maxClockSkew {
		return s3error.New(s3error.RequestTimeTooSkewed, "request time %s differs from server time %s by more than %v",
			signedAt.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339), maxClockSkew)
	}
	return nil
}

// parseHTTPDate accepts the date formats that signers send in Date and x-amz-date.
func parseHTTPDate(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC1123, time.RFC1123Z, V4TimeLayout} {
		if date, err := time.Parse(layout, text); err == nil && date.Unix() >= 0 {
			return date, nil
		}
	}
	return time.Time{}, s3error.New(s3error.AccessDenied, "authentication requires a valid Date or x-amz-date header")
}

// CheckLifetime limits a version 2 URL or a form, which states no time of signing, by the time that it has left.
func CheckLifetime(expiresAt, now time.Time) error {
	if expiresAt.Sub(now) > maxPresignedExpiry+maxClockSkew {
		return s3error.New(s3error.AccessDenied, "the signature expires at %s; its lifetime must not exceed %.0f seconds",
			expiresAt.UTC().Format(time.RFC3339), maxPresignedExpiry.Seconds())
	}
	return nil
}

var errExpired = s3error.New(s3error.AccessDenied, "Request has expired")
