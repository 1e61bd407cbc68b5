package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const (
	defaultClientConnections = 256
	defaultPeerConnections   = 4096
	defaultIdleTimeout       = 2 * time.Minute
	defaultSilenceTimeout    = 3 * time.Second
	// connectTimeout allows one retransmission of the SYN. A new attempt then notices a healed link sooner than the
	// kernel's backoff would.
	connectTimeout = 1500 * time.Millisecond
	// After a failed connection attempt, Send fails at once for a random time up to a limit that doubles.
	minReconnectBackoff = 10 * time.Millisecond
	maxReconnectBackoff = 200 * time.Millisecond
	minRefusalBackoff   = 250 * time.Millisecond // The attempt cost the server work.
	maxRefusalBackoff   = 2 * time.Second
	// failureMemory is how long a failed attempt counts towards the backoff.
	failureMemory = 5 * time.Second
)

var (
	errPoolClosed    = fmt.Errorf("%w: pool is closed", ErrNotSent)
	errPoolExhausted = fmt.Errorf("%w: all connections of the pool are in use", ErrNotSent)
	errNoCredentials = fmt.Errorf("%w: PoolOptions.Credentials is not set", ErrUnauthenticated)
)

// PoolOptions configure a Pool. Zero fields other than Credentials take defaults.
type PoolOptions struct {
	Credentials    Credentials
	MaxConnections int           // Default 256 for a client and 4,096 for a peer.
	IdleTimeout    time.Duration // An unused connection is closed after it. Default 2 minutes.
	SilenceTimeout time.Duration // A connection that owes responses is replaced after this long without input. Default 3 s.
	// IsPlaintext turns TLS off, for comparisons with systems that run without it. The server is then not
	// authenticated and the traffic is not protected. journal/designs/transport.md has the gain.
	IsPlaintext bool
	// IgnoresThrottles sends every request, even one that the server has said it would refuse. It gains nothing, and
	// exists to load-test a server's defence against such callers (journal/designs/admission-policy.md).
	IgnoresThrottles bool
	// ReusesBodies reads response bodies into buffers that the caller may pass to ReleaseBody.
	ReusesBodies bool
	EventLoop    *EventLoop    // May be nil.
	TrafficMeter *TrafficMeter // May be nil.
	Exchange     *Exchange     // May be nil.
	// ProveContinuity, unless nil, must succeed before a new connection carries a call, and so must the server's (R18).
	ProveContinuity func(context.Context) error
	// HandshakeTimeout may be shared by the pools and the server of a node, and may be nil.
	HandshakeTimeout *handshake.Timeout
	Dial             func(ctx context.Context, address string) (net.Conn, error)
}

// Pool is a Transport over TCP. It holds up to two connections per address, one of them for bulk calls. A Pool without
// connections has no goroutine and no timer.
type Pool struct {
	options           PoolOptions
	goroutines        sync.WaitGroup
	queuedBytes       atomic.Int64
	establishedCount  atomic.Int32
	roundTrip         atomic.Int64
	slowResponseAt    atomicTimestamp // When a slow response last ended on an ordinary connection.
	backlog           responseBacklog
	hasRequestBacklog atomic.Bool // At requestsSampledAt.
	requestsSampledAt atomicTimestamp

	mutex       sync.RWMutex
	tlsConfig   *tls.Config // Created by the first connection.
	connections map[route]*callerConnection
	replaceable map[processID]*callerConnection // Those of connections that a two-way connection may replace.
	retired     map[*callerConnection]struct{}  // Replaced connections that are still open.
	failures    map[string]dialFailure
	isClosed    bool
}

type route struct {
	address string
	isBulk  bool
}

type dialFailure struct {
	err     error
	count   int
	retryAt timestamp
}

