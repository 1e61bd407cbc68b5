package bulk

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// outageConn blocks every write, until testEnded is closed, once the connections that share remainingBytes have written that many.
type outageConn struct {
	net.Conn
	remainingBytes *atomic.Int64
	testEnded      <-chan struct{}
}

func (c outageConn) Write(data []byte) (int, error) {
	if c.remainingBytes.Add(-int64(len(data))) < 0 {
		<-c.testEnded
	}
	return c.Conn.Write(data)
}

func TestOutageDoesNotExtendTheTimeoutOfSmallPuts(t *testing.T) {
	runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
		const putCount, bodySize = 100, 7000
		var remainingBytes atomic.Int64
		remainingBytes.Store(putCount * bodySize / 4)
		client := c.createDispatcherWithDialer(dispatch.Options{ConnectionLimit: 256, Seeds: sourceAddresses}, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.dialSource(ctx, address)
			return outageConn{conn, &remainingBytes, t.Context().Done()}, err
		})
		require.NoError(t, listPage(t.Context(), client, 1))
		start := time.Now()
		require.NotEmpty(t, countFailures(t.Context(), client, func(ctx context.Context, client *dispatch.Dispatcher, _ int) error {
			return writeInlineBody(ctx, client, bodySize)
		}, putCount, 0))
		require.InDelta(t, dispatch.DefaultTimeout.Seconds(), time.Since(start).Seconds(), 0.1)
	})
}

func TestSlowWritesOnAFastLinkRenewNoTimeout(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The segments in transit arrive.
		c := createCluster(t)
		for _, address := range sourceAddresses {
			c.startServer(address, rpc.ServerOptions{Handler: handlerFunc(func(call *rpc.Call) {
				if call.Method == wire.MethodPut {
					time.AfterFunc(time.Second, func() { c.serveZeros(call) })
				} else {
					c.serveZeros(call)
				}
			})})
		}
		client := c.createClientWithLatency(1e9, 10*time.Millisecond)
		for range 5 {
			require.NoError(t, runTransfers(t.Context(), client, writeInlineBody, 3, 15_000))
			require.False(t, client.MayRenewTimeout(0))
		}
	})
}

// throttlingGate throttles the connection of each token request, without a pause.
type throttlingGate struct{ handlerFunc }

func (throttlingGate) FilterCall(preview *rpc.Preview) (verdict rpc.Verdict) {
	if preview.Method == wire.MethodToken {
		verdict.Refusal, verdict.Throttle = wire.EncodeResponse(nil, wire.NewError(wire.CodeOverloaded, "throttled")).Header, time.Second
	}
	return verdict
}

func TestLateResponsesRenewNoTimeoutUnderOverload(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The segments in transit arrive.
		c := createCluster(t)
		for _, address := range sourceAddresses {
			c.startServer(address, rpc.ServerOptions{Handler: throttlingGate{c.serveZeros}})
		}
		client := c.createLimitedClient(1e6)
		require.NoError(t, readInlineBody(t.Context(), client, 0))
		require.True(t, client.MayRenewTimeout(0))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, writeInlineBody(ctx, client, 1))
		require.False(t, client.MayRenewTimeout(0))
	})
}
