package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	pollTimeout = 2 * time.Second
	// A round is sent in batches, so that polling 1,000 nodes does not occupy a core without a break.
	pollBatchSize     = 16
	pollBatchInterval = 20 * time.Millisecond
	// returnTimeout is how long a round waits for the nodes that were down in the previous one.
	returnTimeout        = 20 * time.Millisecond
	advisoryCheckTimeout = 500 * time.Millisecond
)

// Collector polls nodes and maintains a View.
type Collector struct {
	Addresses *addressbook.Book // Locates the sources of a bucket. It may be nil.

	transport  rpc.Transport
	leadership *Leadership
	// listNodes returns the nodes to poll and the config of the system bucket, which may be nil.
	listNodes func() ([]routing.Destination, *routing.Config)
	view      atomic.Pointer[View]

	roundLock          chan struct{} // Guards the next three fields, and is held across network calls.
	polledAt, exactAt  time.Time
	outstandingNodeIDs map[routing.NodeID]bool

	mutex   sync.Mutex
	results []pollResult // Received and not applied yet.
	arrival chan struct{}
}

type pollResult struct {
	nodeID   routing.NodeID
	sentAt   time.Time
	response rpc.Response
	err      error
}

// NewCollector returns a Collector with an empty view.
func NewCollector(transport rpc.Transport, leadership *Leadership, listNodes func() ([]routing.Destination, *routing.Config)) *Collector {
	collector := &Collector{transport: transport, leadership: leadership, listNodes: listNodes,
		roundLock: make(chan struct{}, 1), arrival: make(chan struct{}, 1), outstandingNodeIDs: map[routing.NodeID]bool{}}
	collector.view.Store(&View{})
	return collector
}

// GetView returns the result of the last round.
func (c *Collector) GetView() View { return *c.view.Load() }

// GetPollInterval returns the time between the leader's rounds: at most 200 polls per second.
func GetPollInterval(nodeCount int) time.Duration {
	return max(time.Second, time.Duration(nodeCount)*5*time.Millisecond)
}

// GetMaxViewAge returns how long a round is reused. That is 0 in a small cluster.
func GetMaxViewAge(nodeCount int) time.Duration {
	return time.Duration(max(nodeCount-pollBatchSize, 0)) * 2 * time.Millisecond
}

// PollNodes runs a round and returns the view, or the previous view if ctx ends first. In a small cluster the round begins
// after the call. In a large one a recent round is reused, so that callers cause at most 500 polls per second.
// isExact also fetches the counts and rates that background rounds update only every 15 seconds.
func (c *Collector) PollNodes(ctx context.Context, isExact bool) View {
	calledAt := time.Now()
	select {
	case c.roundLock <- struct{}{}:
		defer func() { <-c.roundLock }()
	case <-ctx.Done():
		return c.GetView()
	}
	nodes, systemConfig := c.listNodes()
	lastRound, maxAge := c.polledAt, GetMaxViewAge(len(nodes))
	if isExact {
		lastRound = c.exactAt
	}
	if lastRound.After(calledAt.Add(-maxAge)) && len(c.GetView()) == len(nodes) {
		return c.GetView()
	}
	view, advisory := c.beginRound(nodes)
	if c.polledAt = time.Now(); isExact {
		c.exactAt = c.polledAt
	}
	for len(nodes) > 0 && ctx.Err() == nil {
		c.runRound(ctx, view, nodes, isExact, advisory)
		var truncated []routing.Destination
		for _, node := range nodes {
			if view[node.NodeID].isTruncated {
				truncated = append(truncated, node)
			}
		}
		nodes = truncated
	}
	restartOutagesIfIsolated(view, systemConfig)
	c.view.Store(&view)
	return view
}

// CheckPeerAdvisories asks the sources of systemConfig, which may be nil, whether they have an advisory, if this node is
// one of them and has none. A restarted leader would otherwise take over first, and restart every outage time.
func (c *Collector) CheckPeerAdvisories(ctx context.Context, systemConfig *routing.Config) {
	if systemConfig == nil || systemConfig.FindIndex(c.leadership.self.NodeID) < 0 || !c.leadership.needsPeerAdvisoryCheck() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, advisoryCheckTimeout)
	defer cancel()
	_, view := c.PollBucket(ctx, systemConfig)
	for _, node := range view {
		if node.advisoryDigest != 0 {
			c.leadership.recordPeerAdvisory()
		}
	}
}

