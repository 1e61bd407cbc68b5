package rpc

import (
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTransitSamplesNeedManyConnectionsAndAreSpaced(t *testing.T) {
	server := &Server{connections: connectionSet{members: map[*serverConnection]struct{}{}}}
	newReader := func(isPeer, isBulk bool) *requestReader {
		return &requestReader{server: server, session: &session{principal: Principal{IsPeer: isPeer}, isBulk: isBulk}}
	}
	countSamples := func(reader *requestReader, duration time.Duration) (count int) {
		for now := time.Hour; now < time.Hour+duration; now += time.Millisecond {
			if reader.takeTransitSample(now) {
				count++
			}
			reader.transit.measureDelay(0, now)
		}
		return count
	}
	server.sweepConnections()
	require.Zero(t, countSamples(newReader(false, false), time.Second))
	for range minSampledConnections {
		server.connections.members[new(serverConnection)] = struct{}{}
	}
	server.sweepConnections()
	require.Equal(t, 4, countSamples(newReader(false, false), time.Second))
	require.Equal(t, 200, countSamples(newReader(true, false), time.Second))
	require.Zero(t, countSamples(newReader(false, false), time.Millisecond), "the first request")
	require.Zero(t, countSamples(newReader(false, true), time.Second), "a bulk connection")
}

func TestCongestionFiltersDialsUntilItEnds(t *testing.T) {
	t.Parallel()
	var congestion atomic.Int32
	congestion.Store(2)
	server := startServer(t, ServerOptions{GetCongestion: func() float64 { return float64(congestion.Load()) }})
	listener, err := ListenTCP("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	hasFilter := func() bool {
		var instructionCount uint32 // For a length of 0, the kernel returns that of the program.
		require.NoError(t, controlListener(listener, func(descriptor int) error {
			_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_GET_FILTER, 0, uintptr(unsafe.Pointer(&instructionCount)), 0)
			require.Zero(t, errno)
			return nil
		}))
		return instructionCount > 0
	}
	pacer := newAcceptPacer(listener, server.Server)
	pacer.waitForTurn(t.Context())
	waitUntil(t, "the filter is attached", hasFilter)
	require.False(t, server.hasDialFilter.Load(), "congestion alone resets no connection")
	congestion.Store(0)
	waitUntil(t, "the filter has ended", func() bool { return !pacer.isLimiting.Load() })
	require.False(t, hasFilter())
}
