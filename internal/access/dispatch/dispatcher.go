// Package dispatch is the core of every client: it caches bucket configs, chooses a node for each request, and follows
// redirects, hedges and retries.
//
// Errors are *wire.Status, except those of a caller's own io.Reader, io.Writer or callback. Only a write returns
// CodeOutcomeUnknown; after any other code, nothing was stored.
package dispatch

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/flow/congestion"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/flow/retry"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 3 * time.Second

// Options configure a Dispatcher. Transport and one of Seeds and Lookup are required.
type Options struct {
	Transport rpc.Transport
	// Seeds are addresses of nodes that answer lookups. The slice is not copied or modified.
	Seeds []string
	// Clock selects the open windows. The default is time.Now.
	Clock clock.Clock
	// Timeout bounds each operation or chunk, retries included. It does not run while a chunk is in transit on a slow link.
	Timeout time.Duration
	// QueueingAllowance is the queueing delay above which the dispatcher limits its reads and token requests in flight
	// to a bucket. The default is 200 ms.
	QueueingAllowance time.Duration
	// ConnectionLimit is the size of the transport's pool. A dispatcher connected to that many nodes lets one of them
	// forward a request rather than connect to a source, and so does one that seldom uses the bucket. With 0, a
	// dispatcher always connects.
	ConnectionLimit int
	// Congestion limits hedges and dials while answers are late. Dispatchers that reach one cluster over one route should
	// share it. By default, each has its own.
	Congestion *congestion.Controller
	// LocalAddress is the address of the calling node, which is preferred when it is a source. A dispatcher that
	// belongs to a node sends only to sources and cache nodes.
	LocalAddress string
	// Lookup replaces MethodLookup. Nodes set it.
	Lookup func(context.Context, wire.LookupRequest) (*routing.Config, error)
	// GetKnownRoot returns the newest root called name that Lookup knows, or nil, and does not block. Only EvictDeletedBuckets requires it.
	GetKnownRoot func(name string) *routing.Config

	// PinConfig returns the config from which a request starts, if that covers its key; redirects hold for that request only. Load tests use it
	// to keep a client stale.
	PinConfig func(newest *routing.Config) *routing.Config
	// IsBackoffDisabled retries at once, without a budget, and ignores retry-after and hints that forbid hedging. It
	// gains nothing and multiplies the load on a busy cluster; load tests turn it on to check that servers withstand
	// that. See journal/designs/connection-fan-out.md.
	IsBackoffDisabled bool
	// OnAttempt is called when a request on the wire ends, which may be after its operation has returned. It may be
	// called concurrently and must not block.
	OnAttempt func(Attempt)
}

// Attempt describes one request on the wire.
type Attempt struct {
	Address       string
	Method        rpc.Method
	Bucket        string
	PartitionID   routing.PartitionID
	Key           string // "" unless the request names a key.
	ConfigVersion uint64 // The version that the request named.
	Number        int    // 0 for the first attempt of a request.
	IsHedge       bool   // Another attempt of the same request was outstanding.
	IsForwarded   bool   // Address is a cache node or a forwarder, not a source of the named config.
	StartedAt     time.Time
	Status        *wire.Status // nil if there was no answer.
	Err           error        // The transport's error if Status is nil.
}

// Dispatcher holds the state of one logical client. It is safe for concurrent use, and runs no goroutine while idle.
type Dispatcher struct {
	options         Options
	buckets         sync.Map // Bucket name to *bucketState.
	servers         sync.Map // Address to *server.
	connections     connectionList
	silentNodes     silentNodes
	lookups         lookupGroup
	prefetch        prefetchState
	namedRequests   usageMeter
	budget          retry.Budget
	dialBudget      handshake.DialBudget
	writeAffinities writeAffinities
	nextHedgeDialAt atomicTime
	estimates       [requestClassCount]health.Estimate
	hedgeBudgets    [classGetChunk]health.HedgeBudget
	// hotEstimates are for buckets with cache nodes, whose rounds must not delay the hedges of other buckets.
	hotEstimates       [requestClassCount]health.Estimate
	links              map[rpc.Method]*linkState
	linkSaturatedUntil atomicTime // Bodies are hedged late until then.
	nextHedgeProbeAt   atomicTime
	isProbingLink      atomic.Bool
	changeWaitCount    atomic.Int32
	rankSeed           maphash.Seed
	voteLatency        voteLatency
	readCache          atomic.Pointer[ReadCache]
}

// New returns a Dispatcher. It sends nothing until the first operation.
func New(options Options) *Dispatcher {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.QueueingAllowance = cmp.Or(options.QueueingAllowance, defaultQueueingAllowance)
	if options.Congestion == nil {
		options.Congestion = new(congestion.Controller)
	}
	if options.Clock == nil {
		options.Clock = time.Now
	}
	return &Dispatcher{options: options, links: createLinks(&options), rankSeed: maphash.MakeSeed()}
}

// computeDeadline returns the time at which an operation that starts now ends.
func (d *Dispatcher) computeDeadline(ctx context.Context) time.Time {
	return d.computeDeadlineSince(ctx, time.Now())
}

func (d *Dispatcher) computeDeadlineSince(ctx context.Context, start time.Time) time.Time {
	deadline := start.Add(d.options.Timeout)
	if callerDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callerDeadline.Before(deadline) {
		return callerDeadline
	}
	return deadline
}

// sendSingleAttempt sends request without hedges or retries, and reports it to Options.OnAttempt. It does not block. If
// the node answers, it decodes reply, which may be nil, and passes the answer's error to handleAnswer.
func (d *Dispatcher) sendSingleAttempt(attempt Attempt, request rpc.Request, reply wire.Message, handleAnswer func(error)) {
	attempt.Method = request.Method
	d.options.Transport.Send(attempt.Address, request, func(response rpc.Response, err error) {
		if attempt.Err = err; err == nil {
			if attempt.Status, err = wire.DecodeResponse(response, reply); !response.IsLocal {
				handleAnswer(err)
			}
		}
		if d.options.OnAttempt != nil {
			d.options.OnAttempt(attempt)
		}
	})
}

// Inspect asks the node at address about its own copy of a bucket.
func Inspect(ctx context.Context, transport rpc.Transport, address string, request wire.InspectRequest) (*wire.InspectReply, error) {
	const inspectTimeout = 10 * time.Second
	response, err := wire.Call(ctx, transport, address, rpc.Request{
		Method: wire.MethodInspect, Header: wire.Encode(&request), Timeout: inspectTimeout, IsBulk: request.Limit > 0})
	if err != nil {
		return nil, convertTransportError(address, err)
	}
	reply := new(wire.InspectReply)
	if _, err := wire.DecodeResponse(response, reply); err != nil {
		return nil, err
	}
	return reply, nil
}

// GetLocalAddress returns Options.LocalAddress.
func (d *Dispatcher) GetLocalAddress() string { return d.options.LocalAddress }