// beginRound returns a modifiable view of exactly nodes, and the advisory to send, which is nil unless this node leads.
func (c *Collector) beginRound(nodes []routing.Destination) (View, *Advisory) {
	previous, view := c.GetView(), make(View, len(nodes))
	isContinuous := time.Since(c.polledAt) < getLeaseDuration(len(nodes))
	for _, node := range nodes {
		view[node.NodeID] = previous.GetNode(node.NodeID)
		if !isContinuous { // This node has not been polling, so the last leader knows better who is down, and since when.
			resumed := *view[node.NodeID]
			resumed.DownSince, resumed.Error = c.leadership.GetDownSince(node.NodeID), "no answer to the previous polls"
			view[node.NodeID] = &resumed
		}
	}
	if !c.leadership.IsLeader() {
		return view, nil
	}
	return view, createAdvisory(view)
}

// runRound polls nodes and applies the results to view. It does not wait long for a node that is down; a late result is
// applied in the next round.
func (c *Collector) runRound(ctx context.Context, view View, nodes []routing.Destination, isExact bool, advisory *Advisory) {
	c.applyResults(view)
	for index, node := range nodes {
		if index > 0 && index%pollBatchSize == 0 && clock.Sleep(ctx, pollBatchInterval) != nil {
			return
		}
		if !c.outstandingNodeIDs[node.NodeID] {
			c.outstandingNodeIDs[node.NodeID] = true
			c.sendPoll(node, view[node.NodeID], isExact, advisory)
		}
	}
	returnTimer := time.NewTimer(returnTimeout)
	defer returnTimer.Stop()
	for shouldAwaitDown := true; ; {
		c.applyResults(view)
		isWaiting := false
		for nodeID := range c.outstandingNodeIDs {
			if isWaiting = view[nodeID] != nil && (shouldAwaitDown || !view[nodeID].IsDown()); isWaiting {
				break
			}
		}
		if !isWaiting {
			return
		}
		select {
		case <-c.arrival:
		case <-returnTimer.C:
			shouldAwaitDown = false
		case <-ctx.Done():
			return
		}
	}
}

func (c *Collector) sendPoll(node routing.Destination, known *NodeView, isExact bool, advisory *Advisory) {
	request := &ReportRequest{Session: known.session, Sequence: known.sequence, IsExact: isExact}
	if advisory != nil {
		request.LeaderID, request.LeaderAddress = c.leadership.self.NodeID, c.leadership.self.Address
		if advisory.Digest != known.advisoryDigest {
			request.Advisory = advisory
		}
	}
	sentAt := time.Now()
	c.transport.Send(node.Address, newPoll(request, pollTimeout), func(response rpc.Response, err error) {
		c.mutex.Lock()
		c.results = append(c.results, pollResult{node.NodeID, sentAt, response, err})
		c.mutex.Unlock()
		select {
		case c.arrival <- struct{}{}:
		default:
		}
	})
}

func newPoll(request *ReportRequest, timeout time.Duration) rpc.Request {
	return rpc.Request{Method: wire.MethodReportLoad, Header: wire.Encode(request), Timeout: timeout}
}

func (c *Collector) applyResults(view View) {
	c.mutex.Lock()
	results := c.results
	c.results = nil
	c.mutex.Unlock()
	for _, result := range results {
		delete(c.outstandingNodeIDs, result.nodeID)
		// A result that has waited since an earlier on-demand round says nothing about the present.
		if known := view[result.nodeID]; known != nil && time.Since(result.sentAt) < getLeaseDuration(len(view)) {
			view[result.nodeID], _ = applyResult(known, &result)
		}
	}
}

// applyResult returns the successor of known, and the report if there is one.
func applyResult(known *NodeView, result *pollResult) (*NodeView, *Report) {
	report, err := new(Report), result.err
	if err == nil {
		_, err = wire.DecodeResponse(result.response, report)
	}
	if status, isStatus := errors.AsType[*wire.Status](err); isStatus && status.Code == wire.CodeOverloaded {
		alive := *known
		alive.DownSince, alive.isTruncated = time.Time{}, false
		return &alive, nil
	}
	if err == nil && report.Node.NodeID != result.nodeID {
		err = fmt.Errorf("node %s answers at its address", report.Node.NodeID)
	}
	if err != nil {
		return known.applyFailure(result.sentAt, err), nil
	}
	next := known.applyReport(report)
	next.PolledAt = result.sentAt
	return next, report
}

// restartOutagesIfIsolated keeps a collector that is itself cut off from declaring the rest of the cluster dead.
func restartOutagesIfIsolated(view View, systemConfig *routing.Config) {
	var downNodeIDs []routing.NodeID
	for nodeID, node := range view {
		if node.IsDown() {
			downNodeIDs = append(downNodeIDs, nodeID)
		}
	}
	if 2*len(downNodeIDs) < len(view) || systemConfig != nil && (^view.SelectDown(systemConfig)).HasMajorityOf(systemConfig.GetOldSet()) {
		return
	}
	now := time.Now()
	for _, nodeID := range downNodeIDs {
		restarted := *view[nodeID]
		restarted.DownSince = now
		view[nodeID] = &restarted
	}
}
