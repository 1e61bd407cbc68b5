package httpconn

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteTimesOutOnlyOnceClientStopsReceiving(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	server, client := openPair(t, false)
	server.socket.stallTimeout = timeout
	written := make(chan error, 1)
	go func() {
		_ = server.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		_, err := server.Write(make([]byte, 128<<20))
		written <- err
	}()
	for range 20 {
		time.Sleep(10 * time.Millisecond)
		require.Empty(t, written)
		_, err := io.CopyN(io.Discard, client, 1<<20)
		require.NoError(t, err)
	}
	require.ErrorIs(t, <-written, os.ErrDeadlineExceeded)
}
