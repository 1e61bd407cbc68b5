package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	baseLatency     = 400 * time.Microsecond
	maxMessageDelay = 6 * time.Second
)

var (
	errConnectionReset   = errors.New("connection reset")
	errConnectionRefused = fmt.Errorf("%w: %w", rpc.ErrNotSent, syscall.ECONNREFUSED)
)

// linkFaults are the probabilities of the random faults of each message.
type linkFaults struct {
	lossRate, delayRate, duplicateRate float64
	resetRate                          float64 // Share of the losses that reset the connection, which ends the call before its timeout.
	// Further loss and delay for the messages of single methods.
	methodLossRates, methodDelayRates map[rpc.Method]float64
}

// network connects endpoints. Messages are reordered freely, and never corrupted.
type network struct {
	random       random
	trace        *trace
	faults       atomic.Pointer[linkFaults]
	messageCount atomic.Uint64
	arrivalCount atomic.Uint64 // It rises only while the simulated clock runs.
	interceptors atomic.Pointer[[]*interceptor]
	getPathDelay func(*message) time.Duration // Adds to the random delay. It may be set before the first message.
	onDelivery   func(*message)               // Adds the message to the trace, unless it is replaced before the first one.
	// roundTrip is what endpoints report as measured, in nanoseconds. While it is 0, their dispatchers send no parallel reads.
	roundTrip atomic.Int64

	mutex     sync.Mutex
	listeners map[string]*endpoint
}

func newNetwork(random random, trace *trace) *network {
	n := &network{random: random, trace: trace, listeners: map[string]*endpoint{}}
	n.onDelivery = func(m *message) { trace.addEvent("delivered %v", m) }
	n.faults.Store(&linkFaults{})
	n.interceptors.Store(new([]*interceptor))
	return n
}

// endpoint is the rpc.Transport of one process. Nothing leaves it or reaches it once it is closed.
type endpoint struct {
	network    *network
	name       string
	address    string // Where it listens.
	principal  rpc.Principal
	beforeSend func() // May be nil.
	handler    rpc.Handler
	isClosed   atomic.Bool
	hasExited  atomic.Bool // See resetCalls.
	openCalls  sync.Map    // Of *message.
	// continuity is nil unless the endpoint is a node's. connections holds the processes that this node may call.
	continuity        *continuity.Monitor
	connections       sync.Map    // Of *endpoint.
	hasPeerConnection atomic.Bool // In either direction.
	proofs            sync.Map    // The rpc.Proof of each *endpoint that a client has called.
}

func (e *endpoint) startListening(handler rpc.Handler) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if !e.isClosed.Load() {
		e.handler, e.network.listeners[e.address] = handler, e
	}
}

func (n *network) findListener(address string) *endpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if listener := n.listeners[address]; listener != nil && !listener.isClosed.Load() {
		return listener
	}
	return nil
}

// IsConnected implements rpc.Transport.
func (e *endpoint) IsConnected(string) bool { return true }

// GetRoundTrip implements rpc.RoundTripObserver.
func (e *endpoint) GetRoundTrip() time.Duration { return time.Duration(e.network.roundTrip.Load()) }

// getProof returns the proof of continuity of the connection to receiver (R18).
func (e *endpoint) getProof(receiver *endpoint) rpc.Proof {
	if e.continuity != nil || receiver.continuity == nil { // deliverRequest waits for the proof of a peer connection.
		return rpc.CompletedProof
	}
	proof, isConnected := e.proofs.Load(receiver)
	if !isConnected {
		proof, _ = e.proofs.LoadOrStore(receiver, receiver.continuity.WatchProof())
	}
	return proof.(rpc.Proof)
}

// isPeerConnected reports whether this node may call the process at address without a further proof (R18).
func (e *endpoint) isPeerConnected(address string) bool {
	_, isConnected := e.connections.Load(e.network.findListener(address))
	return isConnected
}

// Send implements rpc.Transport.
func (e *endpoint) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	n := e.network
	var isDone atomic.Bool
	timeout := time.AfterFunc(request.Timeout, func() {
		if !isDone.Swap(true) {
			done(rpc.Response{}, rpc.ErrTimeout)
		}
	})
	finish := func(response rpc.Response, err error) {
		if !isDone.Swap(true) {
			timeout.Stop()
			done(response, err)
		}
	}
	listener, to := n.findListener(address), address
	if listener != nil {
		to = listener.name
	}
	if listener == nil && n.random.drawEvent(.8) || e.isClosed.Load() {
		time.AfterFunc(baseLatency, func() { finish(rpc.Response{}, errConnectionRefused) })
		return
	}
	sent := &message{id: n.messageCount.Add(1), from: e.name, to: to, address: address, request: &request, finish: finish}
	e.sendMessage(sent, func() { e.deliverRequest(sent, false) })
	if !isWrite(request.Method) {
		e.drawDuplicate(sent)
	}
}

