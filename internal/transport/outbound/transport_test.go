package outbound

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 10 * time.Second

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// muteConnection drops what is written to it once isMuted is set.
type muteConnection struct {
	net.Conn
	isMuted *atomic.Bool
}

func (c muteConnection) Write(buffer []byte) (int, error) {
	if c.isMuted.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

// startServer returns a function that sends a GET to handler, and a flag that mutes the server's first connection.
func startServer(t *testing.T, isHTTP2 bool, handler http.HandlerFunc) (sendGet func() (*http.Response, error), isFirstMuted *atomic.Bool) {
	protocols, listener := new(http.Protocols), make(pipeListener)
	protocols.SetHTTP1(!isHTTP2)
	protocols.SetUnencryptedHTTP2(isHTTP2)
	server := &http.Server{Handler: handler, Protocols: protocols}
	go func() { _ = server.Serve(listener) }() // It fails once the server is closed.
	transport, isFirstMuted := NewTransport(testTimeout), new(atomic.Bool)
	var dialCount atomic.Int32
	transport.Proxy, transport.Protocols = nil, protocols
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		if dialCount.Add(1) == 1 {
			serverEnd = muteConnection{serverEnd, isFirstMuted}
		}
		listener <- serverEnd
		return clientEnd, nil
	}
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		require.NoError(t, server.Close())
	})
	return func() (*http.Response, error) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://server.test/", nil)
		require.NoError(t, err)
		return transport.RoundTrip(request)
	}, isFirstMuted
}

func TestOnlySilentServerFailsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendGet, _ := startServer(t, false, func(writer http.ResponseWriter, request *http.Request) {
			for range 4 {
				_, _ = io.WriteString(writer, "x") // The client checks what has arrived.
				writer.(http.Flusher).Flush()
				time.Sleep(testTimeout * 3 / 4)
			}
			<-request.Context().Done()
		})
		response, err := sendGet()
		require.NoError(t, err)
		defer response.Body.Close()
		time.Sleep(2 * testTimeout)
		body, err := io.ReadAll(response.Body)
		require.ErrorContains(t, err, "has sent no byte")
		require.Equal(t, "xxxx", string(body))
	})
}

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendGet, isFirstMuted := startServer(t, true, func(http.ResponseWriter, *http.Request) {})
		tryGet := func() error {
			response, err := sendGet()
			if err != nil {
				return err
			}
			require.Equal(t, 2, response.ProtoMajor)
			return response.Body.Close()
		}
		require.NoError(t, tryGet())
		isFirstMuted.Store(true)
		require.Error(t, tryGet())
		time.Sleep(2 * testTimeout)
		require.NoError(t, tryGet())
	})
}
