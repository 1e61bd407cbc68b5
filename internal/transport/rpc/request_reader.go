package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// maxUnbudgetedSize is the largest client request that is received without a share of the Server's budget.
const maxUnbudgetedSize = 8 << 10

// A client's turn ends after maxRequestsPerTurn, so that the loop finishes those requests before it starts more. A
// connection with a backlog above maxInterleavedBacklog is read at full speed, so that the Gate sees the overload.
const (
	maxRequestsPerTurn    = 32
	maxInterleavedBacklog = 100 * time.Millisecond
)

// requestReader is the inputProcessor of a serverConnection.
type requestReader struct {
	connection    *serverConnection
	server        *Server
	session       *session
	socket        *socket
	frames        *frameReader
	pooledPayload *[]byte // Backs the payload that is being read, unless nil.
	estimator     backlogEstimator
	transit       transitEstimator
	sampledAt     timestamp // See takeTransitSample.
	preview       Preview
	pausedUntil   timestamp // The pause begins when the backlog is consumed.
	pauseTimer    *time.Timer
	pauseTimerAt  timestamp
	resumeCount   uint32 // Calls of Resume that have taken effect on the pause.

	// These serve a two-way connection.
	adoptionID        *processID      // Set while the node's Pool should move its calls for that process to this connection.
	adopterGoroutines *sync.WaitGroup // Of the Server or Pool that has joined the connection later. It counts the reader too.
	parked            parkedCalls

	// These describe the request that is partly read.
	disposition   disposition
	chunks        chunkReader
	backlog       time.Duration
	deadline      timestamp
	budgetedBytes int64
	budgetWeight  int64 // What budgetedBytes take of the receiveBudget.
	awaitsBudget  atomic.Bool
}

// disposition is what becomes of the payload of a request.
type disposition uint8

const (
	dispositionUndecided disposition = iota
	dispositionDeliver
	dispositionDiscard
)

func newRequestReader(connection *serverConnection, session *session, frames *frameReader) *requestReader {
	r := &requestReader{connection: connection, server: connection.server, session: session, socket: session.link.socket, frames: frames}
	r.socket.beforeRead, r.socket.hasWaited = nil, true
	if !session.principal.IsPeer {
		r.socket.beforeRead, r.socket.lentBufferCount = r.applyPause, &r.server.lentBufferCount
		if r.socket.readBuffer != nil { // It holds requests that arrived with the handshake.
			r.server.lentBufferCount.Add(1)
		}
	}
	return r
}

func (r *requestReader) processInput() error {
	c := r.connection
	if r.awaitsBudget.Load() {
		return errSuspended
	}
	if r.socket.isDisconnected.Load() && !r.session.principal.IsPeer {
		return io.EOF // Nobody would read the answers to the remaining requests.
	}
	c.isSuspended.Store(false)
	for requestCount := 0; c.ctx.Err() == nil; requestCount++ { // Buffered requests of a revoked key must not run.
		if requestCount == maxRequestsPerTurn && r.mayEndTurnEarly() {
			c.receiver.wakeReader()
			return errSuspended
		}
		if !r.mayReadFrame() {
			return errSuspended
		}
		p, err := r.frames.readPrefix()
		if err != nil {
			return err
		}
		caller := c.caller.Load()
		if caller != nil {
			r.socket.countPeerWrite(c.loop, p.sentAt)
		}
		switch {
		case p.kind == kindRequest:
			if err = r.processRequest(&p); c.isOneWay(p.id) {
				c.loop.rearmer.addSocket(r.socket)
			}
		case caller != nil && p.isFromServer():
			err = caller.processResponse(&p)
			c.loop.rearmer.addSocket(r.socket)
		case p.kind == kindHeartbeat:
			err = r.echoHeartbeat(&p)
		case p.kind == kindIntroduction && caller == nil:
			err = r.processIntroduction(&p)
		default:
			err = fmt.Errorf("caller sent frame kind %d, expected a request", p.kind)
		}
		if err != nil {
			return err
		}
	}
	return net.ErrClosed
}

func (r *requestReader) processRequest(p *prefix) (err error) {
	if r.disposition == dispositionUndecided {
		if r.adoptionID != nil {
			r.adoptConnection()
		}
		if r.disposition, err = r.decideDisposition(p); err != nil {
			return err
		}
	}
	if r.disposition == dispositionDiscard {
		err = r.frames.discardPayload(p)
	} else {
		err = r.deliverRequest(p)
	}
	if err == nil {
		r.disposition = dispositionUndecided
		r.connection.receivingSince.store(0)
	}
	return err
}

