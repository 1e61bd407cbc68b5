// Package frontend serves the client methods of the binary protocol. It validates and authorizes a request, passes it
// to the coordinator or forwards it to a source, and attaches a newer config and hints to the reply.
package frontend

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/serving/hotcache"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Options connect a Frontend to its node.
type Options struct {
	NodeID      routing.NodeID
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Replicas    *replica.Registry
	AuditLog    *audit.Log // May be nil.
	// Dispatcher forwards requests. New installs the read cache in it, so that the S3 gateway uses the cache too.
	Dispatcher *dispatch.Dispatcher
	Admission  interface {
		GetLoad() uint8
		ShouldDelayHedges() bool
	}
	IsCrowded func() bool // See wire.Hints.
	// Meter counts each client request once: a read on the node whose cache takes it, and any other on its source. It may be nil.
	Meter *keysample.Meter
	// Health holds the node's measurements of its peers.
	Health *health.Tracker
	// CacheBytes bounds the bodies that the node keeps for other nodes' buckets. 0 selects hotcache.DefaultCapacity.
	CacheBytes int64
	Logger     *slog.Logger
}

// Frontend holds the handlers of one node.
type Frontend struct {
	options        Options
	cache          *hotcache.Cache
	balancer       *hotcache.Balancer
	refreshLimiter *rate.Limiter
	slowReports    slowReports
	steal          stealGauge
	openBlobs      openBlobTable

	plainBlobIDDeadline atomic.Pointer[time.Time] // See plainBlobIDTimeout.
}

// New returns a Frontend.
func New(options Options) *Frontend {
	f := &Frontend{options: options, refreshLimiter: rate.NewLimiter(refreshRate, refreshBurst)}
	f.cache = hotcache.NewCache(options.Dispatcher, f.isHot, cmp.Or(options.CacheBytes, hotcache.DefaultCapacity))
	f.cache.Meter = options.Meter
	options.Dispatcher.SetReadCache(readCache{f.cache, f})
	balancerOptions := hotcache.BalancerOptions{NodeID: options.NodeID, Address: options.Dispatcher.GetLocalAddress(), Transport: options.Coordinator.Caller.Transport,
		Logger: options.Logger, GetConfig: options.Directory.GetConfig, ListNodes: f.listUsableNodes, GetQueueLoad: options.Admission.GetLoad}
	balancerOptions.SetWriteDelay = func(delay time.Duration) {
		options.Coordinator.Caller.EventLoop.SetCoalescing(rpc.Coalescing{Delay: delay, Methods: []rpc.Method{wire.MethodToken, wire.MethodPut, wire.MethodReplicate}})
	}
	f.balancer = hotcache.NewBalancer(balancerOptions)
	return f
}

// Register adds the handlers of the methods from wire.MethodLookup to wire.MethodList, and those of the balancer.
func (f *Frontend) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodLookup, f.serveLookup)
	wire.Register(mux, wire.MethodPrefetch, f.servePrefetch)
	wire.Register(mux, wire.MethodGet, resolveTarget(f, f.serveGet))
	mux.RegisterNonBlocking(wire.MethodGet, f.tryServeGet)
	wire.Register(mux, wire.MethodGetChunk, resolveTarget(f, f.serveMaskedChunk))
	wire.Register(mux, wire.MethodChunkToken, f.serveChunkToken)
	wire.Register(mux, wire.MethodPutChunk, f.servePutChunk)
	wire.Register(mux, wire.MethodRenewBlob, f.serveRenewBlob)
	wire.Register(mux, wire.MethodToken, resolveTarget(f, f.serveToken))
	mux.RegisterNonBlocking(wire.MethodToken, f.tryServeToken)
	wire.Register(mux, wire.MethodPut, resolveTarget(f, f.serveAuditedPut))
	mux.RegisterNonBlocking(wire.MethodPut, f.tryServePut)
	wire.Register(mux, wire.MethodList, resolveTarget(f, f.serveList))
	wire.Register(mux, wire.MethodGetVersion, f.serveGetVersion)
	wire.Register(mux, wire.MethodChangeVersion, f.serveChangeVersion)
	wire.Register(mux, wire.MethodExport, f.serveExport)
	wire.Register(mux, wire.MethodListRows, f.serveListRows)
	wire.Register(mux, wire.MethodImport, f.serveImport)
	wire.Register(mux, wire.MethodGetBatch, f.serveGetBatch)
	mux.RegisterNonBlocking(wire.MethodGetBatch, f.tryServeGetBatch)
	wire.Register(mux, wire.MethodGetHotBatch, f.serveGetBatch)
	mux.RegisterNonBlocking(wire.MethodPing, func(call *rpc.Call, _ func(*rpc.Call)) bool {
		call.Respond(wire.EncodeResponse(new(wire.Reply), f.slowReports.checkSpeed()))
		return true
	})
	wire.Register(mux, wire.MethodReportSlow, f.slowReports.serveReport)
	f.balancer.Register(mux)
	f.registerWatch(mux)
}

func (f *Frontend) listUsableNodes() []string {
	var nodes []string
	for _, record := range directory.SelectDataNodes(f.options.Directory.Nodes.List(), f.options.Directory.GetSystemConfig()) {
		nodes = append(nodes, record.Address)
	}
	return nodes
}
