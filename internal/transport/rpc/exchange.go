package rpc

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"sync/atomic"
	"time"
)

// Two nodes that call each other share one connection, so that requests, responses and TCP's acknowledgements share
// packets. Each first dials the other as usual, so only a dial ever binds an address to a process. Three introductions then
// merge the connections:
//
//  1. A caller sends its process ID.
//  2. The server answers with its ticket, from which the caller derives the server's process ID.
//  3. The process with the higher ID returns that ticket on the connection that it has accepted, sends its later requests
//     there, and closes its own connection when that has no calls left.
//
// Only an authenticated caller learns a ticket, so step 3 authenticates a server even without TLS. Neither side reads or
// writes a frame before its proof of continuity (R18), so both directions have both proofs.

const (
	introductionSize = 16
	// retirementInterval is how often a replaced connection checks whether it has calls left.
	retirementInterval = 250 * time.Millisecond
)

var errUnexpectedIntroduction = errors.New("introduction on a connection that cannot carry calls in both directions")

type (
	ticket    [introductionSize]byte
	processID [introductionSize]byte
)

func (t ticket) deriveProcessID() processID {
	digest := sha256.Sum256(t[:])
	return processID(digest[:])
}

// Exchange lets one Server and one Pool share their connections to peers. Both need the same EventLoop and ProveContinuity.
type Exchange struct {
	ticket    ticket
	processID processID
	server    atomic.Pointer[Server]
	pool      atomic.Pointer[Pool]
}

// NewExchange returns an Exchange for ServerOptions and PoolOptions.
func NewExchange() *Exchange {
	e := new(Exchange)
	_, _ = rand.Read(e.ticket[:]) // rand.Read never returns an error.
	e.processID = e.ticket.deriveProcessID()
	return e
}

// shouldAdopt reports whether this process moves its calls to the connection that remoteID has dialed.
func (e *Exchange) shouldAdopt(remoteID processID) bool {
	return bytes.Compare(remoteID[:], e.processID[:]) < 0
}

// getExchange returns nil unless the connection may become two-way. It requires an established connection.
func (c *callerConnection) getExchange() *Exchange {
	if c.loop == nil {
		return nil
	}
	return c.pool.options.Exchange
}

// processIntroduction is step 2.
func (r *requestReader) processIntroduction(p *prefix) error {
	if !r.session.mayBeTwoWay {
		return errUnexpectedIntroduction
	}
	header, _, err := r.frames.readPayload(p)
	exchange := r.server.options.Exchange
	if err != nil || exchange == nil || r.connection.loop == nil {
		return err
	}
	if remoteID := processID(header); exchange.shouldAdopt(remoteID) {
		r.adoptionID = &remoteID
	}
	r.connection.sendFrame(frame{kind: kindIntroduction, header: exchange.ticket[:]}, false)
	return nil
}

// processIntroduction receives the messages of steps 2 and 3.
func (c *callerConnection) processIntroduction(p *prefix) error {
	exchange := c.getExchange()
	if exchange == nil {
		return errUnexpectedIntroduction
	}
	header, _, err := c.frames.readPayload(p)
	if err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(header, exchange.ticket[:]) == 1 {
		return c.attachServer(exchange.server.Load())
	}
	if remoteID := ticket(header).deriveProcessID(); exchange.shouldAdopt(remoteID) {
		c.pool.mutex.Lock()
		defer c.pool.mutex.Unlock()
		if c.pool.connections[c.route] == c {
			c.remoteTicket, c.remoteID, c.pool.replaceable[remoteID] = ticket(header), remoteID, c
		}
	}
	return nil
}

// attachServer lets server answer the requests that arrive on c.
func (c *callerConnection) attachServer(server *Server) error {
	if server == nil { // The ticket is not known outside the process yet.
		return errUnexpectedIntroduction
	}
	callee := newServerConnection(server, c.link.socket.Conn, c.sender, c.receiver)
	session := &session{link: c.link, principal: Principal{IsPeer: true}, proof: CompletedProof}
	callee.session.Store(session)
	callee.answeredAt.store(getTimestamp())
	if !server.connections.addTwoWayConnection(callee, &server.goroutines) {
		return errors.New("the node's server is closed")
	}
	c.requests = newRequestReader(callee, session, c.frames)
	c.requests.adopterGoroutines = &server.goroutines
	c.mutex.Lock()
	c.callee.Store(callee)
	isClosed := c.isClosed
	c.mutex.Unlock()
	if isClosed {
		callee.releaseResources()
	}
	return nil
}

// adoptConnection is step 3. It follows a request, which shows that the connection is alive and that both sides call.
func (r *requestReader) adoptConnection() {
	pool := r.server.options.Exchange.pool.Load()
	if pool == nil {
		return
	}
	pool.mutex.RLock()
	replaced := pool.replaceable[*r.adoptionID]
	pool.mutex.RUnlock()
	if replaced == nil {
		return
	}
	adopted := newCallerConnection(pool, replaced.route, r.connection.sender, r.connection.receiver)
	adopted.frames = r.frames
	if pool.replaceConnection(replaced, adopted) {
		r.adoptionID, r.adopterGoroutines = nil, &pool.goroutines
	}
}

// replaceConnection routes later calls to adopted, and counts its reader in p.goroutines.
func (p *Pool) replaceConnection(replaced, adopted *callerConnection) (isReplaced bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.connections[replaced.route] != replaced || !adopted.attachToAcceptedConnection(replaced.remoteTicket) {
		return false
	}
	p.goroutines.Add(1)
	delete(p.replaceable, replaced.remoteID)
	p.connections[replaced.route], p.retired[replaced] = adopted, struct{}{}
	replaced.mutex.Lock()
	defer replaced.mutex.Unlock()
	if replaced.isRetired = true; !replaced.isClosed {
		replaced.scheduleTimer(getTimestamp() + retirementInterval)
	}
	return true
}

// attachToAcceptedConnection queues remoteTicket, which precedes the first request.
func (c *callerConnection) attachToAcceptedConnection(remoteTicket ticket) (isAttached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return false
	}
	c.caller.Store(c)
	c.phase = phasePeerRequests
	c.startIdleTimer()
	c.markEstablished()
	c.appendFrame(frame{kind: kindIntroduction, header: remoteTicket[:], account: &c.byteAccount})
	if !c.isWriting {
		c.scheduleWrite()
	}
	return true
}
