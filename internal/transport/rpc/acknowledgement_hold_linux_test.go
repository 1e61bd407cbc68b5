package rpc

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

// hasQueuedTimestamp reports whether the error queue of s is not empty.
func hasQueuedTimestamp(t *testing.T, s *socket) bool {
	t.Helper()
	polled := []unix.PollFd{{}}
	require.NoError(t, s.raw.Control(func(descriptor uintptr) {
		polled[0].Fd = int32(descriptor)
		for _, err := unix.Poll(polled, 0); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(polled, 0)
		}
	}))
	return polled[0].Revents&unix.POLLERR != 0
}

// startHoldingSocket returns a socket that has a timestamp in its error queue, and the other end of its connection.
func startHoldingSocket(t *testing.T) (holding, remote *socket) {
	t.Helper()
	listener, err := ListenTCP("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	holding, remote = newSocket(dialed), newSocket(accepted)
	setWriteTimestamps(holding.raw, true)
	transferByte(t, dialed, remote)
	setWriteTimestamps(holding.raw, false)
	waitUntil(t, "the timestamp is queued", func() bool { return hasQueuedTimestamp(t, holding) })
	return holding, remote
}

// transferByte reads without Go's poller, which fails on a socket with a queued timestamp.
func transferByte(t *testing.T, from net.Conn, to *socket) {
	t.Helper()
	_, err := from.Write([]byte{1})
	require.NoError(t, err)
	waitUntil(t, "the byte arrives", func() (isRead bool) {
		require.NoError(t, to.raw.Control(func(descriptor uintptr) {
			count, _ := rawio.Read(descriptor, make([]byte, 1))
			isRead = count == 1
		}))
		return isRead
	})
}

func TestReadsOfHoldingSocketSendNoAcknowledgement(t *testing.T) {
	t.Parallel()
	holding, remote := startHoldingSocket(t)
	waitUntil(t, "two reads end before the delayed acknowledgement", func() bool {
		waitUntil(t, "all output is acknowledged", func() bool { return countUnacknowledgedBytes(remote.raw) == 0 })
		delayAcknowledgements(holding.raw)
		transferByte(t, remote.Conn, holding)
		transferByte(t, remote.Conn, holding)
		return countUnacknowledgedBytes(remote.raw) == 2
	})
	holding.releaseAcknowledgements()
	require.False(t, hasQueuedTimestamp(t, holding))
}

func TestHoldingSocketIsNeitherReadableNorClosedUntilItIsReset(t *testing.T) {
	t.Parallel()
	holding, remote := startHoldingSocket(t)
	require.False(t, rawio.IsReadable(holding.raw))
	require.False(t, rawio.IsClosed(holding.raw))
	resetOnClose(remote.raw)
	require.NoError(t, remote.Close())
	waitUntil(t, "the reset arrives", func() bool { return rawio.IsClosed(holding.raw) })
	require.True(t, rawio.IsReadable(holding.raw))
}

func TestHoldEndsAfterMaxHeldWritesOfThePeer(t *testing.T) {
	t.Parallel()
	holding, _ := startHoldingSocket(t)
	loop, err := NewEventLoop()
	require.NoError(t, err)
	defer loop.Close()
	for sentAt := range uint32(maxHeldWriteCount - 1) {
		holding.countPeerWrite(loop, 1+sentAt)
		holding.countPeerWrite(loop, 1+sentAt) // A further frame of that write.
	}
	require.EqualValues(t, maxHeldWriteCount-1, holding.hold.writeCount.Load())
	require.True(t, hasQueuedTimestamp(t, holding))
	holding.countPeerWrite(loop, maxHeldWriteCount)
	waitUntil(t, "the hold ends", func() bool { return !hasQueuedTimestamp(t, holding) })
}

func TestTwoWayConnectionHoldsAcknowledgementsOnlyWhileBusy(t *testing.T) {
	t.Parallel()
	dialer, adopter := startNodePair(t, ServerOptions{}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	connection := dialer.findConnection(adopter.address)
	own := connection.link.socket
	pingWithMeanGap := func(gap time.Duration) {
		connection.mutex.Lock()
		connection.meanWriteGap, connection.writtenAt = gap, getTimestamp()
		connection.mutex.Unlock()
		require.NoError(t, sendPing(dialer.pool, adopter.address))
	}
	waitUntil(t, "the busy connection holds its acknowledgements", func() bool {
		pingWithMeanGap(0)
		return hasQueuedTimestamp(t, own)
	})
	waitUntil(t, "the hold ends on the idle connection", func() bool { return !hasQueuedTimestamp(t, own) })
	pingWithMeanGap(4 * maxSharedWriteGap)
	require.False(t, hasQueuedTimestamp(t, own))
	require.False(t, own.isDisconnected.Load())
}
