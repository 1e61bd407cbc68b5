package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

const (
	maxOutstandingCalls = 1 << 16
	// Limits on the request bytes that wait for the kernel.
	maxQueuedBytes     = 32 << 20
	maxQueuedBulkBytes = 96 << 20
	maxPoolQueuedBytes = 160 << 20
	// guaranteedQueuedBytes may be queued on a connection even if stalled ones have exhausted maxPoolQueuedBytes.
	guaranteedQueuedBytes = 256 << 10
	// A pool's last connection may be silent lastSilenceFactor times as long, since overloaded servers accept no new one.
	lastSilenceFactor = 4
	// A full pool without an idle connection closes one on which a call has waited for stalledCallAge.
	stalledCallAge = 500 * time.Millisecond
	// minExpiryInterval is the resolution of timeouts. It grows with the number of calls that each check has to scan.
	minExpiryInterval = time.Millisecond
)

var (
	errExpiredInQueue = fmt.Errorf("%w: %w", ErrNotSent, ErrTimeout)
	errQueueFull      = fmt.Errorf("%w: send queue is full", ErrNotSent)
)

type outstandingCall struct {
	done             func(Response, error)
	sentAt, deadline timestamp
	writtenAt        timestamp     // 0 while the request is in the queue.
	pacingDelay      time.Duration // Of the request.
	method           Method
	flow             string // For the scope of a throttle.
	hasHeader        bool   // A ping has none.
}

// callerConnection is one connection of a Pool. It accepts calls while it is still connecting. One timer serves its
// timeouts, its silence detection and its idle eviction.
type callerConnection struct {
	*sender
	byteAccount
	receiver        *receiver
	frames          *frameReader
	requests        *requestReader // It takes over the input once a dialed connection is two-way. Only the reader uses it.
	isAuthenticated bool           // Only processInput uses it.
	pool            *Pool
	route           route
	cancelDial      context.CancelFunc
	isEstablished   atomic.Bool
	payloadSince    atomicTimestamp  // Set while a payload above maxRecordSize is partly read.
	payloadEndedAt  atomicTimestamp  // Of the last such payload.
	payloadExcess   atomicTimestamp  // By how much the recent time within such payloads exceeds that between them.
	transit         transitEstimator // Only processInput uses it.
	lateResponseAt  atomicTimestamp
	isGreeted       atomic.Bool     // The server has accepted the connection, and may be delaying its handshake.
	pausedUntil     atomicTimestamp // The server has announced that it may be silent until then.

	// pool.mutex guards these. They are set while the connection is in Pool.replaceable.
	remoteTicket ticket
	remoteID     processID

	// sender.mutex guards these.
	calls         map[uint32]outstandingCall
	throttles     throttleSet
	lastID        uint32
	usedAt        timestamp
	waitingSince  timestamp // When a call was sent on a connection that owed nothing.
	probedAt      timestamp // When a throttled connection last sent a heartbeat.
	timer         *time.Timer
	dialErr       error // Set on closing, unless the connection was established. Constant afterwards.
	timerAt       timestamp
	isRetired     bool      // A two-way connection has replaced this one.
	establishedAt timestamp // Constant once it is set.
}

func newCallerConnection(pool *Pool, target route, output *sender, input *receiver) *callerConnection {
	c := &callerConnection{sender: output, receiver: input, pool: pool, route: target, cancelDial: func() {}, calls: map[uint32]outstandingCall{}}
	c.totalBytes = &pool.queuedBytes
	return c
}

