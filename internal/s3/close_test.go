package s3

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
)

// blockingDirectory answers no lookup of an access key before its context ends.
type blockingDirectory struct {
	Directory
	started, canceled chan struct{}
}

func (d blockingDirectory) LookupAccessKey(ctx context.Context, _ string) (*directory.AccessKey, error) {
	close(d.started)
	<-ctx.Done()
	close(d.canceled)
	return nil, ctx.Err()
}

func TestCloseCancelsRequestAndClosesItsConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := new(mockNode)
	blocking := blockingDirectory{node, make(chan struct{}), make(chan struct{})}
	server, served := NewServer(Options{Dispatcher: node, Directory: blocking}), make(chan error)
	go func() { served <- server.Serve(listener.(*net.TCPListener)) }()
	connection := startPut(t, listener.Addr().String(), nil, "Content-Length: 0")
	<-blocking.started

	server.Close()
	require.NoError(t, <-served)
	select {
	case <-blocking.canceled:
	case <-time.After(waitTimeout):
		t.Fatal("the request was not canceled")
	}
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
	response, err := io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Empty(t, response)
}
