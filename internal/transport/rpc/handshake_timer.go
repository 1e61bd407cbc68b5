package rpc

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/base/rawio"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
)

// proofTimeout is that of ProveContinuity while handshakes are fast.
const proofTimeout = handshake.MinTimeout / 2

// progressTimer calls expire after a timeout that follows the duration of other handshakes, even of those that end meanwhile.
type progressTimer struct {
	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool
	isExpired bool
}

// startProgressTimer postpones expire until handshake.MaxTimeout while isProgressing returns true.
func startProgressTimer(timeout *handshake.Timeout, base time.Duration, isProgressing func() bool, expire func()) *progressTimer {
	t, startedAt := new(progressTimer), getTimestamp()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(base, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		switch now := getTimestamp(); {
		case t.isStopped:
		case now-startedAt < timeout.ScaleTimeout(base, now) || now-startedAt < handshake.MaxTimeout && isProgressing():
			t.timer.Reset(base / 2)
		default:
			t.isExpired = true
			expire()
		}
	})
	return t
}

// stop returns os.ErrDeadlineExceeded if the timer has expired.
func (t *progressTimer) stop() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer.Stop()
	if t.isStopped = true; t.isExpired {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// startHandshakeTimer fails the reads and writes of conn once its handshake has timed out. Input that this process has yet to
// read counts as progress. Between nodes so does an acknowledgement of all output: the other process has only to run, and a
// new connection would join the end of its queue.
func startHandshakeTimer(conn net.Conn, timeout *handshake.Timeout, isBetweenNodes func() bool) *progressTimer {
	isProgressing := func() bool {
		var raw syscall.RawConn
		if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
			raw, _ = tcpConn.SyscallConn() // It fails only for a nil connection.
		}
		return raw != nil && (rawio.IsReadable(raw) || isBetweenNodes() && countUnacknowledgedBytes(raw) == 0)
	}
	return startProgressTimer(timeout, handshake.MinTimeout, isProgressing, func() { _ = conn.SetDeadline(time.Now()) })
}

// waitForProof runs prove under the timeout of a proof of continuity.
func waitForProof(ctx context.Context, prove func(context.Context) error, timeout *handshake.Timeout) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := startProgressTimer(timeout, proofTimeout, func() bool { return false }, cancel)
	err := prove(ctx)
	if timeoutErr := timer.stop(); err != nil && timeoutErr != nil {
		return fmt.Errorf("prove continuity: %w", timeoutErr)
	}
	return err
}
