package frontend

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A client with one connection hears only from that node, and neither can tell whose link or disk is slow. The node's
// peers can, so they tell it, and it tells its clients to leave. See journal/designs/slow-sources.md.

const (
	comparisonInterval = 500 * time.Millisecond
	slowReportLifetime = 2 * time.Second
	// A single reporter may have a bad path to this node only.
	minSlowReporterCount = 2
	// From maxSlowLoad on, requests are the likely cause. The handshakes of leaving clients would spread an overload.
	maxSlowLoad = 64
	// loadMemory exceeds the time for which peers go on reporting after the load has fallen.
	loadMemory = 6 * time.Second
	// A node declines the reports beyond those of maxSlowReporterCount peers, and all while it is loaded. Their senders then pause
	// for loadMemory, because the reports of a hundred peers would add a fifth to the packets of a saturated node.
	maxSlowReporterCount = 2 * minSlowReporterCount
)

var errReportDeclined = wire.NewError(wire.CodeAlreadyExists, "the node needs no further report that it is slow")

// slowReports holds what the peers have reported about this node.
type slowReports struct {
	mutex      sync.Mutex
	receivedAt map[string]time.Time // By reporter.
	isNodeSlow atomic.Bool
	isLoaded   atomic.Bool
	// pausedUntil holds, by node ID, when a peer that has declined a report may get the next one.
	pausedUntil sync.Map
}

func (r *slowReports) serveReport(_ context.Context, _ *rpc.Call, reporter *msgp.Raw) (wire.Reply, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.receivedAt == nil {
		r.receivedAt = map[string]time.Time{}
	}
	if _, isKnown := r.receivedAt[string(*reporter)]; r.isLoaded.Load() || !isKnown && len(r.receivedAt) >= maxSlowReporterCount {
		return wire.Reply{}, errReportDeclined
	}
	r.receivedAt[string(*reporter)] = time.Now()
	return wire.Reply{}, nil
}

// sendReport sends report to the node with nodeID, unless that has recently declined one.
func (r *slowReports) sendReport(transport rpc.Transport, nodeID routing.NodeID, address string, report rpc.Request) {
	if until, isFound := r.pausedUntil.Load(nodeID); isFound && time.Now().Before(until.(time.Time)) { //nolint:forcetypeassert // The map holds one type.
		return
	}
	report.Recipient.NodeHash = wire.HashNodeID(nodeID)
	transport.Send(address, report, func(response rpc.Response, err error) {
		if err == nil {
			_, err = wire.DecodeResponse(response, nil)
		}
		if wire.GetCode(err) == errReportDeclined.Code {
			r.pausedUntil.Store(nodeID, time.Now().Add(clock.AddJitter(loadMemory)))
		}
	})
}

// checkSpeed returns the result of a ping. After an error, the client hedges the request that it has waiting here.
func (r *slowReports) checkSpeed() error {
	if r.isNodeSlow.Load() {
		return wire.NewError(wire.CodeUnavailable, "the node is much slower than its peers")
	}
	return nil
}

func (r *slowReports) countReporters() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.receivedAt, func(_ string, receivedAt time.Time) bool { return time.Since(receivedAt) > slowReportLifetime })
	return len(r.receivedAt)
}

// ExchangeSlowReports tells slow peers that they are, and decides whether this node is, until ctx ends.
func (f *Frontend) ExchangeSlowReports(ctx context.Context) {
	report := rpc.Request{Method: wire.MethodReportSlow, Header: msgp.AppendString(nil, string(f.options.NodeID)), Timeout: slowReportLifetime}
	var loadedAt time.Time
	for clock.Sleep(ctx, comparisonInterval) == nil {
		for _, nodeID := range f.options.Health.CompareServers(string(f.options.NodeID)) {
			if slow, isFound := f.options.Directory.Nodes.Get(nodeID); isFound {
				f.slowReports.sendReport(f.options.Coordinator.Caller.Transport, slow.NodeID, slow.Address, report)
			}
		}
		if f.balancer.GetLoad() >= maxSlowLoad {
			loadedAt = time.Now()
		}
		reporterCount, isLoaded := f.slowReports.countReporters(), time.Since(loadedAt) <= loadMemory
		f.slowReports.isLoaded.Store(isLoaded)
		isSlow := reporterCount >= minSlowReporterCount && !isLoaded
		if f.slowReports.isNodeSlow.Swap(isSlow) != isSlow {
			f.options.Logger.Warn("slow-node state changed", "is_slow", isSlow, "reporter_count", reporterCount)
		}
	}
}
