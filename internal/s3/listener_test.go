package s3

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// readyListener always has a connection waiting.
type readyListener struct{ net.Listener }

func (readyListener) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

func TestAcceptsArePacedOnlyWhileSaturated(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			listener, start := newPacedListener(readyListener{}, func() bool { return isSaturated }), time.Now()
			for range 10 * saturatedAcceptBurst {
				_, err := listener.Accept()
				require.NoError(t, err)
			}
			require.Equal(t, isSaturated, time.Now().After(start)) // Virtual time.
		})
	}
}
