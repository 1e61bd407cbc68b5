// Package httpconn accepts and carries the connections of an HTTP/1.1 server. Under overload it admits connections
// rather than requests; journal/designs/s3-gateway.md gives the reasons.
package httpconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
)

// Connection is a client's connection, with or without TLS. One goroutine uses it; another may close it while it is idle.
type Connection struct {
	net.Conn    // TLS over socket, or socket itself.
	socket      socket
	isTLS       bool
	defersWrite bool
	unsentLimit int
	activity    atomic.Int32
	listener    *Listener
	probes      probeState
	charge      connectionCharge
	readAhead   bytes.Buffer // Plaintext that IsClosedByClient has read and Read has not returned.
}

func (l *Listener) newConnection(accepted *net.TCPConn) *Connection {
	c := &Connection{isTLS: l.options.TLS != nil, listener: l}
	c.socket.initialize(accepted)
	c.socket.budget, c.socket.stallTimeout = &l.budget, l.options.StallTimeout
	if c.Conn = &c.socket; c.isTLS {
		c.Conn = tls.Server(&c.socket, l.options.TLS)
	}
	return c
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.listener.connections.removeConnection(c)
	c.releaseCharge()
	if c.activity.CompareAndSwap(activityRefusing, activityServing) {
		c.discardInput()
	}
	return c.Conn.Close()
}

// ChargeRequestMemory sets the memory that a partly received body holds, and counts as progress. The caller must reset
// it to 0. The connection may be closed to free that memory.
func (c *Connection) ChargeRequestMemory(byteCount int64) {
	c.socket.budget.setCharge(&c.socket, byteCount)
}

// SetResponseMemory sets the memory that the next response holds. The connection may be closed to free that memory while
// its client does not read.
func (c *Connection) SetResponseMemory(byteCount int64) { c.socket.responseBytes = byteCount }

// IsTLS reports whether the connection is encrypted.
func (c *Connection) IsTLS() bool { return c.isTLS }

// DeferNextWrite lets the next Write share a system call with the one after it, which the caller must guarantee.
func (c *Connection) DeferNextWrite() { c.defersWrite = true }

// Write passes several TLS records to the kernel at once, whereas crypto/tls makes a system call for each.
func (c *Connection) Write(data []byte) (int, error) {
	if c.isTLS && !c.socket.hasInput {
		// crypto/tls would wait for the handshake here. fasthttp refuses a connection above its limit by a write from its
		// accept loop, which a silent client would then block.
		return 0, errors.New("write precedes the TLS handshake")
	}
	c.probes.mutex.Lock()
	defer c.probes.mutex.Unlock()
	isDeferred := c.defersWrite
	c.defersWrite, c.socket.isCorked = false, isDeferred || c.isTLS
	sentCount := min(c.probes.sentCount, len(data))
	c.probes.sentCount -= sentCount
	count, err := c.Conn.Write(data[sentCount:])
	if c.socket.isCorked = false; err == nil && !isDeferred {
		if err = c.socket.flushOutput(); err == nil {
			err = c.setAbortiveClose(false)
		}
	}
	return sentCount + count, err
}

// LimitUnsentBytes bounds the kernel's TCP memory, which all sockets share, that the connection holds when its client
// stalls. It does not limit the bytes in flight.
func (c *Connection) LimitUnsentBytes(byteCount int) {
	if c.unsentLimit != byteCount {
		c.unsentLimit = byteCount
		_ = c.socket.raw.Control(func(descriptor uintptr) { setUnsentLimit(descriptor, byteCount) }) // The next write fails too.
	}
}
