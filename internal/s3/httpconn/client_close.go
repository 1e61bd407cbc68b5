package httpconn

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

// maxReadAheadBytes bounds the unread plaintext, such as pipelined requests, behind which a close_notify alert is found.
const maxReadAheadBytes = 4 << 10

func (c *Connection) readPlaintext(buffer []byte) (int, error) {
	if c.readAhead.Len() == 0 {
		return c.Conn.Read(buffer)
	}
	count, err := c.readAhead.Read(buffer)
	if c.readAhead.Len() == 0 {
		c.readAhead = bytes.Buffer{} // An idle connection keeps no large buffer.
	}
	return count, err
}

// IsClosedByClient reports whether the client has closed the connection, even if only for writing or only its TLS session.
// It is safe for concurrent use, except with Read.
func (c *Connection) IsClosedByClient() bool {
	c.probes.mutex.Lock()
	defer c.probes.mutex.Unlock()
	return c.isClosedByClientLocked()
}

func (c *Connection) isClosedByClientLocked() bool {
	// Without input, a read of the TLS session would start its handshake.
	return rawio.IsClosed(c.socket.raw) || c.isTLS && c.socket.hasInput && c.hasTLSSessionEnded()
}

// hasTLSSessionEnded decrypts the input that has arrived, without waiting for more. A client that follows the two-way shutdown
// of OpenSSL sends close_notify and keeps its socket open until the server answers, so TCP shows no close.
func (c *Connection) hasTLSSessionEnded() bool {
	c.socket.isNonblocking = true
	_, err := io.CopyN(&c.readAhead, c.Conn, int64(maxReadAheadBytes-c.readAhead.Len()))
	c.socket.isNonblocking = false
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded) // crypto/tls repeats any other error to the next Read.
}
