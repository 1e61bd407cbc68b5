package driver

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// s3 speaks path-style S3 with Signature Version 4 and unsigned payloads.
type s3 struct {
	*httpClient
	signingKey atomic.Pointer[signingKey]
}

// signingKey is valid for one day.
type signingKey struct {
	scope string
	key   []byte
}

// s3Request is one call. query is in canonical form.
type s3Request struct {
	method, bucket, key, query string
	headerName, headerValue    string
	body                       []byte
}

func newS3(options HTTPOptions) (Driver, error) {
	client, err := newHTTPClient(options)
	return &s3{httpClient: client}, err
}

func (s *s3) CreateBucket(ctx context.Context, request adminapi.CreateBucketRequest) error {
	_, err := s.callAPI(ctx, s3Request{method: fasthttp.MethodPut, bucket: request.Name}, io.Discard)
	if err != nil && strings.Contains(err.Error(), "BucketAlready") {
		return nil
	}
	return err
}

func (s *s3) Get(ctx context.Context, bucket, key string, selected object.Range, sink io.Writer) ([16]byte, error) {
	request := s3Request{method: fasthttp.MethodGet, bucket: bucket, key: key}
	if selected.Length > 0 {
		request.headerName, request.headerValue = "Range", fmt.Sprintf("bytes=%d-%d", selected.Offset, selected.Offset+selected.Length-1)
	}
	return s.callAPI(ctx, request, sink)
}

func (s *s3) Put(ctx context.Context, bucket, key string, body []byte, condition wire.Condition) ([16]byte, error) {
	request := s3Request{method: fasthttp.MethodPut, bucket: bucket, key: key, body: body}
	switch condition.Kind {
	case wire.IfAbsent:
		request.headerName, request.headerValue = "If-None-Match", "*"
	case wire.IfETag:
		request.headerName, request.headerValue = "If-Match", `"`+condition.ETag+`"`
	}
	return s.callAPI(ctx, request, io.Discard)
}

func (s *s3) Delete(ctx context.Context, bucket, key string) error {
	_, err := s.callAPI(ctx, s3Request{method: fasthttp.MethodDelete, bucket: bucket, key: key}, io.Discard)
	return err
}

func (s *s3) List(ctx context.Context, bucket, prefix, startAfter string, limit int) (*wire.ListReply, error) {
	query := fmt.Sprintf("list-type=2&max-keys=%d&prefix=%s&start-after=%s", limit, escapeComponent(prefix), escapeComponent(startAfter))
	var document bytes.Buffer
	if _, err := s.callAPI(ctx, s3Request{method: fasthttp.MethodGet, bucket: bucket, query: query}, &document); err != nil {
		return nil, err
	}
	var page struct {
		IsTruncated bool
		Contents    []struct{ Key, ETag string }
	}
	if err := xml.Unmarshal(document.Bytes(), &page); err != nil {
		return nil, wire.NewError(wire.CodeInternal, "malformed listing of bucket %s: %v", bucket, err)
	}
	reply := &wire.ListReply{IsTruncated: page.IsTruncated}
	for _, item := range page.Contents {
		reply.Items = append(reply.Items, wire.ListItem{Key: item.Key, MD5: parseETag([]byte(item.ETag))})
	}
	return reply, nil
}

// callAPI writes the body of a successful response to sink, and returns the MD5 in its ETag.
func (s *s3) callAPI(ctx context.Context, call s3Request, sink io.Writer) ([16]byte, error) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	target, path := s.current.Load(), "/"+call.bucket
	if call.key != "" {
		path += "/" + strings.ReplaceAll(escapeComponent(call.key), "%2F", "/")
	}
	request.Header.SetMethod(call.method)
	request.SetRequestURI(target.scheme + "://" + target.host + path + "?" + call.query)
	request.SetBodyRaw(call.body)
	if call.headerName != "" {
		request.Header.Set(call.headerName, call.headerValue)
	}
	s.signRequest(&request.Header, call.method+"\n"+path+"\n"+call.query, target.host)
	s.options.OnRequest(call.bucket, call.key)
	if err := s.sendRequest(ctx, target, request, response); err != nil {
		return [16]byte{}, err
	}
	if response.StatusCode()/100 != 2 {
		return [16]byte{}, convertS3Error(response)
	}
	_, err := sink.Write(response.Body())
	return parseETag(response.Header.Peek("ETag")), err
}

