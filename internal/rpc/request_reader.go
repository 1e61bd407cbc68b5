package rpc

import (
	"fmt"
	"net"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
)

// maxUnbudgetedSize is the largest client request that is received without a share of the Server's budget.
const maxUnbudgetedSize = 8 << 10

// requestReader is the state of the goroutine that reads a serverConnection.
type requestReader struct {
	connection  *serverConnection
	server      *Server
	session     *session
	socket      *socket
	frames      frameReader
	estimator   backlogEstimator
	preview     Preview
	pausedUntil timestamp // The pause begins when the backlog is consumed.
}

func newRequestReader(connection *serverConnection, session *session) *requestReader {
	r := &requestReader{connection: connection, server: connection.server, session: session, socket: session.link.socket}
	r.frames.stream = session.link.stream
	r.socket.beforeRead, r.socket.hasWaited = nil, true
	if !session.principal.IsPeer {
		r.socket.beforeRead, r.socket.lentBufferCount = r.applyPause, &r.server.lentBufferCount
	}
	return r
}

func (r *requestReader) run() error {
	defer r.socket.releaseReadBuffer()
	for {
		if err := r.connection.waitForCapacity(r.session); err != nil {
			return err
		}
		p, err := r.frames.readPrefix()
		if err != nil {
			return err
		}
		if p.kind != kindRequest {
			return fmt.Errorf("caller sent frame kind %d, expected a request", p.kind)
		}
		if err := r.receiveRequest(&p); err != nil {
			return err
		}
		if r.connection.ctx.Err() != nil {
			return net.ErrClosed // Buffered requests of a revoked key must not run.
		}
	}
}

// receiveRequest drops, refuses or delivers the request that starts with p.
func (r *requestReader) receiveRequest(p *prefix) error {
	c, receivedAt := r.connection, r.socket.receivedAt.load()
	backlog := r.estimator.measureBacklog(p.sentAt, receivedAt, r.socket.hasWaited)
	r.socket.hasWaited = false
	c.receivingSince.store(receivedAt)
	defer c.receivingSince.store(0)
	headerPrefix, err := r.frames.readHeaderPrefix(p)
	if err != nil {
		return err
	}
	if backlog >= p.timeout {
		r.server.expiredCount.Add(1)
		return r.frames.discardPayload(p, headerPrefix)
	}
	if verdict := r.screenRequest(p, headerPrefix, receivedAt, backlog); verdict.Refusal != nil {
		if !verdict.IsSilent {
			c.sendRefusal(p.id, &verdict, receivedAt)
		}
		return r.frames.discardPayload(p, headerPrefix)
	}
	header, body, err := r.readPayload(p, headerPrefix)
	if err != nil {
		return err
	}
	completedAt, id := r.socket.receivedAt.load(), p.id
	timeout := p.timeout - backlog - (completedAt - receivedAt)
	c.callCount.Add(1)
	r.server.options.Handler.HandleCall(&Call{
		Request:    Request{Method: p.method, Header: header, Body: body, Timeout: timeout, IsBulk: r.session.isBulk, IsRetry: p.isRetry},
		Principal:  r.session.principal,
		ReceivedAt: epoch.Add(completedAt),
		IsScreened: r.server.gate != nil,
		Respond:    func(response Response) { c.respond(id, response) },
	})
	return nil
}

func (r *requestReader) screenRequest(p *prefix, headerPrefix []byte, now timestamp, backlog time.Duration) Verdict {
	if r.server.gate == nil {
		return Verdict{}
	}
	r.preview = Preview{
		Method:       p.method,
		HeaderPrefix: headerPrefix,
		Size:         p.getPayloadSize(),
		IsBulk:       r.session.isBulk,
		IsPeer:       r.session.principal.IsPeer,
		IsRetry:      p.isRetry,
		ReceivedAt:   epoch.Add(now),
		Backlog:      backlog,
		GateState:    r.preview.GateState,
	}
	verdict := r.server.gate.ScreenCall(&r.preview)
	if verdict.Pause > 0 && !r.preview.IsPeer {
		r.pausedUntil = now + verdict.Pause
	}
	return verdict
}

// readPayload bounds the memory of requests that clients deliver slowly. A complete request is the Handler's to bound.
func (r *requestReader) readPayload(p *prefix, headerPrefix []byte) (header, body []byte, err error) {
	size := int64(p.getPayloadSize())
	if size > maxUnbudgetedSize && !r.session.principal.IsPeer {
		if err := r.acquireBudget(size); err != nil {
			return nil, nil, err
		}
		r.connection.holdsBudget.Store(true)
		defer r.connection.holdsBudget.Store(false)
		defer r.server.receiveBudget.Release(size)
	}
	return r.frames.readPayload(p, headerPrefix)
}

func (r *requestReader) acquireBudget(size int64) error {
	if r.server.receiveBudget.TryAcquire(size) {
		return nil
	}
	r.connection.isSuspended.Store(true)
	defer r.connection.isSuspended.Store(false)
	r.server.receiveWaiterCount.Add(1)
	defer r.server.receiveWaiterCount.Add(-1)
	err := r.server.receiveBudget.Acquire(r.connection.ctx, size)
	r.connection.receivingSince.store(getTimestamp())
	return err
}

// applyPause precedes each read from the kernel. Requests that arrive during a pause cost no wake-up, and are
// afterwards read and answered in one batch.
func (r *requestReader) applyPause() error {
	if r.pausedUntil <= r.socket.receivedAt.load() || !r.socket.isDrained || r.connection.holdsBudget.Load() {
		return nil
	}
	r.server.pauseCount.Add(1)
	r.connection.isSuspended.Store(true)
	defer r.connection.isSuspended.Store(false)
	return clock.Sleep(r.connection.ctx, r.pausedUntil-getTimestamp())
}
