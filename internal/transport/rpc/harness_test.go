package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const (
	testAccessKey = "test-access-key"
	testSecretKey = "test-secret-key"
	longTimeout   = 30 * time.Second
	pollInterval  = 5 * time.Millisecond
)

type handlerFunc func(*Call)

func (f handlerFunc) HandleCall(call *Call) { f(call) }

func echoCall(call *Call) { call.Respond(Response{Header: call.Header, Body: call.Body}) }

type testServer struct {
	*Server
	address    string
	accessKeys sync.Map
}

func startEventLoop(t testing.TB) *EventLoop {
	t.Helper()
	loop, err := NewEventLoop()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// startServer serves on a free loopback port. The default handler echoes.
func startServer(t testing.TB, options ServerOptions) *testServer {
	t.Helper()
	return startServerAt(t, "127.0.0.1:0", options)
}

func startServerAt(t testing.TB, address string, options ServerOptions) *testServer {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	server := &testServer{address: listener.Addr().String()}
	server.accessKeys.Store(testAccessKey, testSecretKey)
	options.LookupAccessSecret = func(accessKey string) (string, bool, error) {
		value, _ := server.accessKeys.Load(accessKey)
		secret, isFound := value.(string)
		err, _ := value.(error)
		return secret, isFound, err
	}
	if options.Secret == (auth.Secret{}) {
		options.Secret = auth.GenerateSecret()
	}
	if options.Handler == nil {
		options.Handler = handlerFunc(echoCall)
	}
	options.EventLoop = startEventLoop(t)
	server.Server, err = NewServer(options)
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.NoError(t, <-served)
	})
	return server
}

func (s *testServer) getClientCredentials(t testing.TB) Credentials {
	t.Helper()
	credentials, err := NewClientCredentials(s.options.Secret.GetCACertificate(), testAccessKey, testSecretKey)
	require.NoError(t, err)
	return credentials
}

// newPool returns a pool with a client's credentials, unless options has others.
func (s *testServer) newPool(t testing.TB, options PoolOptions) *Pool {
	t.Helper()
	if options.Credentials.keys == nil {
		options.Credentials = s.getClientCredentials(t)
	}
	options.IsPlaintext = options.IsPlaintext || s.options.IsPlaintext
	if options.Credentials.principal.IsPeer {
		options.EventLoop = startEventLoop(t)
	}
	pool := NewPool(options)
	t.Cleanup(pool.Close)
	return pool
}

// openRawLink returns an authenticated client connection that nothing reads or writes.
func (s *testServer) openRawLink(t testing.TB, isBulk bool) *link {
	t.Helper()
	conn, err := DialTCP(t.Context(), s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	credentials := s.getClientCredentials(t)
	link, err := openLink(t.Context(), conn, credentials, auth.NewClientTLSConfig(credentials.roots), map[bool]uint8{true: flagBulk}[isBulk], new(atomic.Bool))
	require.NoError(t, err)
	require.NoError(t, link.socket.flushBlocking())
	require.NoError(t, readAuthenticationResult(link.stream, credentials))
	return link
}

func writeRaw(t testing.TB, link *link, data []byte) {
	t.Helper()
	_, err := link.stream.Write(data)
	require.NoError(t, err)
	require.NoError(t, link.socket.flushBlocking())
}

type result struct {
	response Response
	err      error
}

func startCall(pool *Pool, address string, request Request) <-chan result {
	if request.Timeout == 0 {
		request.Timeout = longTimeout
	}
	results := make(chan result, 1)
	pool.Send(address, request, func(response Response, err error) { results <- result{response, err} })
	return results
}

func sendCall(pool *Pool, address string, request Request) (Response, error) {
	outcome := <-startCall(pool, address, request)
	return outcome.response, outcome.err
}

func sendPing(pool *Pool, address string) error {
	_, err := sendCall(pool, address, Request{})
	return err
}

func waitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, longTimeout, pollInterval, description)
}
