package frontend

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/base/clock"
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
)

// slowReports holds what the peers have reported about this node.
type slowReports struct {
	mutex      sync.Mutex
	receivedAt map[string]time.Time // By reporter.
	isNodeSlow atomic.Bool
}

func (r *slowReports) serveReport(_ context.Context, _ *rpc.Call, reporter *msgp.Raw) (wire.Reply, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.receivedAt == nil {
		r.receivedAt = map[string]time.Time{}
	}
	r.receivedAt[string(*reporter)] = time.Now()
	return wire.Reply{}, nil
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
				report.Recipient.NodeHash = wire.HashNodeID(slow.NodeID)
				f.options.Coordinator.Caller.Transport.Send(slow.Address, report, func(rpc.Response, error) {})
			}
		}
		if f.balancer.GetLoad() >= maxSlowLoad {
			loadedAt = time.Now()
		}
		reporterCount := f.slowReports.countReporters()
		isSlow := reporterCount >= minSlowReporterCount && time.Since(loadedAt) > loadMemory
		if f.slowReports.isNodeSlow.Swap(isSlow) != isSlow {
			f.options.Logger.Warn("slow-node state changed", "is_slow", isSlow, "reporter_count", reporterCount)
		}
	}
}
