// Package driver connects the load generator to a store. One Driver is one logical client, with its own connections.
//
// To add an HTTP API, implement Driver and pass its constructor to RegisterHTTP.
package driver

import (
	"context"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Driver performs operations for one logical client. It is safe for concurrent use.
//
// Errors are *wire.Status. A write that may have been stored fails with wire.CodeOutcomeUnknown, and a driver never
// repeats a write in a way that could store it twice. The caller retries failures for which IsRetryable holds.
type Driver interface {
	// CreateBucket succeeds if the bucket exists already. An HTTP API uses only request.Name.
	CreateBucket(ctx context.Context, request adminapi.CreateBucketRequest) error
	// Get writes the selected range of the body to sink, and returns the object's MD5, or zeros if the API has none.
	Get(ctx context.Context, bucket, key string, selected object.Range, sink io.Writer) (md5 [16]byte, err error)
	// Put returns the body's MD5 as listings will show it, or zeros.
	Put(ctx context.Context, bucket, key string, body []byte, condition wire.Condition) (md5 [16]byte, err error)
	Delete(ctx context.Context, bucket, key string) error
	// List returns one page, whose items need only Key and MD5.
	List(ctx context.Context, bucket, prefix, startAfter string, limit int) (*wire.ListReply, error)
	IsRetryable(err error) bool
	DropConnections()
	Close()
}

// HTTPOptions configure a driver for an HTTP API.
type HTTPOptions struct {
	Endpoints            []string // URLs. A client stays with one until a request to it fails.
	FirstEndpoint        int
	AccessKey, SecretKey string
	Region               string
	MaxConnections       int
	Timeout              time.Duration            // Of one request.
	OnRequest            func(bucket, key string) // Called for each request on the wire.
}

var httpConstructors = map[string]func(HTTPOptions) (Driver, error){"s3": newS3}

// RegisterHTTP adds a protocol. It must be called before any workload is validated or run.
func RegisterHTTP(protocol string, constructor func(HTTPOptions) (Driver, error)) {
	httpConstructors[protocol] = constructor
}

// ListHTTPProtocols returns the names that NewHTTP accepts.
func ListHTTPProtocols() []string { return slices.Sorted(maps.Keys(httpConstructors)) }

// NewHTTP returns a driver for protocol, which is one of ListHTTPProtocols.
func NewHTTP(protocol string, options HTTPOptions) (Driver, error) {
	return httpConstructors[protocol](options)
}
