package dispatch

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const testThrottle = 30 * time.Second

// throttlingNode is a server behind a proxy. It throttles while the cluster is overloaded, and otherwise reports every key
// as absent.
type throttlingNode struct {
	isOverloaded *atomic.Bool
	requestCount atomic.Int64
	isSilent     atomic.Bool
}

func (*throttlingNode) HandleCall(call *rpc.Call) {
	call.Respond(wire.EncodeResponse(new(wire.Reply), wire.NewError(wire.CodeNotFound, "absent")))
}

func (n *throttlingNode) FilterCall(*rpc.Preview) rpc.Verdict {
	n.requestCount.Add(1)
	if n.isOverloaded.Load() {
		return rpc.Verdict{Refusal: wire.Encode(&wire.Status{Code: wire.CodeOverloaded, RetryAfterMicros: 400_000}), Throttle: testThrottle}
	}
	return rpc.Verdict{}
}

func (n *throttlingNode) relayBytes(destination, source net.Conn) {
	defer destination.Close()
	for buffer := make([]byte, 4096); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if !n.isSilent.Load() {
			_, _ = destination.Write(buffer[:count])
		}
	}
}

// startServing returns the address of the proxy.
func (n *throttlingNode) startServing(t *testing.T, secret auth.Secret) string {
	listen := func() net.Listener {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener
	}
	backend, proxy := listen(), listen()
	server, err := rpc.NewServer(rpc.ServerOptions{Secret: secret, Handler: n})
	require.NoError(t, err)
	go func() { _ = server.Serve(backend) }()
	t.Cleanup(func() {
		for _, closer := range []io.Closer{proxy, server} {
			require.NoError(t, closer.Close())
		}
	})
	go func() {
		for caller, err := proxy.Accept(); err == nil; caller, err = proxy.Accept() {
			if served, err := new(net.Dialer).DialContext(context.Background(), "tcp", backend.Addr().String()); err == nil {
				go n.relayBytes(served, caller)
				go n.relayBytes(caller, served)
			}
		}
	}()
	return proxy.Addr().String()
}

// startThrottledClient returns a quiet client's read, and the nodes that have throttled that client: one, unless a slow
// handshake has caused a hedge.
func startThrottledClient(t *testing.T) (readKey func() wire.Code, throttlers []*throttlingNode) {
	secret, isOverloaded := auth.GenerateSecret(), new(atomic.Bool)
	isOverloaded.Store(true)
	var addresses []string
	for index := range 5 {
		throttlers = append(throttlers, &throttlingNode{isOverloaded: isOverloaded})
		addresses = append(addresses, throttlers[index].startServing(t, secret))
	}
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewPeerCredentials(secret), MaxConnections: 4})
	t.Cleanup(pool.Close)
	dispatcher := New(Options{Transport: pool, Seeds: addresses, ConnectionLimit: 4, Timeout: time.Second})
	dispatcher.AdvanceConfig(createConfig(t, 7, 1, addresses...))
	readKey = func() wire.Code {
		time.Sleep(300 * time.Millisecond)
		_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
		return wire.GetCode(err)
	}
	require.Equal(t, wire.CodeOverloaded, readKey())
	return readKey, slices.DeleteFunc(throttlers, func(node *throttlingNode) bool { return node.requestCount.Load() == 0 })
}

func TestThrottleEndsWhenItsNodeGoesSilent(t *testing.T) {
	t.Parallel()
	readKey, throttlers := startThrottledClient(t)
	for _, throttler := range throttlers {
		throttler.isSilent.Store(true)
		throttler.isOverloaded.Store(false)
	}
	start := time.Now()
	for readKey() != wire.CodeNotFound {
		require.Less(t, time.Since(start), 2*testThrottle)
	}
	t.Logf("another node served the client after %v", time.Since(start))
	require.Less(t, time.Since(start), testThrottle/2)
}

func TestThrottleOfLiveNodeHolds(t *testing.T) {
	t.Parallel()
	readKey, throttlers := startThrottledClient(t)
	requestCount := throttlers[0].requestCount.Load()
	for start := time.Now(); time.Since(start) < testThrottle/3; {
		require.Equal(t, wire.CodeOverloaded, readKey())
	}
	require.Equal(t, requestCount, throttlers[0].requestCount.Load())
}
