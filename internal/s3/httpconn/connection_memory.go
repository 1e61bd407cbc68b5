package httpconn

import (
	"sync"
	"sync/atomic"
)

// Estimates of the buffers and the stack that a connection holds while it waits for its client (journal/bug-memory-bound-exceeded.md).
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
	LimitBytes int64
	usedBytes  atomic.Int64
}

// IsExhausted reports whether a further connection would exceed the limit.
func (m *ConnectionMemory) IsExhausted() bool { return m.usedBytes.Load() >= m.LimitBytes }

// CountExcessConnections returns how many idle connections must close for a quarter of the limit to be free.
func (m *ConnectionMemory) CountExcessConnections() int {
	return int((m.usedBytes.Load() - m.LimitBytes*3/4) / BaseConnectionBytes)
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
	c.charge.hasTransfer = false
	c.addCharge(-c.charge.byteCount)
}

// BeginTransfer charges the streaming of a body until the end of the request. It returns false if that would take the last
// eighth of the ConnectionMemory, which is kept for other requests. It may be repeated.
func (c *Connection) BeginTransfer(isUpload bool) bool {
	c.charge.mutex.Lock()
	defer c.charge.mutex.Unlock()
	if c.charge.hasTransfer {
		return true
	}
	if memory := c.listener.options.ConnectionMemory; memory.usedBytes.Load() >= memory.LimitBytes*7/8 {
		return false
	}
	c.charge.hasTransfer = true
	if c.addCharge(transferBytes); isUpload && c.isTLS && !c.charge.hasTLSUpload {
		c.charge.hasTLSUpload = true
		c.addCharge(tlsUploadBytes)
	}
	return true
}

func (c *Connection) endTransfer() {
	c.charge.mutex.Lock()
	defer c.charge.mutex.Unlock()
	if c.charge.hasTransfer {
		c.charge.hasTransfer = false
		c.addCharge(-transferBytes)
	}
}
