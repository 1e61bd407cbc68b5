package httpconn

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// responsePrefix starts every response, so it can be sent before the status is known.
	responsePrefix = "HTTP/1.1"
	// segmentsPerProbe avoids the client's delayed acknowledgement, which applies to a single segment.
	segmentsPerProbe = 2
	// The kernel has no event for an acknowledgement, so a probe polls at a quarter of its duration, within these bounds.
	minProbePollInterval = 50 * time.Microsecond
	maxProbePollInterval = 50 * time.Millisecond
)

// Errors of ProbeClient.
var (
	ErrClientClosed = errors.New("the client has closed the connection")
	ErrProbeLimit   = errors.New("the response has no room for another probe")
)

// probeState belongs to the request in progress.
type probeState struct {
	mutex                sync.Mutex // Also guards the connection's output, to which a read of the TLS session can add an alert.
	isAllowed, hasFailed bool
	sentCount            int  // Bytes of responsePrefix that the next Write must omit.
	isAbortive           bool // A close sends a reset.
}

// AllowProbes starts or ends the period in which the server writes nothing and sets no write deadline, and after which it
// writes a status line. The previous response must have been flushed. It waits for a probe in progress.
func (c *Connection) AllowProbes(isAllowed bool) {
	c.probes.mutex.Lock()
	defer c.probes.mutex.Unlock()
	if c.probes.isAllowed = isAllowed; isAllowed {
		c.probes.hasFailed = false // A probe of the previous request may have timed out on a link that has since recovered.
	}
}

// ProbeClient returns nil if the client's socket was open at some time during the call. The absence of a FIN does not show
// that, because TCP can retransmit a request without it. So it sends the first bytes of the response, which an open socket
// acknowledges and a closed one answers with a reset (RFC 1122, section 4.2.2.13). A lenient parser would take those bytes for
// status 200 if the connection ended there, so until the response follows, a close or a crash sends a reset.
//
// A request has four probes; after them the result is ErrProbeLimit. While probes are not allowed, it only looks for a close
// that has arrived. It is safe for concurrent use. While it waits, it calls onWait with the time so far, never concurrently.
func (c *Connection) ProbeClient(onWait func(time.Duration)) error {
	c.probes.mutex.Lock()
	defer c.probes.mutex.Unlock()
	if c.probes.isAllowed && !c.probes.hasFailed {
		if c.probes.sentCount+segmentsPerProbe > len(responsePrefix) {
			return ErrProbeLimit
		}
		c.probes.hasFailed = c.sendProbe() != nil || !c.waitForAcknowledgement(onWait)
	}
	if c.probes.hasFailed || c.isClosedByClientLocked() {
		return ErrClientClosed
	}
	return nil
}

func (c *Connection) sendProbe() error {
	_ = c.SetWriteDeadline(time.Now().Add(c.socket.stallTimeout)) // On a closed connection, the write fails too.
	if err := c.setAbortiveClose(true); err != nil {
		return err
	}
	for range segmentsPerProbe {
		if _, err := io.WriteString(c.Conn, responsePrefix[c.probes.sentCount:][:1]); err != nil {
			return err
		}
		c.probes.sentCount++
	}
	return nil
}

// setAbortiveClose selects whether the kernel resets the connection when it is closed, also by the end of the process.
func (c *Connection) setAbortiveClose(isAbortive bool) error {
	if c.probes.isAbortive == isAbortive {
		return nil
	}
	lingerSeconds := -1
	if c.probes.isAbortive = isAbortive; isAbortive {
		lingerSeconds = 0
	}
	return c.socket.Conn.(*net.TCPConn).SetLinger(lingerSeconds)
}

func (c *Connection) waitForAcknowledgement(onWait func(time.Duration)) (isAcknowledged bool) {
	for startedAt := time.Now(); !c.isClosedByClientLocked(); {
		_ = c.socket.raw.Control(func(descriptor uintptr) { isAcknowledged = countUnacknowledgedBytes(descriptor) == 0 }) // It fails only on a closed socket.
		elapsed := time.Since(startedAt)
		if isAcknowledged || elapsed >= c.socket.stallTimeout {
			break
		}
		onWait(elapsed)
		time.Sleep(min(max(elapsed/4, minProbePollInterval), maxProbePollInterval))
	}
	return isAcknowledged
}