// isWrite reports whether a refusal of method promises that nothing was stored. That promise relies on the real
// transport's at-most-once delivery, so such a request is duplicated only after it has succeeded.
func isWrite(method rpc.Method) bool {
	return method == wire.MethodPut || method == wire.MethodReplicate || method == wire.MethodChangeVersion
}

func (e *endpoint) drawDuplicate(request *message) {
	if n := e.network; n.random.drawEvent(n.faults.Load().duplicateRate) && !e.isClosed.Load() {
		duplicate := *request
		duplicate.finish = func(rpc.Response, error) {}
		time.AfterFunc(n.random.drawHeavyTailed(maxMessageDelay), func() {
			n.deliverMessage(&duplicate, func() { e.deliverRequest(&duplicate, true) })
		})
	}
}

// deliverRequest runs the receiver's handler. The response to a duplicate is discarded.
func (e *endpoint) deliverRequest(request *message, isDuplicate bool) {
	receiver := e.network.findListener(request.address)
	if receiver == nil {
		e.network.resetIfExited(request)
		return
	}
	if _, isConnected := e.connections.Load(receiver); isConnected || e.continuity == nil || request.request.Method == wire.MethodHeartbeat {
		e.callHandler(receiver, request, isDuplicate)
		return
	}
	go func() { // As in package rpc, a connection between two nodes carries no call before both have a proof (R18).
		ctx, cancel := context.WithTimeout(context.Background(), request.request.Timeout)
		defer cancel()
		var group errgroup.Group
		group.Go(func() error { return e.continuity.Prove(ctx) })
		group.Go(func() error { return receiver.continuity.Prove(ctx) })
		if group.Wait() != nil || receiver.isClosed.Load() {
			request.resetConnection()
			return
		}
		e.connections.Store(receiver, true)
		e.hasPeerConnection.Store(true)
		receiver.hasPeerConnection.Store(true)
		e.callHandler(receiver, request, isDuplicate)
	}()
}

func (e *endpoint) callHandler(receiver *endpoint, request *message, isDuplicate bool) {
	endCall := receiver.trackCall(request)
	receiver.handler.HandleCall(&rpc.Call{Request: *request.request, Principal: e.principal, Proof: e.getProof(receiver), ReceivedAt: time.Now(), Respond: func(response rpc.Response) {
		if endCall(); isDuplicate {
			return
		}
		receiver.sendMessage(&message{request.id, receiver.name, request.from, request.address, request.request, &response, request.finish}, func() {
			if !e.isClosed.Load() {
				request.finish(response, nil)
			}
		})
		if isWrite(request.request.Method) {
			if _, err := wire.DecodeResponse(response, nil); err == nil {
				e.drawDuplicate(request)
			}
		}
	}})
}

// sendMessage draws the faults of m.
func (e *endpoint) sendMessage(m *message, deliver func()) {
	if e.beforeSend != nil {
		e.beforeSend()
	}
	if e.isClosed.Load() {
		return
	}
	n := e.network
	faults, delay := n.faults.Load(), n.random.drawUniform(baseLatency)
	if n.random.drawEvent(faults.lossRate + faults.methodLossRates[m.request.Method]) {
		n.trace.addEvent("lost %v", m)
		if n.random.drawEvent(faults.resetRate) {
			time.AfterFunc(delay, m.resetConnection)
		}
		return
	}
	if n.random.drawEvent(faults.delayRate + faults.methodDelayRates[m.request.Method]) {
		delay += n.random.drawHeavyTailed(maxMessageDelay)
	}
	if n.getPathDelay != nil {
		delay += n.getPathDelay(m)
	}
	time.AfterFunc(delay, func() {
		n.arrivalCount.Add(1)
		n.deliverMessage(m, deliver)
	})
}

func (n *network) deliverMessage(m *message, deliver func()) {
	for _, candidate := range *n.interceptors.Load() {
		if candidate.isMatch(m) && candidate.captureMessage(m, deliver) {
			return
		}
	}
	n.onDelivery(m)
	deliver()
}

func (m *message) resetConnection() { m.finish(rpc.Response{}, errConnectionReset) }