// convertS3Error treats 503 and 507 as refusals, as docs/reference/s3.md promises, and other server errors as unknown outcomes.
func convertS3Error(response *fasthttp.Response) error {
	_, rest, _ := bytes.Cut(response.Body(), []byte("<Code>"))
	name, _, _ := bytes.Cut(rest, []byte("<"))
	code := wire.CodeInvalid
	switch status := response.StatusCode(); {
	case string(name) == "NoSuchKey":
		code = wire.CodeNotFound
	case string(name) == "NoSuchBucket":
		code = wire.CodeNoSuchBucket
	case status == fasthttp.StatusPreconditionFailed:
		code = wire.CodePreconditionFailed
	case status == fasthttp.StatusForbidden:
		code = wire.CodeDenied
	case string(name) == "SlowDown":
		code = wire.CodeOverloaded
	case status == fasthttp.StatusServiceUnavailable:
		code = wire.CodeUnavailable
	case status == fasthttp.StatusInsufficientStorage:
		code = wire.CodeDiskFull
	case status >= 500 && status != fasthttp.StatusNotImplemented, status == fasthttp.StatusConflict, status == fasthttp.StatusTooManyRequests:
		code = wire.CodeOutcomeUnknown
	}
	return wire.NewError(code, "HTTP %d %s", response.StatusCode(), name)
}

// signRequest sets the authentication headers. canonicalPrefix holds the method, the path and the query.
func (s *s3) signRequest(header *fasthttp.RequestHeader, canonicalPrefix, host string) {
	const signedHeaders, payloadHash = "host;x-amz-content-sha256;x-amz-date", "UNSIGNED-PAYLOAD"
	timestamp := time.Now().UTC().Format("20060102T150405Z")
	daily := s.signingKey.Load()
	if day := timestamp[:8]; daily == nil || !strings.HasPrefix(daily.scope, day) {
		daily = &signingKey{scope: day + "/" + s.options.Region + "/s3/aws4_request", key: []byte("AWS4" + s.options.SecretKey)}
		for part := range strings.SplitSeq(daily.scope, "/") {
			daily.key = computeHMAC(daily.key, part)
		}
		s.signingKey.Store(daily)
	}
	requestHash := sha256.Sum256([]byte(canonicalPrefix + "\nhost:" + host + "\nx-amz-content-sha256:" + payloadHash +
		"\nx-amz-date:" + timestamp + "\n\n" + signedHeaders + "\n" + payloadHash))
	signature := computeHMAC(daily.key, "AWS4-HMAC-SHA256\n"+timestamp+"\n"+daily.scope+"\n"+hex.EncodeToString(requestHash[:]))
	header.Set("X-Amz-Date", timestamp)
	header.Set("X-Amz-Content-Sha256", payloadHash)
	header.Set("Authorization", "AWS4-HMAC-SHA256 Credential="+s.options.AccessKey+"/"+daily.scope+", SignedHeaders="+signedHeaders+
		", Signature="+hex.EncodeToString(signature))
}

func computeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

func escapeComponent(text string) string {
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

// parseETag returns the MD5 in etag, or zeros if it is not one.
func parseETag(etag []byte) (md5 [16]byte) {
	if etag = bytes.Trim(etag, `"`); len(etag) == 2*len(md5) {
		if _, err := hex.Decode(md5[:], etag); err == nil {
			return md5
		}
	}
	return [16]byte{}
}
