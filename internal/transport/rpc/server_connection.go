package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/handshake"
)

// Limits at which a connection is no longer read. The number of a peer's calls has none: they may depend on each
// other across nodes, so a limit could deadlock.
const (
	maxClientCalls         = 4096
	maxClientBulkCalls     = 32
	maxResponseBacklog     = 2 << 20
	maxPeerResponseBacklog = 16 << 20
)

// peerKeepAliveDelay paces the TCP probes that keep a network from forgetting the path between two idle peers.
const peerKeepAliveDelay = 20 * time.Second

// serverConnection is one accepted connection, or the serving side of a two-way connection that this node has dialed.
type serverConnection struct {
	*sender
	byteAccount
	receiver   *receiver
	server     *Server
	conn       net.Conn
	acceptedAt timestamp
	ctx        context.Context // It ends when the connection closes.
	cancel     context.CancelFunc
	session    atomic.Pointer[session] // Nil during the handshake.

	callCount       atomic.Int32    // Calls that await their response.
	answeredAt      atomicTimestamp // socket.receivedAt when the last frame was queued.
	requestedAt     atomicTimestamp // socket.receivedAt when the last request began.
	receivingSince  atomicTimestamp // Set while a payload is partly read.
	holdsBudget     atomic.Bool     // That payload is counted in a receiveBudget.
	budgetOffset    atomic.Int64    // socket.receivedBytes when that payload started.
	isSuspended     atomic.Bool     // The reader waits for something other than input.
	resumeCount     atomic.Uint32
	pipeline        pipelineLimit
	isThrottled     atomic.Bool           // The caller may hold a throttle.
	hasSent         atomic.Bool           // A frame was queued since the last sweep.
	pendingThrottle atomic.Pointer[frame] // It goes with the response to the call with its id.
	pausedUntil     atomicTimestamp
	// These belong to the sweeper.
	awaitedSince, announcedPauseEnd timestamp
}

func newServerConnection(server *Server, conn net.Conn, output *sender, input *receiver) *serverConnection {
	c := &serverConnection{sender: output, receiver: input, server: server, conn: conn, acceptedAt: getTimestamp()}
	c.totalBytes = &server.queuedBytes
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *serverConnection) authenticateCaller() {
	session, err := c.server.acceptLink(c.conn)
	if err != nil {
		c.server.recordHandshakeFailure(c.conn.RemoteAddr(), err)
		c.close(err)
		return
	}
	c.server.handshakeCount.Add(1)
	if session.link.isResumed {
		c.server.resumedCount.Add(1)
	}
	if tcpConn, isTCP := c.conn.(*net.TCPConn); isTCP && session.principal.IsPeer && !session.isBulk {
		_ = tcpConn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: peerKeepAliveDelay}) // It only saves time.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	outputPhase := phaseClientOutput
	if session.principal.IsPeer {
		outputPhase = phasePeerResponses
	}
	session.link.socket.counters = c.server.options.TrafficMeter.getCounters(session.principal.IsPeer)
	c.attachLink(session.link, c.receiver, c.server.options.EventLoop, session.isBulk, outputPhase)
	c.answeredAt.store(getTimestamp())
	c.session.Store(session)
	if !session.principal.IsPeer {
		c.server.usedCredentials.LoadOrStore(session.getCredential(), nil)
	}
	c.receiver.startReading(newRequestReader(c, session, &frameReader{stream: session.link.stream}), c.goroutines)
}

func (c *serverConnection) isPeer() bool {
	session := c.session.Load()
	return session != nil && session.principal.IsPeer
}

func (c *serverConnection) getLastUse() (usedAt timestamp, isIdle bool) {
	session := c.session.Load()
	if session == nil {
		return c.acceptedAt + handshake.MaxDelay, true
	}
	return session.link.socket.receivedAt.load(), c.callCount.Load() == 0 && c.queuedBytes.Load() == 0
}

// isOneWay reports whether the request with id gets no response.
func (c *serverConnection) isOneWay(id uint32) bool { return id == 0 && c.caller.Load() != nil }

func (c *serverConnection) sendResponse(id uint32, method Method, response Response) {
	if c.isOneWay(id) {
		c.callCount.Add(-1)
		return
	}
	if size := len(response.Header) + len(response.Body); size > MaxFrameSize {
		err := fmt.Errorf("response has %d bytes; the limit is %d", size, MaxFrameSize)
		c.server.logWarning("closing connection", c.conn.RemoteAddr(), err)
		c.close(err)
		return
	}
	c.pipeline.recordResponse(len(response.Body), c.callCount.Load())
	c.sendPendingThrottle(id)
	isAlone := c.callCount.Add(-1) == 0
	c.sendFrame(frame{kind: kindResponse, method: method, id: id, header: response.Header, body: response.Body, buffer: response.Buffer}, isAlone)
	c.server.checkMemoryPressure()
	c.evictAboveHardLimit()
}

