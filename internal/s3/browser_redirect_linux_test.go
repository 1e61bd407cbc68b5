package s3

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The request that follows the redirect is delayed, and arrives after a later write.
func TestRedirectPermitsOnlyTheVersionThatItNames(t *testing.T) {
	var casCount atomic.Uint64
	address := startServer(t, &mockNode{Dispatcher: new(pausingNode), write: func(options dispatch.WriteOptions) error {
		return options.BeforeOverwrite(object.Version{CASCount: 1 + casCount.Load()}, time.Unix(1, 0))
	}}, Options{}, nil)
	redirect, _ := readResponse(t, startRequest(t, address, http.MethodPut, "/bucket/key", sameOriginHeaders+formatBody(0)))
	require.Equal(t, http.StatusTemporaryRedirect, redirect.StatusCode)
	for _, expected := range []int{http.StatusOK, http.StatusTemporaryRedirect} {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = io.WriteString(connection, "PUT /bucket/key"+redirect.Header.Get("Location")+" HTTP/1.1\r\nHost: localhost\r\n"+sameOriginHeaders+formatBody(0))
		require.NoError(t, err)
		response, body := readResponse(t, connection)
		require.NoError(t, connection.Close())
		require.Equal(t, expected, response.StatusCode, body)
		casCount.Add(1)
	}
}

// existingKeyNode reports that every key has been written.
type existingKeyNode struct{ *mockNode }

func (existingKeyNode) CreateToken(context.Context, string, *object.Entry, dispatch.WriteOptions) (wire.Token, error) {
	return wire.Token{ReadVersion: object.Version{CASCount: 1}}, nil
}

func (existingKeyNode) GetNewestState(known *routing.Config) *routing.Config { return known }

func TestLongCopyOfBrowserIsRedirectedBeforeItsResponseStarts(t *testing.T) {
	finished := make(chan struct{})
	defer close(finished)
	node := &mockNode{Dispatcher: new(outageDispatcher), write: func(dispatch.WriteOptions) error {
		<-finished
		return nil
	}}
	address := startServer(t, node, Options{Dispatcher: existingKeyNode{node}, ClientTimeout: 2 * time.Second}, nil)
	connection := startRequest(t, address, http.MethodPut, "/healthy/key?x-amz-copy-source=healthy/source", sameOriginHeaders+"\r\n")
	statusLine := make([]byte, len("HTTP/1.1 307"))
	_, err := io.ReadFull(connection, statusLine)
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 307", string(statusLine))
}
