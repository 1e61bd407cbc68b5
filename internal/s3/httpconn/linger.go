package httpconn

import (
	"crypto/tls"
	"net"
	"time"
)

// A socket that is closed with unread input sends a reset. A client that is still sending its body then gets that reset
// instead of the response, so the server discards input until the client closes (RFC 9112, section 9.6).
const (
	maxLingeringCount = 64 // The server no longer counts these connections and their descriptors.
	maxLingerDuration = 30 * time.Second
	lingerReadTimeout = 2 * time.Second
)

// LingerOnClose makes Close wait for the client's end of the connection, unless the request in progress ends first.
func (c *Connection) LingerOnClose() { c.activity.Store(activityRefusing) }

func (c *Connection) discardInput() {
	defer c.listener.lingeringCount.Add(-1)
	if c.listener.lingeringCount.Add(1) > maxLingeringCount {
		return
	}
	// If one of these calls fails, so does the read.
	if encrypted, isTLS := c.Conn.(*tls.Conn); isTLS {
		_ = encrypted.CloseWrite()
	}
	tcp := c.socket.Conn.(*net.TCPConn)
	_ = tcp.CloseWrite()
	buffer := make([]byte, 32<<10)
	for deadline := time.Now().Add(maxLingerDuration); time.Now().Before(deadline); {
		_ = tcp.SetReadDeadline(time.Now().Add(lingerReadTimeout))
		if _, err := tcp.Read(buffer); err != nil {
			return
		}
	}
}
