package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxOutstandingCount bounds the concurrent attempts of one operation.
const maxOutstandingCount = 6

// call describes one request, which an operation may send several times.
type call struct {
	method        rpc.Method
	class         requestClass
	bucketName    string
	key           string
	message       msgp.Marshaler
	request       wire.RoutedRequest // message, whose Target is set before each attempt. nil for a lookup.
	body          []byte
	buffer        rpc.BodyBuffer // May hold body. Each attempt shares it.
	bodyChecksums *object.BlockChecksums
	isBulk        bool
	deadline      time.Time
	createdAt     time.Time // Zero for a lookup.
	// decodeReply checks and stores a successful reply. After an error, the request goes to another node. It may be nil.
	decodeReply func(header, body []byte) error

	extraHedgeDelay  time.Duration // For a request that is larger than is usual in its class.
	minHedgeDelay    time.Duration
	isRefresh        bool // A lookup that should not always go to the same node.
	isConditional    bool
	isAmongSmallPuts bool // A put whose body reaches minPacedBodySize only with those of the others in flight.
	isInRound        bool // The caller has waited for the bucket's next round.
	// config fixes the bucket ID and the oldest config to use. Without it, bucketName is resolved.
	config *routing.Config
	// isForwarded leaves most retries to the client on whose behalf the request is made.
	isForwarded bool
	// preferred can serve a write in fewer rounds than the other candidates; see write_affinity.go. It may be nil.
	preferred *server
	// preferredVersion is the config version from which preferred counts. A client that is pinned to an older one must reach the sources that redirect.
	preferredVersion uint64
	// pinned has state that the call needs, and so gets the first attempt unless it is unreachable. It may be nil.
	pinned *server
	// servedBy, replySize and replyBuffer, which may hold the reply's body, are set when the call succeeds.
	servedBy    *server
	replySize   int
	replyBuffer rpc.BodyBuffer
	// mayHaveExecuted is set when the call fails, if an attempt has had an unknown outcome or no answer.
	mayHaveExecuted bool
}

// mayStore reports whether the call is a step of a write. The release of a refused write's blob is none.
func (c *call) mayStore() bool {
	return c.method == wire.MethodToken || c.method == wire.MethodPutChunk || c.method == wire.MethodPut || c.method == wire.MethodChangeVersion
}

// attemptResult is the end of one attempt, or of a config refresh if server is nil.
type attemptResult struct {
	candidate
	configVersion uint64        // The version that the attempt named.
	status        *wire.Status  // nil if there was no answer.
	latency       time.Duration // Of an answer.
	transportErr  error
	isRetry       bool
	isHedge       bool      // It was sent while another attempt was outstanding.
	header        rawHeader // What follows the status.
	body          []byte
	buffer        rpc.BodyBuffer
}

// rawHeader defers the decoding of a reply to the operation that waits for it.
type rawHeader []byte

func (h *rawHeader) UnmarshalMsg(encoded []byte) ([]byte, error) {
	*h = encoded
	return nil, nil
}

// operation drives one call to its result, on the caller's goroutine. This file holds its I/O, and retry.go its decisions.
type operation struct {
	dispatcher           *Dispatcher
	call                 *call
	route                *route          // nil for a lookup, and for a request by the bucket's name.
	partition            *partitionState // That of route.
	routingKey           string
	startedAt            time.Time // When it left the window.
	cacheNodes           []*server // Preferred to the sources.
	usesAllCacheNodes    bool      // Rather than the first of them.
	isBusyClient         bool
	avoidsDialing        bool
	results              chan *attemptResult // Has room for every outstanding attempt and one refresh.
	outstanding          []*server           // In the order of sending.
	dialed               []*server           // The attempts to these needed a handshake.
	attemptCount         int
	hasNodeFailedRequest bool
	renewalCount         int
	awaitsForwarder      bool // The last attempt did not go to a source.
	isHedgePostponed     bool
	isRefreshing         bool
	link                 *linkUse          // nil unless the call is a bulk transfer of a client.
	nodeTransit          *nodeChunkTransit // nil unless the call is a chunk of a node.
	stopRefresh          context.CancelFunc
	retryState
}

