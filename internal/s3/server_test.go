package s3

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const waitTimeout = 30 * time.Second

// mockNode stands in for the parts of a node that a PUT of an inline object uses.
type mockNode struct {
	Dispatcher
	Directory
	isOverloaded  bool
	admittedCount atomic.Int64 // Admissions that have not been released.
	totalCount    atomic.Int64
	write         func(dispatch.WriteOptions) error
}

func (*mockNode) LookupAccessKey(_ context.Context, id string) (*directory.AccessKey, error) {
	return &directory.AccessKey{ID: id, Secret: "secret", Rights: map[string]directory.Right{directory.AllBuckets: directory.RightWrite}}, nil
}

func (*mockNode) LookupName(_ context.Context, name string) (*routing.Config, error) {
	return &routing.Config{Name: name, Version: 1}, nil
}

func (m *mockNode) AdmitExternal(string) (func(), time.Duration, bool) {
	if m.isOverloaded {
		return nil, 1500 * time.Millisecond, false
	}
	m.admittedCount.Add(1)
	m.totalCount.Add(1)
	return func() { m.admittedCount.Add(-1) }, 0, true
}

func (*mockNode) EstimateExternalWait() time.Duration { return 0 }

func (*mockNode) GetLoad() uint8 { return 0 }

func (m *mockNode) Write(_ context.Context, _ string, _ *object.Entry, _ []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	return dispatch.WriteResult{}, m.write(options)
}

// CreateToken reports that the key has the zero version.
func (*mockNode) CreateToken(context.Context, string, *object.Entry, dispatch.WriteOptions) (wire.Token, error) {
	return wire.Token{}, nil
}

func startServer(t *testing.T, node *mockNode, options Options, tlsConfig *tls.Config) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options.Dispatcher, options.Admission, options.TLS = cmp.Or[Dispatcher](options.Dispatcher, node), node, tlsConfig
	if options.Directory == nil {
		options.Directory = node
	}
	server, served := NewServer(options), make(chan error)
	go func() { served <- server.Serve(listener.(*net.TCPListener)) }()
	t.Cleanup(func() {
		require.NoError(t, server.Shutdown(context.Background()))
		require.NoError(t, <-served)
	})
	return listener.Addr().String()
}

func createTLSConfigs() (serverConfig, clientConfig *tls.Config) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	clientConfig = certified.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	return certified.TLS, clientConfig
}

// startPut sends the head of a signed PUT on a new connection.
func startPut(t *testing.T, address string, tlsConfig *tls.Config, headers string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	if tlsConfig != nil {
		connection = tls.Client(connection, tlsConfig)
	}
	t.Cleanup(func() { connection.Close() })
	unsigned, err := http.NewRequest(http.MethodPut, "http://localhost/bucket/key", nil)
	require.NoError(t, err)
	signed := miniosigner.PreSignV4(*unsigned, "key", "secret", "", region, 600)
	_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: localhost\r\n%s\r\n\r\n", signed.URL.RequestURI(), headers)
	require.NoError(t, err)
	return connection
}

func readResponse(t *testing.T, connection net.Conn) (*http.Response, string) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, string(body)
}

func TestOverloadRefusesBeforeBodyIsSent(t *testing.T) {
	address := startServer(t, &mockNode{isOverloaded: true}, Options{}, nil)
	for _, headers := range []string{"Content-Length: 1000000\r\nExpect: 100-continue", "Transfer-Encoding: chunked"} {
		response, body := readResponse(t, startPut(t, address, nil, headers))
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Equal(t, "2", response.Header.Get("Retry-After"))
		require.Equal(t, "1500", response.Header.Get("X-Amz-Retry-After"))
		require.Contains(t, body, "<Code>SlowDown</Code>")
	}
}

func TestStalledUploadReleasesAdmission(t *testing.T) {
	node := new(mockNode)
	connection := startPut(t, startServer(t, node, Options{}, nil), nil, "Content-Length: 100000")
	_, err := io.WriteString(connection, strings.Repeat("x", 50_000))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return node.totalCount.Load() == 1 && node.admittedCount.Load() == 0 }, waitTimeout, time.Millisecond)
}

func TestStalledUploadTimesOut(t *testing.T) {
	address := startServer(t, new(mockNode), Options{ClientTimeout: 200 * time.Millisecond}, nil)
	for _, headers := range []string{"Content-Length: 100", "Transfer-Encoding: chunked"} {
		_, body := readResponse(t, startPut(t, address, nil, headers))
		require.Contains(t, body, "<Code>RequestTimeout</Code>")
	}
}

func TestConnectionsAreClosedNearLimitAndRefusedAtIt(t *testing.T) {
	address := startServer(t, &mockNode{write: func(dispatch.WriteOptions) error { return nil }}, Options{MaxConnections: 4}, nil)
	for range 3 {
		response, _ := readResponse(t, startPut(t, address, nil, "Content-Length: 0"))
		require.False(t, response.Close)
	}
	last := startPut(t, address, nil, "Content-Length: 1")
	excess, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer excess.Close()
	response, _ := readResponse(t, excess)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	_, err = io.WriteString(last, "x")
	require.NoError(t, err)
	response, _ = readResponse(t, last)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.True(t, response.Close)
}

func TestClosedTLSConnectionCancelsWrite(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a close behind an unread TLS alert")
	}
	serverConfig, clientConfig := createTLSConfigs()
	writes, finished := make(chan dispatch.WriteOptions), make(chan struct{})
	defer close(finished)
	node := &mockNode{write: func(options dispatch.WriteOptions) error {
		writes <- options
		<-finished
		return nil
	}}
	connection := startPut(t, startServer(t, node, Options{}, serverConfig), clientConfig, "Content-Length: 0")
	options := <-writes
	require.True(t, options.ShouldReserve)
	require.NoError(t, options.BeforeStore())
	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { return options.BeforeStore() != nil }, waitTimeout, time.Millisecond)
}

func (*mockNode) IsVersioned(string) bool { return false }