// NewPool returns a Pool that connects on demand.
func NewPool(options PoolOptions) *Pool {
	if options.Credentials.principal.IsPeer {
		options.MaxConnections = cmp.Or(options.MaxConnections, defaultPeerConnections)
	}
	options.MaxConnections = cmp.Or(options.MaxConnections, defaultClientConnections)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultIdleTimeout)
	options.SilenceTimeout = cmp.Or(options.SilenceTimeout, defaultSilenceTimeout)
	options.HandshakeTimeout = cmp.Or(options.HandshakeTimeout, new(handshake.Timeout))
	if options.Dial == nil {
		options.Dial = DialTCP
	}
	p := &Pool{options: options, connections: map[route]*callerConnection{}, failures: map[string]dialFailure{}}
	if options.Exchange != nil {
		p.replaceable, p.retired = map[processID]*callerConnection{}, map[*callerConnection]struct{}{}
		options.Exchange.pool.Store(p)
	}
	return p
}

// Send implements Transport.
func (p *Pool) Send(address string, request Request, done func(Response, error)) {
	err := validateRequest(&request)
	for err == nil {
		var connection *callerConnection
		if connection, err = p.getConnection(route{address, request.IsBulk}); err != nil {
			break
		}
		if err = connection.sendRequest(&request, done); err == nil {
			return
		}
		if errors.Is(err, net.ErrClosed) {
			p.removeConnection(connection)
			err = nil
		}
	}
	done(Response{}, err)
}

func validateRequest(request *Request) error {
	if size := len(request.Header) + len(request.Body); size > MaxFrameSize {
		return fmt.Errorf("%w: request has %d bytes; the limit is %d", ErrNotSent, size, MaxFrameSize)
	}
	if request.Timeout <= 0 {
		return errExpiredInQueue
	}
	return nil
}

// IsConnected implements Transport. It ignores the connection for bulk calls.
func (p *Pool) IsConnected(address string) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	connection := p.connections[route{address: address}]
	return connection != nil && connection.isEstablished.Load()
}

// scaleTimeout extends a node's timeout while its handshakes are slow. The other nodes are then probably as starved as this one,
// and each call or connection that timed out would be repeated.
func (p *Pool) scaleTimeout(timeout time.Duration, now timestamp) time.Duration {
	if !p.options.Credentials.isNode {
		return timeout
	}
	return p.options.HandshakeTimeout.ScaleTimeout(timeout, now)
}

// GetRoundTrip implements RoundTripObserver.
func (p *Pool) GetRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

// recordRoundTrip lets the estimate fall at once and rise slowly, since a sample may include a queue.
func (p *Pool) recordRoundTrip(sample time.Duration) {
	if previous := p.GetRoundTrip(); previous > 0 {
		sample = min(sample, 2*previous)
	}
	p.roundTrip.Store(int64(sample))
}

// Connect implements Connector. It ignores the connection for bulk calls.
func (p *Pool) Connect(address string) {
	_, _ = p.getConnection(route{address: address}) // Send meets any error again.
}

// Disconnector is an optional interface of a Transport.
type Disconnector interface {
	// Disconnect closes the connection to address, if there is one, and fails its outstanding calls.
	Disconnect(address string)
}

// Disconnect implements Disconnector. It ignores the connection for bulk calls.
func (p *Pool) Disconnect(address string) {
	p.mutex.RLock()
	connection := p.connections[route{address: address}]
	p.mutex.RUnlock()
	if connection != nil {
		connection.close(errSilent)
	}
}

// ConnectionReleaser is an optional interface of a Transport.
type ConnectionReleaser interface {
	// ReleaseConnection is Disconnect for a caller that has given up one call to address. Any further call with a header keeps the connection open.
	ReleaseConnection(address string)
}

// ReleaseConnection implements ConnectionReleaser.
func (p *Pool) ReleaseConnection(address string) {
	p.mutex.RLock()
	connection := p.connections[route{address: address}]
	p.mutex.RUnlock()
	if connection != nil {
		connection.closeUnlessShared()
	}
}