func startCallerConnection(pool *Pool, target route) *callerConnection {
	ctx, cancel := context.WithCancel(context.Background())
	c := newCallerConnection(pool, target, &sender{goroutines: &pool.goroutines}, new(receiver))
	c.caller.Store(c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelDial = cancel
	c.startIdleTimer()
	pool.goroutines.Go(func() { c.establishLink(ctx) })
	return c
}

// startIdleTimer and markEstablished require the mutex.
func (c *callerConnection) startIdleTimer() {
	c.usedAt = getTimestamp()
	c.timerAt, c.timer = c.usedAt+c.pool.options.IdleTimeout, time.AfterFunc(c.pool.options.IdleTimeout, c.handleTimer)
}

func (c *callerConnection) markEstablished() {
	c.establishedAt = getTimestamp()
	c.isEstablished.Store(true)
	c.pool.establishedCount.Add(1)
}

func (c *callerConnection) establishLink(ctx context.Context) {
	link, err := c.dialServer(ctx)
	if err != nil {
		c.close(err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		_ = link.socket.Close()
		return
	}
	link.socket.counters = c.pool.options.TrafficMeter.getCounters(true)
	c.attachLink(link, c.receiver, c.pool.options.EventLoop, c.route.isBulk, phasePeerRequests)
	c.frames = &frameReader{stream: link.stream, reusesBodies: c.pool.options.ReusesBodies}
	c.markEstablished()
	if exchange := c.getExchange(); exchange != nil {
		c.appendFrame(frame{kind: kindIntroduction, header: exchange.processID[:], account: &c.byteAccount})
	}
	c.scheduleTimer(getTimestamp() + c.pool.options.SilenceTimeout)
	c.startWriter()
	c.receiver.startReading(c, c.goroutines)
}

func (c *callerConnection) dialServer(ctx context.Context) (*link, error) {
	startedAt := getTimestamp()
	conn, err := dialWithTimeout(ctx, c.pool.options.Dial, c.route.address)
	if err != nil {
		return nil, err
	}
	c.pool.recordRoundTrip(measureRoundTrip(conn, getTimestamp()-startedAt))
	var flags uint8
	if c.route.isBulk {
		flags |= flagBulk
	}
	proveContinuity := c.pool.options.ProveContinuity
	if proveContinuity != nil {
		flags |= flagNeedsProof
	}
	timeout := c.pool.options.HandshakeTimeout
	timer := startHandshakeTimer(conn, timeout, func() bool { return c.pool.options.Credentials.isNode })
	link, err := openLink(ctx, conn, c.pool.options.Credentials, c.pool.tlsConfig, flags, &c.isGreeted)
	if err = cmp.Or(err, timer.stop()); err == nil && proveContinuity != nil {
		err = waitForProof(ctx, proveContinuity, timeout)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	timeout.RecordHandshake(startedAt, getTimestamp())
	return link, nil
}

// sendRequest calls done exactly if it returns nil. It returns net.ErrClosed if the connection is closed.
func (c *callerConnection) sendRequest(request *Request, done func(Response, error)) error {
	now := getTimestamp()
	deadline := now + c.pool.scaleTimeout(min(request.Timeout, 24*time.Hour), now)
	c.mutex.Lock()
	if err := c.checkCapacity(); err != nil {
		c.mutex.Unlock()
		return err
	}
	if refusal, delay := c.throttles.findRefusal(request, now); refusal != nil {
		c.repeatRefusalAndUnlock(refusal, delay, now, done)
		return nil
	}
	isAlone := len(c.calls) == 0
	output := frame{kind: kindRequest, method: request.Method, isRetry: request.IsRetry, isDeferrable: request.IsDeferrable,
		deadline: deadline, header: request.Header, body: request.Body, buffer: request.Buffer, recipient: request.Recipient, account: &c.byteAccount}
	if request.IsOneWay && c.callee.Load() != nil { // Any other connection would answer the input with a heartbeat.
		c.enqueueAndUnlock(output, isAlone)
		done(Response{IsLocal: true}, nil)
		return nil
	}
	if c.link != nil && !c.isOwedInput() {
		c.waitingSince = now
	}
	c.lastID = max(c.lastID+1, 1) // Frames with ID 0 belong to no call.
	c.calls[c.lastID] = outstandingCall{done: done, sentAt: now, deadline: deadline, method: request.Method, flow: request.Flow, hasHeader: len(request.Header) > 0}
	c.usedAt = now
	c.scheduleTimer(min(deadline, now+c.pool.options.SilenceTimeout))
	output.id = c.lastID
	c.enqueueAndUnlock(output, isAlone)
	return nil
}

func (c *callerConnection) checkCapacity() error {
	limit := int64(maxQueuedBytes)
	if c.totalBytes.Load() > maxPoolQueuedBytes {
		limit = guaranteedQueuedBytes
	} else if c.route.isBulk {
		limit = maxQueuedBulkBytes
	}
	switch {
	case c.isClosed:
		return net.ErrClosed
	case c.queuedBytes.Load() > limit || len(c.calls) >= maxOutstandingCalls:
		return errQueueFull
	}
	return nil
}

// isOwedInput reports whether the server should send a response or a heartbeat. A call that has timed out still counts,
// or calls with short timeouts would never reveal a dead link.
func (c *callerConnection) isOwedInput() bool {
	return len(c.calls) > 0 || c.waitingSince > c.link.socket.receivedAt.load()
}

func (c *callerConnection) hasCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls) > 0
}

func (c *callerConnection) endInput(cause error) {
	if c.requests != nil {
		c.requests.endInput(cause)
	} else {
		c.close(cause)
	}
}

// scheduleTimer makes the timer fire at or before at. A response does not stop the timer, so a busy connection
// resets it about once per timeout, not once per call.
func (c *callerConnection) scheduleTimer(at timestamp) {
	if at < c.timerAt {
		now := getTimestamp()
		if at = alignTimer(at, now); at >= c.timerAt {
			return
		}
		c.timer.Stop() // Reset would make the Go runtime scan all timers of the processor.
		c.timerAt, c.timer = at, time.AfterFunc(at-now, c.handleTimer)
	}
}

// alignTimer delays at by up to a sixteenth of the time until then, so that the timers of many connections share a wake-up.
func alignTimer(at, now timestamp) timestamp {
	return at | (1<<bits.Len64(uint64(min(max(at-now, 0), time.Second)/32)) - 1)
}

// completion is the outcome of a call that received no response.
type completion struct {
	done func(Response, error)
	err  error
}

// removeCall fails a call with queuedErr if its request can no longer leave the queue, and otherwise with sentErr.
func (c *callerConnection) removeCall(id uint32, queuedErr, sentErr error) completion {
	failed := completion{done: c.calls[id].done, err: sentErr}
	if c.calls[id].writtenAt == 0 {
		failed.err = queuedErr
	}
	delete(c.calls, id)
	return failed
}

func completeCalls(calls []completion) {
	for _, call := range calls {
		call.done(Response{}, call.err)
	}
}

func (c *callerConnection) handleTimer() {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return
	}
	c.pool.goroutines.Add(1)
	defer c.pool.goroutines.Done()
	now := getTimestamp()
	next, cause := c.getCloseDeadline(now)
	if next <= now && errors.Is(cause, errSilent) && c.hasUnreadInput() {
		c.waitingSince = now
		next, cause = c.getCloseDeadline(now)
	}
	if next <= now {
		c.closeAndUnlock(cause)
		return
	}
	if c.isRetired {
		next = min(next, now+retirementInterval)
	}
	var expired []completion
	for id, call := range c.calls {
		if call.deadline <= now {
			expired = append(expired, c.removeCall(id, errExpiredInQueue, ErrTimeout))
		} else {
			next = min(next, call.deadline)
		}
	}
	c.timerAt = max(alignTimer(next, now), now+minExpiryInterval+time.Duration(len(c.calls))*time.Microsecond)
	c.timer.Reset(c.timerAt - now)
	c.mutex.Unlock()
	completeCalls(expired)
}

