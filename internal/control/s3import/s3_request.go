package s3import

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/outbound"
)

// The library locates the bucket and signs. Its operations are not used: they take any XML for a listing and any 404 for an absent
// key, hide a response's status, and refuse keys, tags and headers that S3 allows.

const (
	maxDocumentBytes = 32 << 20
	maxErrorBytes    = 64 << 10
	emptyBodySHA256  = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// NewS3Connector returns a Connector whose sources share their HTTP connections, and keep up to maxIdleCount idle ones.
func NewS3Connector(maxIdleCount int) Connector {
	transport := outbound.NewTransport(sourceTimeout)
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleCount, maxIdleCount
	return func(source *adminapi.ImportSource) (Source, error) {
		endpoint, err := url.Parse(source.Endpoint)
		if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
			strings.TrimSuffix(source.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host {
			return nil, errors.New("the endpoint must be http://HOST[:PORT] or https://HOST[:PORT], without a user, a path or a query")
		}
		return &s3Source{options: *source, endpoint: endpoint, transport: transport}, nil
	}
}

// s3Source implements Source with the S3 protocol.
type s3Source struct {
	options   adminapi.ImportSource
	endpoint  *url.URL
	transport http.RoundTripper
	location  atomic.Pointer[bucketLocation] // It is nil until the next request has located the bucket.
}

type bucketLocation struct {
	url    url.URL // Its path ends with a slash.
	region string
}

// locateBucket returns the bucket's region, and its URL with the host and the addressing style that the library knows for the store.
func (s *s3Source) locateBucket(ctx context.Context) (*bucketLocation, error) {
	if known := s.location.Load(); known != nil {
		return known, nil
	}
	options := minio.Options{Secure: s.endpoint.Scheme == "https", Region: s.options.Region, MaxRetries: 1, Transport: s.transport,
		Creds: credentials.NewStaticV4(s.options.AccessKey, s.options.SecretKey, s.options.SessionToken)}
	client, err := minio.New(s.endpoint.Host, &options)
	if err != nil {
		return nil, err
	} else if options.Region, err = client.GetBucketLocation(ctx, s.options.Bucket); err != nil {
		return nil, err
	}
	// The library exposes a URL only by presigning it. That sends nothing, and needs some credential.
	const placeholder = "_"
	options.Creds = credentials.NewStaticV4(placeholder, placeholder, "")
	if client, err = minio.New(s.endpoint.Host, &options); err != nil {
		return nil, err
	}
	presigned, err := client.PresignedGetObject(ctx, s.options.Bucket, placeholder, time.Minute, nil)
	if err != nil {
		return nil, err
	}
	located := &bucketLocation{url.URL{Scheme: presigned.Scheme, Host: presigned.Host, Path: strings.TrimSuffix(presigned.Path, placeholder)}, options.Region}
	s.location.Store(located)
	return located, nil
}

// responseError is a response with a status other than 200 and 206. Code is "" unless its body is an error document of S3.
type responseError struct {
	XMLName       xml.Name `xml:"Error"`
	Code, Message string
	status        int
}

func (e *responseError) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("the source has answered with status %d", e.status)
	}
	return fmt.Sprintf("the source has answered with status %d and code %.100s: %.300s", e.status, e.Code, e.Message)
}

// sendRequest requests key, or the bucket if that is "". header may be nil. It returns a response with status 200 or 206, whose
// body the caller must close.
func (s *s3Source) sendRequest(ctx context.Context, method, key string, query url.Values, header http.Header) (*http.Response, error) {
	location, err := s.locateBucket(ctx)
	if err != nil {
		return nil, err
	}
	target := location.url
	target.Path += key
	target.RawPath, target.RawQuery = s3utils.EncodePath(target.Path), s3utils.QueryEncode(query)
	request, err := http.NewRequestWithContext(ctx, method, target.String(), nil)
	if err != nil {
		return nil, err
	} else if header != nil {
		request.Header = header
	}
	request.Header.Set("X-Amz-Content-Sha256", emptyBodySHA256)
	response, err := s.transport.RoundTrip(signer.SignV4(*request, s.options.AccessKey, s.options.SecretKey, s.options.SessionToken, location.region))
	if err != nil || response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response, err
	}
	defer response.Body.Close()
	failure := &responseError{status: response.StatusCode}
	_ = xml.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(failure) // Any other body leaves Code empty.
	if failure.status == http.StatusMovedPermanently || failure.Code == "AuthorizationHeaderMalformed" {
		s.location.Store(nil) // The library takes a proxy's page for the default region.
	}
	return nil, failure
}

// decodeDocument fails unless the body of response is complete, and has the root element in the XMLName of document.
func decodeDocument(response *http.Response, document any) error {
	encoded, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err != nil {
		return err
	} else if err := xml.Unmarshal(encoded, document); err != nil {
		return fmt.Errorf("the source's response is no valid document of S3: %w", err)
	}
	return nil
}