// mayEndTurnEarly is false on a small node, where the packets of further passes would cost more than they gain.
func (r *requestReader) mayEndTurnEarly() bool {
	loop := r.connection.receiver.loop
	return loop != nil && loop.processorCount >= minSpinProcessorCount && !r.session.principal.IsPeer && r.backlog < maxInterleavedBacklog
}

func (r *requestReader) endInput(cause error) {
	r.releaseBudget()
	r.stopPauseTimer()
	r.connection.close(cause)
	if r.adopterGoroutines != nil {
		r.adopterGoroutines.Done()
	}
}

func (r *requestReader) stopPauseTimer() {
	if r.pauseTimer != nil {
		r.pauseTimer.Stop()
	}
}

// decideDisposition drops, refuses or admits the request that starts with p.
func (r *requestReader) decideDisposition(p *prefix) (disposition, error) {
	c := r.connection
	if c.receivingSince.load() == 0 {
		c.receivingSince.store(r.socket.receivedAt.load())
		if !c.isOneWay(p.id) {
			c.requestedAt.store(c.receivingSince.load())
		}
		r.backlog = r.estimator.measureBacklog(p.sentAt, c.receivingSince.load(), r.socket.hasWaited)
		r.socket.hasWaited = false
	}
	receivedAt := c.receivingSince.load()
	headerPrefix, err := r.frames.readHeaderPrefix(p)
	if err != nil {
		return dispositionUndecided, err
	}
	if r.backlog >= p.timeout || r.parked.byteCount >= maxParkedBytes {
		r.server.expiredCount.Add(1)
		return dispositionDiscard, nil
	}
	r.observeResume()
	if verdict := r.filterRequest(p, headerPrefix, receivedAt, r.backlog); verdict.IsAdmitted {
		c.pendingThrottle.Store(&frame{kind: kindThrottle, id: p.id, method: Method(verdict.ScopeSize),
			deadline: receivedAt + verdict.Throttle, header: verdict.Refusal})
		if c.resumeCount.Load() != r.resumeCount {
			c.Resume()
		}
	} else if verdict.MayClose && r.server.hasDialFilter.Load() {
		r.server.evictionCount.Add(1)
		resetOnClose(r.socket.raw)
		return dispositionUndecided, errThrottleIgnored
	} else if verdict.Refusal != nil {
		if !verdict.IsSilent && !c.isOneWay(p.id) {
			c.sendRefusal(p.id, &verdict, receivedAt, r.resumeCount)
		}
		return dispositionDiscard, nil
	}
	r.deadline = receivedAt + p.timeout - r.backlog
	return dispositionDeliver, nil
}

// deliverRequest bounds the memory of requests that clients send slowly. A complete request is the Handler's to bound.
func (r *requestReader) deliverRequest(p *prefix) error {
	c, size := r.connection, int64(p.getPayloadSize())
	if size > maxUnbudgetedSize && !r.session.principal.IsPeer && !c.holdsBudget.Load() && !r.acquireBudget(size) {
		return errSuspended
	}
	if r.frames.payload == nil {
		var payload []byte
		payload, r.pooledPayload = allocatePayload(p)
		r.frames.startPayload(payload)
	}
	checksums, err := r.chunks.readChunk(r.frames, p)
	if err != nil {
		return err
	}
	header, body, err := r.frames.readPayload(p)
	if err != nil {
		return err
	}
	r.releaseBudget()
	completedAt, id := r.socket.receivedAt.load(), p.id
	method, pooledPayload := p.method, r.pooledPayload
	r.pooledPayload = nil
	c.callCount.Add(1)
	r.startOrParkCall(&Call{
		Request: Request{Method: p.method, Header: header, Body: body, Timeout: r.deadline - completedAt, IsBulk: r.session.isBulk, IsRetry: p.isRetry,
			Recipient: p.recipient, BodyChecksums: checksums},
		Principal:          r.session.principal,
		UsesClientProtocol: r.session.usesClientProtocol,
		ReceivedAt:         epoch.Add(completedAt),
		ReadyWait:          r.preview.ReadyWait,
		HasPassedGate:      r.server.gate != nil,
		Respond:            func(response Response) { c.sendResponse(id, method, response) },
		pooledPayload:      pooledPayload,
	})
	return nil
}