var (
	errIdle   = errors.New("idle timeout")
	errSilent = fmt.Errorf("server is silent: %w", ErrTimeout)
)

// getCloseDeadline returns when the connection closes unless there is traffic, and why.
func (c *callerConnection) getCloseDeadline(now timestamp) (timestamp, error) {
	switch {
	case c.link == nil:
		return now + c.pool.options.IdleTimeout, errIdle // The handshake has its own timeout.
	case c.isRetired && len(c.calls) == 0:
		return now, errIdle
	case c.isOwedInput():
		silentSince, timeout := max(c.waitingSince, c.link.socket.receivedAt.load(), c.pausedUntil.load()), c.pool.options.SilenceTimeout
		if scaled := c.pool.scaleTimeout(timeout, now); now >= silentSince+timeout && now < silentSince+scaled {
			return min(now+timeout, silentSince+scaled), errSilent
		}
		if now >= silentSince+timeout && c.isLastEstablished() {
			return min(now+timeout, silentSince+lastSilenceFactor*timeout), errSilent
		}
		return silentSince + timeout, errSilent
	}
	usedAt := c.usedAt
	if callee := c.callee.Load(); callee != nil {
		if usedAt = max(usedAt, callee.requestedAt.load()); callee.callCount.Load() > 0 {
			usedAt = now
		}
	}
	return usedAt + c.pool.options.IdleTimeout, errIdle
}

