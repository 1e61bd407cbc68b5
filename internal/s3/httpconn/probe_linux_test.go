package httpconn

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The end of the process closes the socket in the same way.
func TestCloseAfterProbeIsResetUntilResponseIsSent(t *testing.T) {
	for response, expectedErr := range map[string]error{"": syscall.ECONNRESET, "HTTP/1.1 200 OK\r\n\r\n": nil} {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		defer listener.Close()
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		accepted, err := listener.AcceptTCP()
		require.NoError(t, err)
		connection := NewListener(listener, Options{StallTimeout: time.Minute}).newConnection(accepted)
		connection.AllowProbes(true)
		require.NoError(t, connection.ProbeClient(func(time.Duration) {}))
		connection.AllowProbes(false)
		if response != "" {
			_, err = io.WriteString(connection, response)
			require.NoError(t, err)
		}
		require.NoError(t, accepted.Close())
		received, err := io.ReadAll(client)
		require.ErrorIs(t, err, expectedErr)
		if err == nil {
			require.Equal(t, response, string(received))
		}
	}
}
