package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxIdleWorkers bounds the goroutines that are kept, with their grown stacks, for later calls.
const maxIdleWorkers = 128

// loopback is a transport that serves calls to the node's own address in process. They bypass admission control,
// because each is part of a request that has been admitted already. It names the node's cluster as the recipient of every call.
type loopback struct {
	rpc.Transport
	address   string
	identity  *wire.Identity
	serve     func(*rpc.Call)
	tryServe  wire.NonBlockingHandler
	handoff   chan *rpc.Call // To an idle worker.
	idleCount atomic.Int32

	mutex    sync.RWMutex
	isClosed bool
	workers  sync.WaitGroup
}

var _ rpc.TransferObserver = (*loopback)(nil)

func (l *loopback) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if request.Recipient.ClusterID = l.identity.GetClusterID(); address != l.address {
		l.Transport.Send(address, request, done)
		return
	}
	call := &rpc.Call{Request: request, Principal: rpc.Principal{IsPeer: true}, ReceivedAt: time.Now(), OwnsBuffer: true,
		Respond: func(response rpc.Response) { done(response, nil) }}
	requeue := func(call *rpc.Call) {
		if !l.startCall(call) {
			done(rpc.Response{}, rpc.ErrNotSent)
		}
	}
	if !l.tryServe(call, requeue) {
		requeue(call)
	}
}

func (l *loopback) startCall(call *rpc.Call) (isStarted bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.isClosed {
		return false
	}
	select {
	case l.handoff <- call:
	default:
		l.workers.Go(func() { l.runWorker(call) })
	}
	return true
}

func (l *loopback) runWorker(call *rpc.Call) {
	for call != nil {
		l.serve(call)
		if call = nil; l.idleCount.Add(1) <= maxIdleWorkers {
			call = <-l.handoff
		}
		l.idleCount.Add(-1)
	}
}

func (l *loopback) IsConnected(address string) bool {
	return address == l.address || l.Transport.IsConnected(address)
}

// Connect implements rpc.Connector.
func (l *loopback) Connect(address string) {
	if connector, isConnector := l.Transport.(rpc.Connector); isConnector && address != l.address {
		connector.Connect(address)
	}
}

// GetRoundTrip implements rpc.RoundTripObserver.
func (l *loopback) GetRoundTrip() time.Duration { return rpc.GetRoundTrip(l.Transport) }

// IsTransferringWith implements rpc.TransferObserver.
func (l *loopback) IsTransferringWith(address string, isUpload bool) bool {
	observer, isObserver := l.Transport.(rpc.TransferObserver)
	return isObserver && observer.IsTransferringWith(address, isUpload)
}

// close refuses new calls and waits for the running ones.
func (l *loopback) close() {
	l.mutex.Lock()
	if !l.isClosed {
		l.isClosed = true
		close(l.handoff)
	}
	l.mutex.Unlock()
	l.workers.Wait()
}