// IsHandshakeQueued implements HandshakeObserver. It ignores the connection for bulk calls.
func (p *Pool) IsHandshakeQueued(address string) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	connection := p.connections[route{address: address}]
	return connection != nil && connection.isGreeted.Load() && !connection.isEstablished.Load()
}

// GetConnectionCount returns the number of connections that are open or being opened.
func (p *Pool) GetConnectionCount() int {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return len(p.connections)
}

// DropConnections closes every connection and fails its outstanding calls. Later calls reconnect and resume the TLS
// session.
func (p *Pool) DropConnections() {
	p.mutex.Lock()
	connections := slices.AppendSeq(slices.Collect(maps.Values(p.connections)), maps.Keys(p.retired))
	p.connections = map[route]*callerConnection{}
	p.mutex.Unlock()
	for _, connection := range connections {
		connection.close(errors.New("closed by the caller"))
	}
}

// Close fails the outstanding calls and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.DropConnections()
	p.goroutines.Wait()
}

func (p *Pool) getConnection(target route) (*callerConnection, error) {
	p.mutex.RLock()
	connection := p.connections[target]
	p.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}
	connection, evicted, err := p.addConnection(target)
	if evicted != nil {
		evicted.close(errors.New("evicted from the pool"))
	}
	return connection, err
}

func (p *Pool) addConnection(target route) (connection, evicted *callerConnection, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch failure := p.failures[target.address]; {
	case p.isClosed:
		return nil, nil, errPoolClosed
	case p.options.Credentials.keys == nil:
		return nil, nil, errNoCredentials
	case p.connections[target] != nil:
		return p.connections[target], nil, nil
	case getTimestamp() < failure.retryAt:
		return nil, nil, failure.err
	case len(p.connections) >= p.options.MaxConnections:
		if evicted = p.findOldest((*callerConnection).getLastUse); evicted == nil {
			// A node that is cut off from the sources holds each call for seconds, so its connection is never idle.
			evicted = p.findOldest((*callerConnection).findOldestCall)
		}
		if evicted == nil {
			return nil, nil, errPoolExhausted
		}
		delete(p.connections, evicted.route)
	}
	if p.tlsConfig == nil && !p.options.IsPlaintext {
		p.tlsConfig = auth.NewClientTLSConfig(p.options.Credentials.roots)
	}
	connection = startCallerConnection(p, target)
	p.connections[target] = connection
	return connection, evicted, nil
}

// findOldest returns the evictable connection with the earliest time, or nil. It spares the last established one.
func (p *Pool) findOldest(getTime func(*callerConnection) (at timestamp, isEvictable bool)) (oldest *callerConnection) {
	var oldestUse timestamp
	for _, connection := range p.connections {
		if usedAt, isEvictable := getTime(connection); isEvictable && !connection.isLastEstablished() && (oldest == nil || usedAt < oldestUse) {
			oldest, oldestUse = connection, usedAt
		}
	}
	return oldest
}

// removeConnection forgets a closed connection. If it was never established, Send reports why until the backoff ends.
func (p *Pool) removeConnection(connection *callerConnection) {
	dialErr := connection.dialErr
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.retired, connection)
	if remoteID := connection.remoteID; p.replaceable[remoteID] == connection {
		delete(p.replaceable, remoteID)
	}
	if p.connections[connection.route] != connection {
		return
	}
	delete(p.connections, connection.route)
	if dialErr == nil {
		return
	}
	now := getTimestamp()
	for address, failure := range p.failures {
		if now-failure.retryAt > failureMemory {
			delete(p.failures, address)
		}
	}
	base, limit := minReconnectBackoff, maxReconnectBackoff
	if errors.Is(dialErr, ErrBusy) || errors.Is(dialErr, ErrUnauthenticated) {
		base, limit = minRefusalBackoff, maxRefusalBackoff
	}
	count := p.failures[connection.route.address].count
	p.failures[connection.route.address] = dialFailure{dialErr, count + 1, now + clock.ComputeBackoff(count, base, limit)}
}
