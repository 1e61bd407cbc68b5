package s3

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// startTLSPut sends an empty PUT over TLS to a server that executes it with write.
func startTLSPut(t *testing.T, write func(dispatch.WriteOptions) error) net.Conn {
	serverConfig, clientConfig := createTLSConfigs()
	return startPut(t, startServer(t, &mockNode{write: write}, Options{}, serverConfig), clientConfig, "Content-Length: 0")
}

// The client's socket stays open, as in the two-way shutdown of OpenSSL.
func TestWriteIsCancelledByCloseNotify(t *testing.T) {
	for name, pipelined := range map[string]string{"after the request": "", "behind a pipelined request": formatEmptyPut(t)} {
		t.Run(name, func(t *testing.T) {
			started, results := make(chan struct{}, 2), make(chan error, 4) // For both requests.
			connection := startTLSPut(t, func(options dispatch.WriteOptions) error {
				started <- struct{}{}
				for deadline := time.Now().Add(waitTimeout); options.BeforeStore() == nil && time.Now().Before(deadline); {
					time.Sleep(time.Millisecond)
				}
				results <- options.BeforeStore()
				results <- options.BeforeOverwrite(object.Version{}, time.Unix(1, 0))
				return nil
			})
			<-started
			_, err := io.WriteString(connection, pipelined)
			require.NoError(t, err)
			require.NoError(t, connection.(*tls.Conn).CloseWrite())
			require.ErrorIs(t, <-results, errClientDisconnected)
			require.ErrorIs(t, <-results, errClientDisconnected)
		})
	}
}

func TestSearchForCloseNotifyKeepsPipelinedRequests(t *testing.T) {
	const requestCount = 50 // They exceed the input that the search reads.
	started, sent := make(chan struct{}), make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(started) })
	connection := startTLSPut(t, func(options dispatch.WriteOptions) error {
		reportStart()
		<-sent
		return options.BeforeOverwrite(object.Version{}, time.Unix(1, 0))
	})
	<-started
	_, err := io.WriteString(connection, strings.Repeat(formatEmptyPut(t), requestCount))
	close(sent)
	require.NoError(t, err)
	reader := bufio.NewReader(connection)
	for range 1 + requestCount {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, string(body))
	}
}