// executeCall runs c against its bucket, and returns the version of the config under which it was served.
func (d *Dispatcher) executeCall(ctx context.Context, c *call) (configVersion uint64, err error) {
	if c.mayStore() {
		if err := requester.CheckCredentials(ctx); err != nil {
			return 0, err
		}
	}
	if c.createdAt = time.Now(); c.config != nil {
		start, err := d.resolveBoundRoute(ctx, c)
		if err != nil {
			return 0, err
		}
		return d.runOperation(ctx, c, start)
	}
	if d.shouldSendByName(c) {
		if configVersion, err = d.executeByName(ctx, c); !isLookupNeeded(wire.GetCode(err)) || !time.Now().Before(c.deadline) {
			return configVersion, err
		}
	}
	for mayPin := d.options.PinConfig != nil; ; mayPin = false {
		start, err := d.resolveRoute(ctx, c.bucketName, c.request, c.deadline)
		if err != nil {
			return 0, err
		}
		if err := requester.Authorize(ctx, start.config); err != nil {
			return 0, err
		}
		if mayPin {
			if pinned := d.options.PinConfig(start.config); pinned != nil && pinned.Interval.Contains(c.request.ComputeRoutingKey(start.config.Interval)) {
				start = d.getRoute(pinned)
			}
		}
		configVersion, err = d.runOperation(ctx, c, start)
		// The name may belong to a new bucket by now, but a write token belongs to the old one.
		if wire.GetCode(err) != wire.CodeNoSuchBucket || c.method == wire.MethodPut {
			return configVersion, err
		}
	}
}

func (d *Dispatcher) runOperation(ctx context.Context, c *call, start *route) (uint64, error) {
	o := &operation{dispatcher: d, call: c, route: start, results: make(chan *attemptResult, maxOutstandingCount+1)}
	if start != nil {
		o.partition, o.routingKey = start.partition, c.request.ComputeRoutingKey(start.config.Interval)
	}
	if !c.isInRound && !c.isBulk {
		o.partition.waitForRound(ctx)
	}
	now := time.Now()
	o.isBusyClient = d.budget.RecordRequest(now)
	o.cacheNodes = o.listCacheNodes(ctx, now)
	o.planConnections(now)
	now, failure := o.enterWindow(ctx, now)
	if failure != nil {
		return 0, failure
	}
	o.startedAt = now
	o.scheduleAttempt(now, false)
	c.isAmongSmallPuts = d.recordSmallPut(c, 1)
	o.link, o.nodeTransit = d.beginLinkUse(c, now), d.beginNodeChunkTransit(c, now)
	configVersion, failure := o.runAttempts(ctx, now)
	d.recordSmallPut(c, -1)
	if failure == nil {
		o.recordPacedInlineBody()
	}
	o.link.endUse(ctx, len(c.body)+c.replySize, failure != nil)
	o.leaveWindow(failure)
	if o.stopRefresh != nil {
		o.stopRefresh()
	}
	if failure == nil {
		return configVersion, nil
	}
	c.mayHaveExecuted = c.mayHaveExecuted || o.mayHaveExecuted || len(o.outstanding) > 0
	if failure.Code == wire.CodeNoSuchBucket && start != nil {
		start.partition.bucket.isDeleted.Store(true)
	}
	return configVersion, o.classifyFailure(failure)
}

func (o *operation) runAttempts(ctx context.Context, now time.Time) (uint64, *wire.Status) {
	for ; ; now = time.Now() {
		if o.link != nil {
			now = o.observeLink(ctx, now)
		} else if o.nodeTransit != nil {
			o.observeNodeLink(ctx, now)
		} else if !now.Before(o.call.deadline) && ctx.Err() == nil && o.dropSlowResponses() {
			now = o.restartAsBulk(ctx, now)
		}
		if !now.Before(o.call.deadline) {
			o.renewDeadline(ctx)
		}
		if ctx.Err() != nil || !now.Before(o.call.deadline) {
			return 0, o.describeTimeout(ctx)
		}
		// Results come first: after a pause of this process, the answer and the hedge delay are both due.
		if !now.Before(o.nextAttemptAt) && len(o.results) == 0 && !o.postponeLateHedge(now) {
			if failure := o.startNextAttempt(ctx, now); failure != nil {
				return 0, failure
			}
		}
		timeout := min(o.nextAttemptAt.Sub(now), o.call.deadline.Sub(now))
		if o.link != nil || o.nodeTransit != nil {
			timeout = min(timeout, linkSampleInterval)
		}
		if result := o.waitForResult(ctx, timeout); result != nil {
			if configVersion, failure, isFinal := o.handleResult(result, time.Now()); isFinal {
				return configVersion, failure
			}
		}
	}
}

