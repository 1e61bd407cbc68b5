package rpc

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeterSeparatesPartiesAndDialTime(t *testing.T) {
	t.Parallel()
	const method = 7
	var serverMeter, poolMeter TrafficMeter
	server := startServer(t, ServerOptions{TrafficMeter: &serverMeter})
	require.NoError(t, sendPing(server.newPool(t, PoolOptions{}), server.address))
	require.EqualValues(t, 1, serverMeter.Clients.SentFrameCount.Load())
	require.EqualValues(t, 1, serverMeter.Clients.ReceiveDelays.TakeSnapshot().Count)
	require.Zero(t, serverMeter.Peers.SentFrameCount.Load())

	mayDial := make(chan struct{})
	pool := server.newPool(t, PoolOptions{Credentials: NewPeerCredentials(server.options.Secret), TrafficMeter: &poolMeter,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			<-mayDial
			return DialTCP(ctx, address)
		}})
	first, second := startCall(pool, server.address, Request{Method: method}), startCall(pool, server.address, Request{Method: method})
	close(mayDial)
	require.NoError(t, (<-first).err)
	require.NoError(t, (<-second).err)
	require.EqualValues(t, 2, poolMeter.Peers.SentFrameCount.Load())
	waitUntil(t, "both requests have left in one write", func() bool { return poolMeter.Peers.WriteCount.Load() == 1 })
	require.NotZero(t, poolMeter.Peers.ReadCount.Load())

	calls := &poolMeter.Calls[method]
	dialTime := calls.DialTime.Load()
	require.Positive(t, dialTime)
	_, err := sendCall(pool, server.address, Request{Method: method})
	require.NoError(t, err)
	require.EqualValues(t, 3, calls.Count.Load())
	require.EqualValues(t, 3, poolMeter.RoundDurations.TakeSnapshot().Count)
	require.EqualValues(t, 2, poolMeter.DialDelays.TakeSnapshot().Count)
	require.Equal(t, dialTime, calls.DialTime.Load(), "a call on an open connection has no dial time")
	require.Greater(t, calls.TotalTime.Load(), dialTime+calls.QueueTime.Load())
}
