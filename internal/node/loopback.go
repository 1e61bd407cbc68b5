package node

import (
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/rpc"
)

// loopback is a transport that serves calls to the node's own address in process. They bypass admission control,
// because each is part of a request that has been admitted already.
type loopback struct {
	rpc.Transport
	address string
	serve   func(*rpc.Call)

	mutex    sync.RWMutex
	isClosed bool
	calls    sync.WaitGroup
}

func (l *loopback) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if address != l.address {
		l.Transport.Send(address, request, done)
		return
	}
	call := &rpc.Call{Request: request, Principal: rpc.Principal{IsPeer: true}, ReceivedAt: time.Now(),
		Respond: func(response rpc.Response) { done(response, nil) }}
	l.mutex.RLock()
	isClosed := l.isClosed
	if !isClosed {
		l.calls.Go(func() { l.serve(call) })
	}
	l.mutex.RUnlock()
	if isClosed {
		done(rpc.Response{}, rpc.ErrNotSent)
	}
}

func (l *loopback) IsConnected(address string) bool {
	return address == l.address || l.Transport.IsConnected(address)
}

// close refuses new calls and waits for the running ones.
func (l *loopback) close() {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.calls.Wait()
}