// hasUnreadInput reports whether this process has yet to read the server's input. If a starved process
// replaced its connections, the handshakes would starve it further.
func (c *callerConnection) hasUnreadInput() bool {
	return c.link.socket.raw != nil && rawio.IsReadable(c.link.socket.raw)
}

// isLastEstablished is false in a pool that has no room for this connection beside a dial and its hedge.
func (c *callerConnection) isLastEstablished() bool {
	return c.isEstablished.Load() && c.pool.establishedCount.Load() == 1 && c.pool.options.MaxConnections > 2
}

func (c *callerConnection) getLastUse() (usedAt timestamp, isIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedAt, len(c.calls) == 0 && (c.lastID != 0 || c.link != nil)
}

// findOldestCall returns when that call was sent, and whether a full pool may close the connection for it. A chunk may be
// slow, and so may a call without a flow, such as an operator's command.
func (c *callerConnection) findOldestCall() (sentAt timestamp, isStalled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := getTimestamp()
	oldest := outstandingCall{sentAt: now}
	for _, call := range c.calls {
		if call.sentAt < oldest.sentAt {
			oldest = call
		}
	}
	return oldest.sentAt, !c.route.isBulk && c.link != nil && oldest.flow != "" && now-oldest.sentAt > stalledCallAge
}

func (c *callerConnection) closeUnlessShared() {
	c.mutex.Lock()
	callCount := 0
	for _, call := range c.calls {
		if call.hasHeader {
			callCount++
		}
	}
	if callCount > 1 {
		c.mutex.Unlock()
		return
	}
	c.closeAndUnlock(errors.New("replaced by a connection to a faster server"))
}

// recordDequeue receives the frames that are about to be written. The caller holds the mutex.
func (c *callerConnection) recordDequeue(batch []frame, now timestamp) {
	for index := range batch {
		if f := &batch[index]; f.kind == kindRequest {
			if call, isOutstanding := c.calls[f.id]; isOutstanding {
				call.writtenAt, call.pacingDelay = now, f.getPacingDelay(now)
				c.calls[f.id] = call
			}
		}
	}
}

// removeAllCalls returns the outcomes of the calls of a connection that is closing. The caller holds the mutex.
func (c *callerConnection) removeAllCalls(cause error) (failed []completion) {
	c.timer.Stop()
	if c.isEstablished.Swap(false) {
		c.pool.establishedCount.Add(-1)
	}
	sentErr := fmt.Errorf("connection to %s: %w", c.route.address, cause)
	queuedErr := sentErr
	if !errors.Is(cause, ErrUnauthenticated) {
		queuedErr = fmt.Errorf("%w: %w", ErrNotSent, sentErr)
	}
	for id := range c.calls {
		failed = append(failed, c.removeCall(id, queuedErr, sentErr))
	}
	if c.link == nil && !errors.Is(cause, errSlowLink) || errors.Is(cause, ErrUnauthenticated) || errors.Is(cause, errKeyUnconfirmed) {
		c.dialErr = queuedErr
	}
	return failed
}

// releaseResources follows the closing of the sender, after which link is constant.
func (c *callerConnection) releaseResources() {
	c.cancelDial()
	c.pool.removeConnection(c)
	if c.link != nil {
		c.receiver.closeSocket()
	}
}