// waitForResult returns nil after timeout or when ctx ends. Each wait has a new timer, because a timer that was reset
// makes the Go runtime scan all timers of its processor.
func (o *operation) waitForResult(ctx context.Context, timeout time.Duration) (result *attemptResult) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case result = <-o.results:
	case <-timer.C:
	case <-ctx.Done():
	}
	return result
}

func (o *operation) sendAttempt(chosen candidate, now time.Time) {
	c, served, record := o.call, o.route, o.beginCongestionRecord(chosen, now)
	attempt := Attempt{Address: chosen.server.address, Method: c.method, Bucket: c.bucketName, Key: c.key,
		Number: o.attemptCount, IsHedge: len(o.outstanding) > 0, IsForwarded: chosen.isForwarded}
	if served != nil {
		attempt.PartitionID, attempt.ConfigVersion = served.config.PartitionID, served.config.Version
		*c.request.GetTarget() = wire.Target{PartitionID: attempt.PartitionID, ConfigVersion: attempt.ConfigVersion, MayForward: chosen.isForwarded}
	}
	if put, isPut := c.message.(*wire.PutRequest); isPut {
		put.IsRepeated = put.IsRepeated || o.attemptCount > 0
	}
	isRetry, isHedge := o.isRetry(now), len(o.outstanding) > 0
	o.attemptCount, o.awaitsForwarder = o.attemptCount+1, chosen.isForwarded
	o.outstanding = append(o.outstanding, chosen.server)
	request := rpc.Request{Method: c.method, Header: wire.Encode(c.message), Body: c.body, Timeout: c.deadline.Sub(now) + o.link.getTransitAllowance() + o.nodeTransit.getAllowance(),
		IsBulk: c.isBulk, Flow: c.bucketName, IsContinuation: c.method == wire.MethodPut, IsRetry: isRetry, Buffer: c.buffer.Share(), BodyChecksums: c.bodyChecksums}
	attempt.StartedAt = time.Now()
	sent := health.Request{SentAt: attempt.StartedAt}
	if c.class == classPut {
		sent.Kind = health.KindWrite
	}
	chosen.server.endpoint.BeginRequest(sent)
	// The callback outlives the operation if a hedge wins, so it must not retain the call and its body.
	dispatcher, results, isInlinePut := o.dispatcher, o.results, o.link != nil && o.link.isInlinePut
	budget, hedgeDelay := o.selectHedgeBudget(chosen), o.getHedgeDelay()
	o.sendRequest(chosen, request, func(response rpc.Response, err error) {
		result := &attemptResult{candidate: chosen, configVersion: attempt.ConfigVersion, isRetry: isRetry, isHedge: isHedge, transportErr: err,
			body: response.Body, buffer: response.Buffer}
		dispatcher.recordLiveness(chosen.server, sent, response.IsLocal, err)
		if err == nil {
			now := time.Now()
			result.status, _ = wire.DecodeResponse(response, &result.header)
			result.latency = now.Sub(attempt.StartedAt)
			dispatcher.recordAnswer(served, result, now)
			if code := result.status.Code; budget != nil && (code == wire.CodeOK || code == wire.CodeNotFound) {
				budget.RecordAnswer(result.latency, hedgeDelay)
			}
			if isInlinePut && result.status.Code == wire.CodeOK && result.latency > pacedTransitTime {
				dispatcher.probeLinkQueue(chosen.server, now)
			}
		}
		record.recordEnd(result, response.IsLocal, attempt.StartedAt, dispatcher.getRoundTrip())
		if dispatcher.options.OnAttempt != nil {
			ended := attempt
			ended.Status, ended.Err = result.status, err
			dispatcher.options.OnAttempt(ended)
		}
		results <- result
	})
}

// recordLiveness records what the end of the request sent shows about target. A local refusal shows nothing.
func (d *Dispatcher) recordLiveness(target *server, sent health.Request, isLocal bool, transportErr error) {
	if isLocal {
		target.endpoint.CancelRequest()
		return
	}
	now := time.Now()
	target.endpoint.EndRequest(sent, now, 0, transportErr == nil)
	if transportErr == nil {
		d.connections.setListed(target, true)
		target.avoidedUntil.update(false, now)
		target.aliveUntil.store(now.Add(aliveLifetime))
	}
}