// sendPendingThrottle precedes the response to call id. The frame names the call in its body, so that it does not end it.
func (c *serverConnection) sendPendingThrottle(id uint32) {
	resumeCount, pending := c.resumeCount.Load(), c.pendingThrottle.Load()
	if pending != nil && pending.id == id && c.pendingThrottle.CompareAndSwap(pending, nil) {
		notice := *pending
		notice.id, notice.body = 0, binary.BigEndian.AppendUint32(nil, id)
		c.sendRefusalFrame(notice, resumeCount)
	}
}

// sendRefusal sends verdict, which was reached after resumeCount calls of Resume.
func (c *serverConnection) sendRefusal(id uint32, verdict *Verdict, receivedAt timestamp, resumeCount uint32) {
	refusal := frame{kind: kindResponse, id: id, header: verdict.Refusal}
	if verdict.Throttle > 0 {
		refusal.kind, refusal.method, refusal.deadline = kindThrottle, Method(verdict.ScopeSize), receivedAt+verdict.Throttle
		refusal.isRetry = verdict.IsRetryOnly
	}
	if verdict.Delay <= 0 {
		c.sendRefusalFrame(refusal, resumeCount)
		return
	}
	delayed := refusal // Only this copy escapes to the heap.
	time.AfterFunc(verdict.Delay, func() { c.sendRefusalFrame(delayed, resumeCount) })
}

func (c *serverConnection) sendRefusalFrame(refusal frame, resumeCount uint32) {
	if c.sendFrame(refusal, false); refusal.kind == kindThrottle {
		if c.isThrottled.Store(true); c.resumeCount.Load() != resumeCount {
			c.endThrottles()
		}
	}
}

func (c *serverConnection) endThrottles() {
	if c.isThrottled.Swap(false) {
		c.sendFrame(frame{kind: kindThrottle}, false)
	}
}

// Resume implements Resumer.
func (c *serverConnection) Resume() {
	c.pendingThrottle.Store(nil)
	c.pausedUntil.store(0)
	c.resumeCount.Add(1)
	c.endThrottles()
	c.receiver.wakeReader()
}

func (c *serverConnection) sendFrame(f frame, isAlone bool) {
	c.answeredAt.store(c.link.socket.receivedAt.load())
	c.hasSent.Store(true)
	f.account = &c.byteAccount
	c.mutex.Lock()
	c.enqueueAndUnlock(f, isAlone)
}

// hasCapacity reports whether the next request may be read.
func (c *serverConnection) hasCapacity(session *session) bool {
	backlog, callCount := c.queuedBytes.Load(), c.callCount.Load()
	isMemoryScarce := c.totalBytes.Load() > c.server.getResponseLimit()/2
	switch {
	case session.principal.IsPeer:
		return backlog < maxPeerResponseBacklog
	case isMemoryScarce && (backlog > maxInlineBytes || session.isBulk && callCount > 0):
		return false
	case session.isBulk:
		return backlog < maxResponseBacklog && callCount < maxClientBulkCalls
	case callCount > c.pipeline.extraCallCount.Load() && !c.server.options.MemoryBudget.AllowsPipelining():
		if backlog == 0 { // Otherwise a write wakes the receiver.
			c.schedulePipelineGrowth()
		}
		return false
	}
	return backlog < maxResponseBacklog && callCount < maxClientCalls
}

// checkCapacity applies back pressure to a caller that sends faster than it reads. If it returns false, the next write
// wakes the receiver.
func (c *serverConnection) checkCapacity(session *session) bool {
	if c.hasCapacity(session) {
		return true
	}
	c.isSuspended.Store(true)
	hasCapacity := c.hasCapacity(session) // A write may have ended meanwhile.
	c.isSuspended.Store(!hasCapacity)
	return hasCapacity
}

func (c *serverConnection) handleDrain() {
	if c.isSuspended.Load() {
		c.receiver.wakeReader()
	}
}

func notifyWaiter(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *serverConnection) evictCaller(cause error) {
	c.server.evictionCount.Add(1)
	c.server.options.Logger.Debug("evicting connection", "address", c.conn.RemoteAddr(), "cause", cause)
	c.close(cause)
}

// releaseResources follows the closing of the sender, after which link is constant.
func (c *serverConnection) releaseResources() {
	c.cancel()
	if c.link == nil {
		_ = c.conn.Close()
	} else {
		c.receiver.closeSocket()
	}
	c.server.connections.removeConnection(c)
}
