package httpconn

import (
	"sync"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/flow/membudget"
)

// Estimates of the buffers and the stack that a connection holds while it waits for its client (journal/bugs/memory-bound-exceeded.md).
const (
	// BaseConnectionBytes is the memory of an idle connection without TLS.
	BaseConnectionBytes = 28 << 10
	tlsBytes            = 16 << 10
	transferBytes       = 32 << 10
	// tlsUploadBytes is the growth of the input buffer of crypto/tls, which lasts until the connection is closed.
	tlsUploadBytes = 32 << 10
)

// ConnectionMemory accounts for the memory that connections hold outside any shared pool. It is safe for concurrent use.
type ConnectionMemory struct {
	LimitBytes        int64
	Budget            *membudget.Budget // Lowers LimitBytes and Options.MemoryBytes. It may be nil.
	usedBytes         atomic.Int64
	transferringBytes atomic.Int64 // The part of usedBytes that connections with a transfer hold.
}

// getLimit treats the connections without a transfer as a kind of their own, so that transfers cannot take their memory.
func (m *ConnectionMemory) getLimit() int64 {
	transferringBytes := m.transferringBytes.Load()
	return min(transferringBytes+m.Budget.ComputeLimit(m.usedBytes.Load()-transferringBytes, m.LimitBytes), m.LimitBytes)
}

// IsExhausted reports whether a further connection would exceed the limit.
func (m *ConnectionMemory) IsExhausted() bool { return m.usedBytes.Load() >= m.getLimit() }

// CountExcessConnections returns how many idle connections must close for a quarter of the limit to be free.
func (m *ConnectionMemory) CountExcessConnections() int {
	return int((m.usedBytes.Load() - m.getLimit()*3/4) / BaseConnectionBytes)
}

// connectionCharge is one connection's part of a ConnectionMemory.
type connectionCharge struct {
	mutex                     sync.Mutex // A shutdown closes idle connections from another goroutine.
	byteCount                 int64
	hasTransfer, hasTLSUpload bool
}

// addCharge requires the mutex, unless the connection is still being accepted.
func (c *Connection) addCharge(byteCount int64) {
	c.charge.byteCount += byteCount
	c.listener.options.ConnectionMemory.usedBytes.Add(byteCount)
	c.listener.options.ConnectionMemory.Budget.AddBytes(byteCount)
}

func (c *Connection) chargeConnection() {
	if c.addCharge(BaseConnectionBytes); c.isTLS {
		c.addCharge(tlsBytes)
	}
}

// releaseCharge may be repeated.
func (c *Connection) releaseCharge() {
	c.charge.mutex.Lock()
	defer c.charge.mutex.Unlock()
	c.removeTransferCharge()
	c.addCharge(-c.charge.byteCount)
}

// BeginTransfer charges the streaming of a body until the end of the request. It returns false if that would take the last
// eighth of the ConnectionMemory, which is kept for other requests, or if its Budget is short. It may be repeated.
func (c *Connection) BeginTransfer(isUpload bool) bool {
	c.charge.mutex.Lock()
	defer c.charge.mutex.Unlock()
	if c.charge.hasTransfer {
		return true
	}
	memory := c.listener.options.ConnectionMemory
	if usedBytes := memory.usedBytes.Load(); usedBytes >= memory.LimitBytes*7/8 || !memory.Budget.AllowsNewWork(usedBytes, memory.LimitBytes*7/8) {
		return false
	}
	c.charge.hasTransfer = true
	if c.addCharge(transferBytes); isUpload && c.isTLS && !c.charge.hasTLSUpload {
		c.charge.hasTLSUpload = true
		c.addCharge(tlsUploadBytes)
	}
	memory.transferringBytes.Add(c.charge.byteCount)
	return true
}

func (c *Connection) endTransfer() {
	c.charge.mutex.Lock()
	defer c.charge.mutex.Unlock()
	c.removeTransferCharge()
}

// removeTransferCharge requires the mutex.
func (c *Connection) removeTransferCharge() {
	if c.charge.hasTransfer {
		c.charge.hasTransfer = false
		c.listener.options.ConnectionMemory.transferringBytes.Add(-c.charge.byteCount)
		c.addCharge(-transferBytes)
	}
}
