package s3import

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// ErrNotFound means that the source has no object with the key.
var ErrNotFound = errors.New("the source has no such key")

// SourceObject describes an object of a Source. A listing sets only Key and Size.
type SourceObject struct {
	Key        string
	Size       int64
	ETag       string // Without quotes.
	ModifiedAt time.Time
	Attributes []object.Attribute
	// IsETagOpaque means that the ETag is no MD5, whatever its form, because of the object's encryption.
	IsETagOpaque bool
}

// Source is a bucket of another store. It is safe for concurrent use.
type Source interface {
	// ListObjects yields the objects after startAfter, and ends after an error.
	ListObjects(ctx context.Context, startAfter string) iter.Seq2[SourceObject, error]
	// DescribeObject may return ErrNotFound.
	DescribeObject(ctx context.Context, key string) (*SourceObject, error)
	// GetPartSize returns the size of a part of a multipart object, or 0 if the store does not tell it.
	GetPartSize(ctx context.Context, described *SourceObject, partNumber int) (int64, error)
	// OpenObject returns the body from offset on. It fails if the object has changed.
	OpenObject(ctx context.Context, described *SourceObject, offset int64) (io.ReadCloser, error)
}

// Connector returns the Source that source names. It sends nothing.
type Connector func(source *adminapi.ImportSource) (Source, error)

// NewS3Connector returns a Connector whose sources share their HTTP connections.
func NewS3Connector() Connector {
	// A compressed transfer would replace the bytes of an object with a Content-Encoding.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableCompression: true, MaxIdleConnsPerHost: 2 * maxObjectCount,
		IdleConnTimeout: time.Minute, TLSHandshakeTimeout: sourceTimeout, ResponseHeaderTimeout: sourceTimeout}
	return func(source *adminapi.ImportSource) (Source, error) {
		endpoint, err := url.Parse(source.Endpoint)
		if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
			strings.TrimSuffix(source.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host {
			return nil, errors.New("the endpoint must be http://HOST[:PORT] or https://HOST[:PORT], without a user, a path or a query")
		}
		client, err := minio.NewCore(endpoint.Host, &minio.Options{Secure: endpoint.Scheme == "https", Region: source.Region, MaxRetries: 1,
			Transport: headerRecorder{blankKeyRestorer{transport, source}}, Creds: credentials.NewStaticV4(source.AccessKey, source.SecretKey, source.SessionToken)})
		return &s3Source{client, source.Bucket}, err
	}
}

// headerRecorder copies the headers of a response to the *http.Header under headerKey in its request's context. The library
// would decode the metadata, and it rejects an Expires that is no date, such as "0". So it does not get that header.
type headerRecorder struct{ transport http.RoundTripper }

type headerKey struct{}

// RoundTrip implements http.RoundTripper.
func (r headerRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if recorded, isSet := request.Context().Value(headerKey{}).(*http.Header); isSet {
		*recorded = response.Header.Clone()
	}
	response.Header.Del("Expires")
	return response, nil
}

type s3Source struct {
	client *minio.Core
	bucket string
}

// ListObjects implements Source.
func (s *s3Source) ListObjects(ctx context.Context, startAfter string) iter.Seq2[SourceObject, error] {
	return func(yield func(SourceObject, error) bool) {
		for listed := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Recursive: true, StartAfter: startAfter}) {
			if !yield(SourceObject{Key: listed.Key, Size: listed.Size}, listed.Err) || listed.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The library then ends the listing without an error.
			yield(SourceObject{}, ctx.Err())
		}
	}
}

// contentHeaders are those that an object keeps, besides its user metadata.
var contentHeaders = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

// DescribeObject implements Source.
func (s *s3Source) DescribeObject(ctx context.Context, key string) (*SourceObject, error) {
	var headers http.Header
	ctx, objectName := substituteBlankKey(ctx, key)
	info, err := s.client.StatObject(context.WithValue(ctx, headerKey{}, &headers), s.bucket, objectName, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	described := &SourceObject{Key: key, Size: info.Size, ETag: info.ETag, ModifiedAt: info.LastModified,
		IsETagOpaque: strings.HasPrefix(headers.Get("x-amz-server-side-encryption"), "aws:kms")}
	for _, header := range slices.Sorted(maps.Keys(headers)) {
		if name := strings.ToLower(header); strings.HasPrefix(name, "x-amz-meta-") || slices.Contains(contentHeaders, name) {
			described.Attributes = append(described.Attributes, object.Attribute{Name: name, Value: strings.Join(headers[header], ",")})
		}
	}
	if info.UserTagCount == 0 {
		return described, nil
	}
	var encoded string
	tags, err := s.client.GetObjectTagging(ctx, s.bucket, objectName, minio.GetObjectTaggingOptions{})
	if err == nil {
		encoded, err = object.EncodeTags(tags.ToMap())
	}
	if err != nil {
		return nil, fmt.Errorf("read the tags: %w", err)
	}
	described.Attributes = object.SetAttribute(described.Attributes, object.TagsAttribute, encoded)
	return described, nil
}

// GetPartSize implements Source.
func (s *s3Source) GetPartSize(ctx context.Context, described *SourceObject, partNumber int) (int64, error) {
	ctx, objectName := substituteBlankKey(ctx, described.Key)
	info, err := s.client.StatObject(ctx, s.bucket, objectName, minio.StatObjectOptions{PartNumber: partNumber})
	if err == nil && info.Size == described.Size { // SeaweedFS heeds the part's number only in a GET.
		var body io.ReadCloser
		if body, info, _, err = s.client.GetObject(ctx, s.bucket, objectName, minio.GetObjectOptions{PartNumber: partNumber}); err == nil {
			err = body.Close()
		}
	}
	if slices.Contains([]int{http.StatusBadRequest, http.StatusRequestedRangeNotSatisfiable, http.StatusNotImplemented}, minio.ToErrorResponse(err).StatusCode) {
		return 0, nil
	}
	return info.Size, err
}

// OpenObject implements Source.
func (s *s3Source) OpenObject(ctx context.Context, described *SourceObject, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	ctx, objectName := substituteBlankKey(ctx, described.Key)
	body, info, _, err := s.client.GetObject(ctx, s.bucket, objectName, options)
	if err != nil {
		return nil, err
	}
	if info.ETag != described.ETag || info.Size >= 0 && info.Size != described.Size-offset {
		return nil, errors.Join(fmt.Errorf("the source has sent %d bytes with ETag %s, expected %d with ETag %s", info.Size, info.ETag, described.Size-offset, described.ETag), body.Close())
	}
	return body, nil
}
