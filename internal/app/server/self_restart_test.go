package server_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

// R18: node-1 outlives both of its heartbeat partners.
func TestRestartInsideProcessClosesS3Connections(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	connection, err := net.Dial("tcp", strings.TrimPrefix(cluster.File.Nodes[0].S3Endpoint, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.False(t, response.Close)

	for _, apply := range []func(string) error{cluster.KillNode, cluster.StartNode} {
		require.NoError(t, apply("node-2"))
		require.NoError(t, apply("node-3"))
	}
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err = io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	log, err := os.ReadFile(cluster.GetLogPath("node-1"))
	require.NoError(t, err)
	require.Contains(t, string(log), "restarting with a new incarnation")
}
