// Package metrics measures one server for Prometheus and for the console. The number of series is bounded: no label names
// a key, a client or another node, and only a fixed number of buckets are named.
package metrics

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const namespace = "reelstore"

// kind groups operations whose latencies are comparable.
type kind int

const (
	kindRead kind = iota
	kindWrite
	kindOther
	kindCount
)

var kindNames = [kindCount]string{"read", "write", "other"}

// Protocols. A forwarded request comes from another node, on behalf of a client or for itself.
const (
	protocolNative = iota
	protocolS3
	protocolForwarded
	protocolCount
)

var protocolNames = [protocolCount]string{"native", "s3", "forwarded"}

// clientMethods is indexed by method. Index 0 stands for every method that does not exist.
var clientMethods = [...]struct {
	name string
	kind kind
}{
	0:                     {"unknown", kindOther},
	wire.MethodLookup:     {"lookup", kindOther},
	wire.MethodGet:        {"get", kindRead},
	wire.MethodGetChunk:   {"get_chunk", kindRead},
	wire.MethodPutChunk:   {"put_chunk", kindWrite},
	wire.MethodToken:      {"token", kindOther},
	wire.MethodPut:        {"put", kindWrite},
	wire.MethodList:       {"list", kindRead},
	wire.MethodInspect:    {"inspect", kindOther},
	wire.MethodAdmin:      {"admin", kindOther},
	wire.MethodGetBatch:   {"get_batch", kindRead},
	wire.MethodPing:       {"ping", kindOther},
	wire.MethodPrefetch:   {"prefetch", kindOther},
	wire.MethodRenewBlob:  {"renew_blob", kindOther},
	wire.MethodChunkToken: {"chunk_token", kindOther},
	wire.MethodWatch:      {"watch", kindOther},
	wire.MethodExport:     {"export", kindOther},
	wire.MethodListRows:   {"list_rows", kindOther},
	wire.MethodImport:     {"import", kindOther},
	wire.MethodReadVote:   {"read_vote", kindOther},
	wire.MethodChangeWait: {"change_wait", kindOther},

	wire.MethodGetVersion:    {"get_version", kindRead},
	wire.MethodChangeVersion: {"change_version", kindWrite},
}

// latencyBounds run from 50 µs to 13 s.
var latencyBounds = prometheus.ExponentialBuckets(50e-6, 2, 19)

// Requests counts and times the requests of clients. It is a prometheus.Collector.
type Requests struct {
	Buckets BucketSampler

	counts    *prometheus.CounterVec
	durations *prometheus.HistogramVec
	// The request path indexes these arrays instead of hashing labels.
	histograms [protocolCount][kindCount]prometheus.Histogram
	counters   [protocolCount][len(clientMethods)][wire.CodeCount]atomic.Pointer[prometheus.Counter]
	errorCount atomic.Uint64 // Of native and S3 requests.
}

// NewRequests returns a collector with no requests.
func NewRequests() *Requests {
	r := &Requests{
		counts: prometheus.NewCounterVec(prometheus.CounterOpts{Namespace: namespace, Name: "requests_total",
			Help: "Answered requests. The outcome is ok, client_error, overloaded or server_error."},
			[]string{"protocol", "operation", "code", "outcome"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{Namespace: namespace, Name: "request_duration_seconds",
			Help: "Time from the arrival of an admitted request to its response.", Buckets: latencyBounds},
			[]string{"protocol", "kind"}),
	}
	for protocol, protocolName := range protocolNames {
		for index, kindName := range kindNames {
			r.histograms[protocol][index] = r.durations.WithLabelValues(protocolName, kindName).(prometheus.Histogram)
		}
	}
	return r
}

// Describe implements prometheus.Collector.
func (r *Requests) Describe(descriptions chan<- *prometheus.Desc) {
	r.counts.Describe(descriptions)
	r.durations.Describe(descriptions)
}

// Collect implements prometheus.Collector.
func (r *Requests) Collect(metrics chan<- prometheus.Metric) {
	r.counts.Collect(metrics)
	r.durations.Collect(metrics)
}

// ObserveCall records the response to a call of a client method.
func (r *Requests) ObserveCall(method rpc.Method, isFromPeer bool, responseHeader []byte, duration time.Duration) {
	protocol, methodKind := r.countCall(method, isFromPeer, responseHeader)
	r.histograms[protocol][methodKind].Observe(duration.Seconds())
}

// ObserveRefusal records a call of a client method that was refused before it was read.
func (r *Requests) ObserveRefusal(method rpc.Method, isFromPeer bool, responseHeader []byte) {
	r.countCall(method, isFromPeer, responseHeader)
}

func (r *Requests) countCall(method rpc.Method, isFromPeer bool, responseHeader []byte) (protocol int, methodKind kind) {
	if isFromPeer {
		protocol = protocolForwarded
	}
	if int(method) >= len(clientMethods) {
		method = 0
	}
	code := peekCode(responseHeader)
	outcome := classifyCode(code)
	slot := &r.counters[protocol][method][code]
	if slot.Load() == nil {
		slot.Store(new(r.counts.WithLabelValues(protocolNames[protocol], clientMethods[method].name, code.String(), outcome)))
	}
	(*slot.Load()).Inc()
	if !isFromPeer {
		r.countError(outcome)
	}
	return protocol, clientMethods[method].kind
}

// ObserveS3Request records an S3 request. operation is the name of an S3 action, from a fixed set. isOverloaded tells
// SlowDown from the other causes of status 503, such as a missing quorum.
func (r *Requests) ObserveS3Request(operation string, statusCode int, isOverloaded bool, duration time.Duration) {
	outcome := classifyHTTPStatus(statusCode, isOverloaded)
	r.counts.WithLabelValues(protocolNames[protocolS3], operation, strconv.Itoa(statusCode), outcome).Inc()
	r.countError(outcome)
	if outcome != outcomeOverloaded {
		r.histograms[protocolS3][classifyS3Operation(operation)].Observe(duration.Seconds())
	}
}

func (r *Requests) countError(outcome string) {
	if outcome == outcomeOverloaded || outcome == outcomeServerError {
		r.errorCount.Add(1)
	}
}

// peekCode returns the code of the wire.Status that starts header, without decoding the rest.
func peekCode(header []byte) wire.Code {
	_, rest, err := msgp.ReadArrayHeaderBytes(header)
	if err != nil {
		return wire.CodeInternal
	}
	code, _, err := msgp.ReadUint8Bytes(rest)
	if err != nil || wire.Code(code) >= wire.CodeCount {
		return wire.CodeInternal
	}
	return wire.Code(code)
}
