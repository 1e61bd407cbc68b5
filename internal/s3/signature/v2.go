package signature

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// Version 2 is supported because boto3 presigns URLs and forms with it unless it is configured otherwise.

// maxUnixSeconds is the end of the year 9999. time.Unix overflows near math.MaxInt64.
const maxUnixSeconds = 253_402_300_799

// v2SignedParameters are the query parameters that a version 2 signature covers.
var v2SignedParameters = strings.Fields(`accelerate acl analytics cors delete inventory lifecycle location logging metrics
	notification object-lock partNumber policy replication requestPayment restore select select-type tagging torrent
	uploadId uploads versionId versioning versions website response-cache-control response-content-disposition
	response-content-encoding response-content-language response-content-type response-expires`)

func isV2SignedParameter(name string) bool { return slices.Contains(v2SignedParameters, name) }

// checkV2Unambiguous refuses a request whose string to sign could be that of another request. That string joins decoded
// values with line feeds and ampersands, and escapes neither.
func checkV2Unambiguous(request *message.Request) error {
	for _, field := range slices.Concat(request.Headers, request.Query) {
		isParameter := isV2SignedParameter(field.Name)
		isAmbiguous := (isParameter || message.IsAmazonHeader(field.Name)) && strings.Contains(field.Value, "\n")
		if _, rest, hasSeparator := strings.Cut(field.Value, "&"); isParameter && hasSeparator {
			for parameter := range strings.SplitSeq(rest, "&") {
				name, _, _ := strings.Cut(parameter, "=")
				isAmbiguous = isAmbiguous || isV2SignedParameter(name)
			}
		}
		if isAmbiguous {
			return s3error.New(s3error.AccessDenied, "the value of %s contains a separator of signature version 2; use version 4", field.Name)
		}
	}
	return nil
}

func parseV2Header(parameters string, headers message.Fields, now time.Time) (Claim, error) {
	claim := Claim{scheme: schemeV2Header}
	if claim.AccessKey, claim.signature, _ = strings.Cut(parameters, ":"); claim.AccessKey == "" || claim.signature == "" {
		return Claim{}, s3error.New(s3error.InvalidArgument, "expected the Authorization header AWS ACCESS_KEY:SIGNATURE")
	}
	date, hasAmzDate := headers.Lookup("x-amz-date")
	if !hasAmzDate {
		date = headers.Get("date")
		claim.timestamp = date
	}
	signedAt, err := parseHTTPDate(date)
	if err != nil {
		return Claim{}, err
	}
	claim.signedAt = signedAt
	return claim, checkClockSkew(signedAt, now)
}

func parseV2Query(query message.Fields, now time.Time) (Claim, error) {
	claim := Claim{scheme: schemeV2Query, AccessKey: query.Get("AWSAccessKeyId"), signature: query.Get("Signature"), timestamp: query.Get("Expires")}
	expiresAt, err := strconv.ParseInt(claim.timestamp, 10, 64)
	if err != nil || claim.AccessKey == "" || claim.signature == "" {
		return Claim{}, s3error.New(s3error.AccessDenied, "expected the query parameters AWSAccessKeyId, Signature and Expires")
	}
	if now.Unix() >= expiresAt {
		return Claim{}, errExpired
	}
	return claim, CheckLifetime(time.Unix(min(expiresAt, maxUnixSeconds), 0), now)
}

// matchesV2Request also tries "/bucket/" for the path "/bucket", which is what botocore signs.
func (c *Claim) matchesV2Request(secret string, request *message.Request, hostBucket string) bool {
	isBucketPath := hostBucket == "" && strings.Count(request.Path, "/") == 1
	return matchesV2(secret, c.formatV2StringToSign(request, hostBucket, false), c.signature) ||
		isBucketPath && matchesV2(secret, c.formatV2StringToSign(request, hostBucket, true), c.signature)
}

func (c *Claim) formatV2StringToSign(request *message.Request, hostBucket string, shouldAppendSlash bool) string {
	headers := request.Headers
	text := appendLines(nil, request.Method, headers.Get("content-md5"), headers.Get("content-type"), c.timestamp)
	for _, header := range selectSorted(headers, message.IsAmazonHeader) {
		text = appendLines(text, header.Name+":"+header.Value)
	}
	if hostBucket != "" {
		text = append(text, "/"+hostBucket...)
	}
	text = append(text, request.RawPath...)
	if shouldAppendSlash {
		text = append(text, '/')
	}
	separator := "?"
	for _, parameter := range selectSorted(request.Query, isV2SignedParameter) {
		text, separator = append(text, separator+parameter.Name...), "&"
		if parameter.Value != "" {
			text = append(text, "="+parameter.Value...)
		}
	}
	return string(text)
}

func selectSorted(fields message.Fields, isSelected func(name string) bool) message.Fields {
	selected := slices.DeleteFunc(slices.Clone(fields), func(field message.Field) bool { return !isSelected(field.Name) })
	slices.SortStableFunc(selected, func(a, b message.Field) int { return cmp.Compare(a.Name, b.Name) })
	return selected
}

func matchesV2(secret, text, signature string) bool {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(text))
	return hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature))
}