// recordAnswer caches the config and the hints of an answer to a request that named the route served.
func (d *Dispatcher) recordAnswer(served *route, result *attemptResult, now time.Time) {
	status := result.status
	result.server.voteOffer.recordStatus(status, now)
	d.applySilenceReports(status.Hints, now.Add(-result.latency), now)
	if status.Config != nil {
		served = d.getRoute(status.Config)
	}
	// Refusals and lookups may omit hints, which then does not mean that the sources are idle.
	if served != nil && (status.Hints != nil || status.Code == wire.CodeOK && len(result.header) > 0) {
		d.applyHints(served, result.server, status.Hints, now)
	}
	if status.Code == wire.CodeOverloaded {
		result.server.setLoad(255, now)
		result.server.hedgeForbiddenUntil.store(now.Add(loadHintLifetime))
	}
}

// startRefresh looks the bucket up in the background, while the operation goes on waiting for its attempts.
func (o *operation) startRefresh(ctx context.Context) {
	if o.isRefreshing {
		return
	}
	ctx, o.stopRefresh = context.WithCancel(ctx)
	o.isRefreshing = true
	go func(stale *route, deadline time.Time, cancel context.CancelFunc) { // A slow link moves o.call.deadline.
		defer cancel()
		o.dispatcher.refreshRoute(ctx, stale, o.routingKey, deadline)
		o.results <- &attemptResult{}
	}(o.route, o.call.deadline, o.stopRefresh)
}

// removeOutstanding records the end of result's refresh or attempt, and returns the index that the attempt had.
func (o *operation) removeOutstanding(result *attemptResult) (index int) {
	if result.server == nil {
		o.isRefreshing = false
		return 0
	}
	index = slices.Index(o.outstanding, result.server)
	o.outstanding = slices.Delete(o.outstanding, index, index+1)
	return index
}

// handleResult returns isFinal if result ends the operation, and otherwise schedules the next attempt.
func (o *operation) handleResult(result *attemptResult, now time.Time) (configVersion uint64, failure *wire.Status, isFinal bool) {
	index := o.removeOutstanding(result)
	if result.server == nil {
		failure = o.adoptNewestRoute(now)
		return 0, failure, failure != nil
	}
	o.recordLatency(result, now)
	status := result.status
	switch {
	case status == nil:
		status = convertTransportError(result.server.address, result.transportErr)
	case status.Code == wire.CodeOK && o.route == nil && status.Config == nil:
		status = wire.NewError(wire.CodeInternal, "node %s answered a lookup without a config", result.server.address)
	case status.Code == wire.CodeOK && o.call.decodeReply != nil:
		if err := o.call.decodeReply(result.header, result.body); err != nil {
			status = wire.NewError(wire.CodeInternal, "reply from node %s: %v", result.server.address, err)
		}
	}
	configVersion = max(result.configVersion, status.Config.GetVersion())
	if status.Code == wire.CodeOK || status.Code == wire.CodeNotFound {
		for _, overtaken := range o.outstanding[:index] {
			o.recordOvertaken(overtaken, now)
		}
		o.refundDials(now)
	}
	if status.Code == wire.CodeOK {
		o.call.servedBy, o.call.replySize, o.call.replyBuffer = result.server, len(result.header)+len(result.body), result.buffer
		if index > 0 && index == len(o.outstanding) {
			o.recordHedgeSuccess(now)
		}
		o.closeSurplusConnections(result.candidate)
		o.connectToSource(status.Hints, now)
		return configVersion, nil, true
	}
	if o.route == nil && o.call.request != nil && result.status != nil && status.Code != wire.CodeOverloaded {
		return configVersion, status, true // executeCall decides whether to look the name up.
	}
	o.hasNodeFailedRequest = o.hasNodeFailedRequest || result.status != nil && status.Code != wire.CodeRedirect
	failure = o.handleFailure(result, status, now)
	return configVersion, failure, failure != nil
}

func convertTransportError(address string, err error) *wire.Status {
	code := wire.CodeUnavailable
	if errors.Is(err, rpc.ErrUnauthenticated) {
		code = wire.CodeDenied
	}
	return wire.NewError(code, "node %s: %v", address, err)
}
