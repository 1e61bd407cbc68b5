package httpconn

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAcceptWaitsForFreeDescriptor(t *testing.T) {
	tcpListener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer tcpListener.Close()
	client, err := net.Dial("tcp", tcpListener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max}))
	restoreLimit := func() { assert.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }
	defer restoreLimit()
	defer time.AfterFunc(100*time.Millisecond, restoreLimit).Stop()
	accepted, err := NewListener(tcpListener, Options{CheckCongestion: func(bool) bool { return false }}).Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
}
