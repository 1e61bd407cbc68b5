// Package bulk runs real dispatchers, transports and admission controllers against a saturated bucket and over slow links, in
// virtual time.
package bulk

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/serving/admission"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	bucketName = "thumbnails"
	accessKey  = "access-key"
	secretKey  = "secret-key"
	// serviceTime is how long one read occupies a source.
	serviceTime = 2 * time.Millisecond
)

var sourceAddresses = []string{"a:1", "b:1", "c:1"}

// pipeListener accepts in-memory connections.
type pipeListener struct {
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.connections:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// cluster is the three sources of one bucket, in which every key exists.
type cluster struct {
	t         *testing.T
	secret    auth.Secret
	config    *routing.Config
	listeners map[string]*pipeListener
	isStopped atomic.Bool
}

func startCluster(t *testing.T) *cluster {
	c := createCluster(t)
	for _, address := range sourceAddresses {
		c.startSource(address)
	}
	t.Cleanup(func() { c.isStopped.Store(true) })
	return c
}

// createCluster starts no server.
func createCluster(t *testing.T) *cluster {
	time.Sleep(100 * 365 * 24 * time.Hour) // The virtual clock starts before the epoch of package rpc.
	c := &cluster{t: t, secret: auth.GenerateSecret(), listeners: map[string]*pipeListener{}}
	var destinations []routing.Destination
	for _, address := range sourceAddresses {
		destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(address[:1]), Address: address})
	}
	var err error
	c.config, err = routing.NewConfig(7, bucketName, 1, destinations, 0)
	require.NoError(t, err)
	return c
}

// bulkGate weighs each call as a bulk one. Few then run at once, so the rest queue as they do on a saturated processor.
type bulkGate struct{ *admission.Controller }

func (g bulkGate) HandleCall(call *rpc.Call) {
	call.IsBulk = true
	g.Controller.HandleCall(call)
}

func (c *cluster) startSource(address string) {
	processor := make(chan struct{}, 1)
	controller := admission.NewController(admission.Options{Serve: func(call *rpc.Call) {
		if call.Method == wire.MethodGet && !c.isStopped.Load() {
			processor <- struct{}{}
			time.Sleep(serviceTime)
			<-processor
		}
		call.Respond(wire.EncodeResponse(c.createReply(call), nil))
	}})
	c.t.Cleanup(controller.Close)
	c.startServer(address, rpc.ServerOptions{Handler: bulkGate{controller}})
}

func (c *cluster) startServer(address string, options rpc.ServerOptions) {
	options.Secret, options.IsPlaintext = c.secret, true
	options.LookupAccessSecret = func(string) (string, bool, error) { return secretKey, true, nil }
	server, err := rpc.NewServer(options)
	require.NoError(c.t, err)
	listener := &pipeListener{connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	c.listeners[address] = listener
	go func() { assert.NoError(c.t, server.Serve(listener)) }()
	c.t.Cleanup(func() { require.NoError(c.t, server.Close()) })
}

func (c *cluster) createReply(call *rpc.Call) *wire.Reply {
	if call.Method != wire.MethodGet {
		return new(wire.Reply)
	}
	var request wire.GetRequest
	_, err := request.UnmarshalMsg(call.Header)
	assert.NoError(c.t, err)
	body := []byte(request.Key)
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = request.Key
	return &wire.Reply{Message: &wire.GetReply{Entry: entry, BodyChecksum: entry.Checksum}, Body: body}
}

func (c *cluster) dialSource(ctx context.Context, address string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case c.listeners[address].connections <- far:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// createDispatcher returns a client, or a forwarding node if options has a LocalAddress.
func (c *cluster) createDispatcher(options dispatch.Options) *dispatch.Dispatcher {
	return c.createDispatcherWithDialer(options, c.dialSource)
}

func (c *cluster) createDispatcherWithDialer(options dispatch.Options, dial func(context.Context, string) (net.Conn, error)) *dispatch.Dispatcher {
	credentials, err := rpc.NewClientCredentials(c.secret.GetCACertificate(), accessKey, secretKey)
	require.NoError(c.t, err)
	if options.LocalAddress != "" {
		credentials = rpc.NewPeerCredentials(c.secret)
	}
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials, IsPlaintext: true, Dial: dial, MaxConnections: options.ConnectionLimit})
	c.t.Cleanup(pool.Close)
	options.Transport = pool
	options.Lookup = func(context.Context, wire.LookupRequest) (*routing.Config, error) { return c.config, nil }
	return dispatch.New(options)
}
