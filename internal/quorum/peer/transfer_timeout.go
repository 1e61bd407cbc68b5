package peer

import (
	"errors"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// minTransferTimeout is how long a transfer waits for a node that is usually fast before it turns to another.
	minTransferTimeout = 3 * time.Second
	// maxTransferTimeout is how long it waits at most for one whose disk hangs.
	maxTransferTimeout = 10 * time.Minute
	// timeoutFactor leaves room for a transfer to double its batches in flight.
	timeoutFactor = 3
	// A raised timeout holds for this many times its own length.
	timeoutLifetimeFactor = 10
)

// transferTimeouts holds the timeouts of the nodes that have recently been slow. How long a page or batch takes depends on
// the node's disk and link, so any fixed timeout would stall a transfer from some node for good.
type transferTimeouts struct {
	mutex     sync.Mutex
	byAddress map[string]raisedTimeout
}

type raisedTimeout struct {
	timeout   time.Duration
	expiresAt time.Time
}

// GetTransferTimeout returns the timeout of a page or batch from the node at address: a multiple of what the slowest
// recent one has taken.
func (c *Caller) GetTransferTimeout(address string) time.Duration {
	t := &c.transferTimeouts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getTimeout(address)
}

// recordTransfer counts an unanswered request only if its node then answers a ping. Otherwise an outage would raise the
// timeout, and a request that it has swallowed would delay the first transfer afterwards by as long again.
func (t NodeTransport) recordTransfer(listedAddress string, duration time.Duration, err error) {
	timeouts := &t.caller.transferTimeouts
	if err == nil {
		timeouts.recordDuration(listedAddress, duration)
	} else if errors.Is(err, rpc.ErrTimeout) {
		t.Send(listedAddress, rpc.Request{Method: wire.MethodPing, Timeout: minTransferTimeout}, func(_ rpc.Response, err error) {
			if err == nil {
				timeouts.recordDuration(listedAddress, duration)
			}
		})
	}
}

func (t *transferTimeouts) getTimeout(address string) time.Duration {
	if raised := t.byAddress[address]; time.Now().Before(raised.expiresAt) {
		return raised.timeout
	}
	delete(t.byAddress, address)
	return minTransferTimeout
}

func (t *transferTimeouts) recordDuration(address string, duration time.Duration) {
	if timeoutFactor*duration <= minTransferTimeout {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byAddress == nil {
		t.byAddress = map[string]raisedTimeout{}
	}
	if current := t.getTimeout(address); 2*timeoutFactor*duration > current { // A much faster request lets the timeout expire.
		timeout := min(max(current, timeoutFactor*duration), maxTransferTimeout)
		t.byAddress[address] = raisedTimeout{timeout, time.Now().Add(timeoutLifetimeFactor * timeout)}
	}
}

// isTransferRequest reports whether request reads a page or batch.
func isTransferRequest(request *rpc.Request) bool {
	method := request.Method
	return wire.IsBackgroundMethod(method) || request.IsBulk && (method == wire.MethodFetch || method == wire.MethodFetchChunk || method == wire.MethodScan)
}
