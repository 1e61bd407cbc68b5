package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

func TestCallsCarryTheAuthenticatedPrincipal(t *testing.T) {
	t.Parallel()
	principals := make(chan Principal, 1)
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		principals <- call.Principal
		echoCall(call)
	})})
	require.NoError(t, sendPing(server.newPool(t, PoolOptions{}), server.address))
	require.Equal(t, Principal{AccessKey: testAccessKey}, <-principals)
	require.NoError(t, sendPing(server.newPool(t, PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)}), server.address))
	require.Equal(t, Principal{IsPeer: true}, <-principals)
}

func TestWrongCredentialsAreRejected(t *testing.T) {
	t.Parallel()
	for _, isPlaintext := range []bool{false, true} {
		server := startServer(t, ServerOptions{IsPlaintext: isPlaintext, Handler: handlerFunc(func(*Call) { t.Error("handler ran") })})
		valid := server.getClientCredentials(t)
		for name, credentials := range map[string]Credentials{
			"wrong secret key":              {valid.principal, valid.roots, &callerKeys{proofKey: []byte("wrong")}, false, nil},
			"unknown key with empty secret": {Principal{AccessKey: "unknown"}, valid.roots, &callerKeys{}, false, nil},
			"client that claims to be peer": {Principal{IsPeer: true}, valid.roots, &callerKeys{valid.keys.proofKey, server.peerKeys[0].priorityTag}, true, nil},
			"peer of another cluster":       NewPeerCredentials(auth.GenerateSecret()),
		} {
			require.ErrorIs(t, sendPing(server.newPool(t, PoolOptions{Credentials: credentials}), server.address), ErrUnauthenticated, name)
		}
	}
}

func TestProofIsBoundToItsTLSSession(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	computeProof := func() []byte {
		tlsConn, isTLS := server.openRawLink(t, false).stream.(*tls.Conn)
		require.True(t, isTLS)
		proof, err := (&transcript{accessKey: testAccessKey, tlsConn: tlsConn}).computeProof([]byte(testSecretKey))
		require.NoError(t, err)
		return proof
	}
	require.NotEqual(t, computeProof(), computeProof())
}

func TestSessionResumesOnEveryNode(t *testing.T) {
	t.Parallel()
	first := startServer(t, ServerOptions{})
	second := startServer(t, ServerOptions{Secret: first.options.Secret})
	pool := first.newPool(t, PoolOptions{})
	for _, server := range []*testServer{first, second} {
		require.NoError(t, sendPing(pool, server.address))
	}
	require.Zero(t, first.GetStatistics().ResumedHandshakeCount)
	require.EqualValues(t, 1, second.GetStatistics().ResumedHandshakeCount)
}

func TestRevokedOrReplacedKeyStopsWorkingOnOpenConnection(t *testing.T) {
	t.Parallel()
	for _, replacement := range []any{nil, "another secret"} {
		server := startServer(t, ServerOptions{})
		pool := server.newPool(t, PoolOptions{})
		require.NoError(t, sendPing(pool, server.address))
		server.accessKeys.Store(testAccessKey, replacement)
		waitUntil(t, "the connection is closed", func() bool { return pool.GetConnectionCount() == 0 })
		require.ErrorIs(t, sendPing(pool, server.address), ErrUnauthenticated)
	}
}

func TestFailedKeyLookupIsNoFailedAuthentication(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	server.accessKeys.Store(testAccessKey, io.ErrUnexpectedEOF)
	err := sendPing(server.newPool(t, PoolOptions{}), server.address)
	require.ErrorIs(t, err, errKeyUnconfirmed)
	require.NotErrorIs(t, err, ErrUnauthenticated)
}

func TestIncompatibleCallersAreToldWhy(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	err := sendPing(server.newPool(t, PoolOptions{IsPlaintext: true}), server.address)
	require.ErrorIs(t, err, ErrNotSent)
	require.ErrorContains(t, err, "plaintext")

	conn, err := DialTCP(t.Context(), server.address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, binary.Write(conn, binary.BigEndian, preamble{Magic: getMagic(), Version: clientProtocolVersion + 1}))
	var answer greeting
	require.NoError(t, binary.Read(conn, binary.BigEndian, &answer))
	require.Equal(t, statusUnsupportedVersion, answer.Status)
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestVersionMismatchNamesTheSideToUpgrade(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	for version, expected := range map[uint8][2]string{
		minClientProtocolVersion - 1: {"upgrade the caller", "upgrade the server"},
		clientProtocolVersion + 1:    {"upgrade this program", "upgrade this program"},
	} {
		local, remote := net.Pipe()
		go func() {
			defer remote.Close()
			_ = binary.Write(remote, binary.BigEndian, preamble{Magic: getMagic(), Version: version})
			_ = binary.Read(remote, binary.BigEndian, new(greeting))
		}()
		_, err := server.acceptLink(local)
		require.ErrorContains(t, err, expected[0])

		pool := server.newPool(t, PoolOptions{Dial: func(context.Context, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			go func() {
				_ = binary.Write(remote, binary.BigEndian, greeting{Magic: getMagic(), Version: version, Status: statusUnsupportedVersion})
			}()
			return local, nil
		}})
		require.ErrorContains(t, sendPing(pool, server.address), expected[1])
	}
}

func TestOnlyNodesUseThePeerProtocolVersion(t *testing.T) {
	t.Parallel()
	calls := make(chan bool, 1)
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		calls <- call.UsesClientProtocol
		echoCall(call)
	})})
	node := NewPeerCredentials(server.options.Secret)
	for credentials, expected := range map[Credentials]bool{node: false, NewOperatorCredentials(server.options.Secret): true, server.getClientCredentials(t): true} {
		require.NoError(t, sendPing(server.newPool(t, PoolOptions{Credentials: credentials}), server.address))
		require.Equal(t, expected, <-calls, credentials)
	}
}

func TestCallsCarryTheirRecipient(t *testing.T) {
	t.Parallel()
	recipients, expected := make(chan Recipient, 1), Recipient{ClusterID: 1 << 31, NodeHash: 7}
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		recipients <- call.Recipient
		echoCall(call)
	})})
	_, err := sendCall(server.newPool(t, PoolOptions{}), server.address, Request{Recipient: expected})
	require.NoError(t, err)
	require.Equal(t, expected, <-recipients)
}

func TestPrintedCredentialsHoldNoKey(t *testing.T) {
	t.Parallel()
	credentials := startServer(t, ServerOptions{}).getClientCredentials(t)
	nested := struct{ credentials Credentials }{credentials}
	text := fmt.Sprintf("%v %+v %v", credentials, PoolOptions{Credentials: credentials}, nested)
	require.NotContains(t, text, testSecretKey)
	require.NotContains(t, text, fmt.Sprintf("%d", []byte(testSecretKey)))
}

func TestPeerConnectionCarriesNoCallBeforeBothProofs(t *testing.T) {
	t.Parallel()
	errNoProof := errors.New("no proof")
	for name, test := range map[string]struct{ callerErr, serverErr error }{"both": {}, "caller fails": {errNoProof, nil}, "server fails": {nil, errNoProof}} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, ServerOptions{ProveContinuity: func(context.Context) error { return test.serverErr }})
			options := PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)}
			require.NoError(t, sendPing(server.newPool(t, options), server.address), "a heartbeat or an operator needs no proof")
			options.ProveContinuity = func(context.Context) error { return test.callerErr }
			err := sendPing(server.newPool(t, options), server.address)
			require.Equal(t, test.callerErr == nil && test.serverErr == nil, err == nil, "%v", err)
		})
	}
}
