package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func isDelayingAcknowledgements(t *testing.T, s *socket) bool {
	t.Helper()
	var isQuick int
	var err error
	require.NoError(t, s.raw.Control(func(descriptor uintptr) {
		isQuick, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
	}))
	require.NoError(t, err)
	return isQuick == 0
}

func TestLastCallerDelaysAcknowledgementsAgain(t *testing.T) {
	t.Parallel()
	dialer, adopter := startNodePair(t, ServerOptions{}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	own, remote := dialer.findConnection(adopter.address).link.socket, adopter.findConnection(dialer.address).link.socket
	waitUntil(t, "acknowledgements are delayed after one has travelled alone", func() bool {
		require.NoError(t, sendPing(dialer.pool, adopter.address))
		waitUntil(t, "the response is acknowledged", func() bool { return countUnacknowledgedBytes(remote.raw) == 0 && !own.awaitsRearming.Load() })
		return isDelayingAcknowledgements(t, own)
	})
}
