package rpc

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// errSuspended means that a connection's input cannot be processed further for now. It is a temporary net.Error,
// after which crypto/tls can read again.
var errSuspended error = suspension{}

type suspension struct{}

func (suspension) Error() string   { return "reading is suspended" }
func (suspension) Timeout() bool   { return false }
func (suspension) Temporary() bool { return true }

// inputProcessor consumes the input of one connection.
type inputProcessor interface {
	// processInput runs until an error. After errSuspended it is called again, at receiver.wake or at further input.
	processInput() error
	// endInput follows any other error.
	endInput(cause error)
}

// receiver runs an inputProcessor, one call at a time: on an EventLoop, or else on a goroutine whose reads block.
type receiver struct {
	processor  inputProcessor
	socket     *socket
	goroutines *sync.WaitGroup // Counts the receiver until its input ends.
	wakeUp     chan struct{}   // Nil on a loop.

	loop        *EventLoop
	phase       phase
	descriptor  int
	scheduledAt timestamp // Of the current turn.
	isPaused    bool
	boundTurn   func()
	needsTurn   atomic.Bool // An event or a wake-up has followed the start of the last turn.
	isScheduled bool        // A turn is queued or running, or the input has ended. loop.mutex guards it.
}

// attachLink prepares r for socket. If loop is nil or cannot take the socket, r gets a goroutine.
func (r *receiver) attachLink(loop *EventLoop, socket *socket, isPeer bool) {
	r.socket = socket
	if loop != nil && socket.raw != nil {
		if duplicate, descriptor, err := loop.poller.addSocket(socket.raw); err == nil {
			socket.replaceDescriptor(duplicate)
			r.loop, r.descriptor, r.boundTurn = loop, descriptor, r.runTurn
		}
	}
	switch {
	case r.loop == nil:
		r.wakeUp = make(chan struct{}, 1)
	case !isPeer:
		r.phase = phaseClientInput
	case !isLoopback(socket.RemoteAddr()): // There the round trip measures only the scheduler.
		loop.poller.moderator.recordRoundTrip(readKernelRoundTrip(socket.raw))
	}
}

func isLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}

func (r *receiver) startReading(processor inputProcessor, goroutines *sync.WaitGroup) {
	r.processor, r.goroutines = processor, goroutines
	if r.loop == nil {
		goroutines.Go(r.runBlocking) // A new goroutine drops the stack that the handshake grew.
		return
	}
	goroutines.Add(1)
	r.loop.mutex.Lock()
	defer r.loop.mutex.Unlock()
	r.loop.receivers[r.descriptor] = r
	r.handleEvent(socketEvent{hasInput: true}) // Earlier events were dropped.
}

func (r *receiver) runBlocking() {
	err := r.processor.processInput()
	for ; errors.Is(err, errSuspended); err = r.processor.processInput() {
		<-r.wakeUp
	}
	r.endInput(err)
}

func (r *receiver) endInput(cause error) {
	r.socket.releaseReadBuffer()
	r.processor.endInput(cause)
}

// closeSocket makes the input end, even while it is suspended.
func (r *receiver) closeSocket() {
	_ = r.socket.Close()
	r.wakeReader()
}

// setPaused keeps input from waking a receiver that would not read it. Only the inputProcessor may call it.
func (r *receiver) setPaused(isPaused bool) {
	if r.loop != nil && isPaused != r.isPaused {
		r.isPaused = isPaused
		_ = r.socket.raw.Control(func(descriptor uintptr) { r.loop.poller.setInputWatched(int(descriptor), !isPaused) })
	}
}

// wakeReader has processInput called again.
func (r *receiver) wakeReader() {
	if r.loop == nil {
		notifyWaiter(r.wakeUp)
		return
	}
	r.loop.mutex.Lock()
	defer r.loop.mutex.Unlock()
	r.scheduleTurn()
}

// handleEvent and scheduleTurn require loop.mutex.
func (r *receiver) handleEvent(event socketEvent) {
	isNewDisconnect := event.isDisconnected && !r.socket.isDisconnected.Load()
	if r.socket.handleEvent(event); isNewDisconnect && r.phase == phaseClientInput {
		if delay := r.loop.disconnects.reserveTurn(getTimestamp(), r.loop.processorCount); delay > 0 {
			time.AfterFunc(delay, r.wakeReader)
			return
		}
	}
	if event.hasInput {
		r.scheduleTurn()
	}
}

func (r *receiver) scheduleTurn() {
	if r.needsTurn.Store(true); !r.isScheduled {
		r.isScheduled, r.scheduledAt = true, getTimestamp()
		r.loop.pushTask(r.phase, r.boundTurn)
	}
}

func (r *receiver) runTurn() {
	r.needsTurn.Store(false)
	r.socket.turnReadCount = 0
	err := r.processor.processInput()
	isEnded := !errors.Is(err, errSuspended)
	if isEnded {
		r.endInput(err)
		defer r.goroutines.Done()
	}
	r.loop.mutex.Lock()
	defer r.loop.mutex.Unlock()
	if isEnded {
		if r.loop.receivers[r.descriptor] == r { // Otherwise the descriptor has been reused.
			delete(r.loop.receivers, r.descriptor)
		}
	} else if r.isScheduled = false; r.needsTurn.Load() || r.socket.turnReadCount == maxReadsPerTurn {
		r.scheduleTurn()
	}
}