func (r *requestReader) filterRequest(p *prefix, headerPrefix []byte, now timestamp, backlog time.Duration) Verdict {
	isSample := r.takeTransitSample(now)
	delay := r.transit.measureDelay(p.sentAt, now)
	if counters := r.socket.counters; counters != nil && !r.session.isBulk {
		counters.ReceiveDelays.Record(delay)
	}
	if r.server.gate == nil {
		return Verdict{}
	}
	r.preview = Preview{
		Method:          p.method,
		HeaderPrefix:    headerPrefix,
		Timeout:         p.timeout,
		Size:            p.getPayloadSize(),
		IsBulk:          r.session.isBulk,
		IsPeer:          r.session.principal.IsPeer,
		IsRetry:         p.isRetry,
		ReceivedAt:      epoch.Add(now),
		Backlog:         backlog,
		TransitDelay:    delay - backlog,
		IsTransitSample: isSample,
		Connection:      r.connection,
		GateState:       r.preview.GateState,
	}
	if receiver := r.connection.receiver; receiver.loop != nil {
		r.preview.ReadyWait = max(now-receiver.scheduledAt, 0)
	}
	verdict := r.server.gate.FilterCall(&r.preview)
	if verdict.Pause > 0 && !r.preview.IsPeer {
		r.pausedUntil = now + verdict.Pause
	}
	return verdict
}

// acquireBudget reports whether size bytes were available at once. Otherwise the receiver is woken when they are, or
// when the connection closes.
func (r *requestReader) acquireBudget(size int64) bool {
	c, budget := r.connection, r.server.getReceiveBudget(r.session)
	c.budgetOffset.Store(r.socket.receivedBytes.Load())
	memory := r.server.options.MemoryBudget
	weight := memory.ComputeWeight(size, budget.capacity)
	if r.budgetedBytes, r.budgetWeight = size, weight; budget.TryAcquire(weight) {
		memory.AddBytes(size)
		c.holdsBudget.Store(true)
		return true
	}
	c.isSuspended.Store(true)
	r.awaitsBudget.Store(true)
	c.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, maxBudgetWait)
		defer cancel()
		budget.waiterCount.Add(1)
		err := budget.Acquire(ctx, weight)
		if err == nil {
			memory.AddBytes(size)
		}
		budget.waiterCount.Add(-1)
		if errors.Is(err, context.DeadlineExceeded) {
			c.evictCaller(errors.New("no memory for the caller's request"))
		}
		c.receivingSince.store(getTimestamp())
		c.holdsBudget.Store(err == nil)
		r.awaitsBudget.Store(false)
		c.receiver.wakeReader()
	})
	return false
}

func (r *requestReader) releaseBudget() {
	if r.connection.holdsBudget.Load() {
		r.connection.holdsBudget.Store(false)
		r.server.getReceiveBudget(r.session).Release(r.budgetWeight)
		r.server.options.MemoryBudget.AddBytes(-r.budgetedBytes)
	}
}

func (r *requestReader) observeResume() {
	if count := r.connection.resumeCount.Load(); count != r.resumeCount {
		r.resumeCount, r.pausedUntil = count, 0
	}
}

// applyPause precedes each read from the kernel. Requests that arrive during a pause cost no wake-up, and are
// afterwards read and answered in one batch.
func (r *requestReader) applyPause() (err error) {
	defer func() { r.connection.receiver.setPaused(err != nil) }()
	if r.observeResume(); r.pausedUntil <= r.socket.receivedAt.load() || !r.socket.isDrained || r.connection.holdsBudget.Load() {
		return nil
	}
	remaining := r.pausedUntil - getTimestamp()
	if remaining <= 0 {
		r.pausedUntil = 0
		return nil
	}
	if r.pauseTimerAt != r.pausedUntil {
		r.server.pauseCount.Add(1)
		r.connection.pausedUntil.store(r.pausedUntil)
		r.stopPauseTimer()
		r.pauseTimerAt, r.pauseTimer = r.pausedUntil, time.AfterFunc(remaining, r.connection.receiver.wakeReader)
	}
	r.connection.isSuspended.Store(true)
	return errSuspended
}
