package simulation

import (
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// handshakeRoundTripCount precede the first call of a connection: one of TCP and one of TLS.
	handshakeRoundTripCount = 2
	handshakeTimeout        = 5 * time.Second
)

// dialingTransport gives a client the connections of an rpc.Pool. Each round trip of a handshake is a ping.
type dialingTransport struct {
	endpoint *endpoint

	mutex       sync.Mutex
	connections map[string]*dialedConnection
	roundTrip   time.Duration
	dialCount   int
}

type dialedConnection struct {
	established, closed chan struct{}
}

func (d *dialingTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	connection, deadline := d.getConnection(address), time.Now().Add(request.Timeout)
	go func() {
		select {
		case <-connection.established:
		case <-connection.closed:
			done(rpc.Response{}, rpc.ErrNotSent)
			return
		case <-time.After(request.Timeout):
			done(rpc.Response{}, rpc.ErrNotSent)
			return
		}
		request.Timeout = time.Until(deadline)
		done(d.sendRequest(address, connection, request))
	}()
}

// sendRequest waits for the response. A stopped node resets the connection.
func (d *dialingTransport) sendRequest(address string, connection *dialedConnection, request rpc.Request) (response rpc.Response, err error) {
	ended := make(chan struct{})
	var answer rpc.Response
	var answerErr error
	d.endpoint.Send(address, request, func(response rpc.Response, err error) {
		answer, answerErr = response, err
		close(ended)
	})
	select {
	case <-ended:
	case <-connection.closed:
		return response, errConnectionReset
	}
	if answerErr != nil && d.endpoint.network.findListener(address) == nil {
		d.closeConnection(address, connection)
	}
	return answer, answerErr
}

func (d *dialingTransport) getConnection(address string) *dialedConnection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.connections[address] == nil {
		d.connections[address] = &dialedConnection{make(chan struct{}), make(chan struct{})}
		d.dialCount++
		go d.runHandshake(address, d.connections[address])
	}
	return d.connections[address]
}

func (d *dialingTransport) runHandshake(address string, connection *dialedConnection) {
	for range handshakeRoundTripCount {
		start := time.Now()
		if _, err := d.sendRequest(address, connection, rpc.Request{Method: wire.MethodPing, Timeout: handshakeTimeout}); err != nil {
			d.closeConnection(address, connection)
			return
		}
		d.mutex.Lock()
		if d.roundTrip == 0 || time.Since(start) < d.roundTrip {
			d.roundTrip = time.Since(start)
		}
		d.mutex.Unlock()
	}
	close(connection.established)
}

// closeConnection closes the connection to address if it is expected, or if expected is nil.
func (d *dialingTransport) closeConnection(address string, expected *dialedConnection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if current := d.connections[address]; current != nil && (expected == nil || current == expected) {
		close(current.closed)
		delete(d.connections, address)
	}
}

func (d *dialingTransport) IsConnected(address string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if connection := d.connections[address]; connection != nil {
		select {
		case <-connection.established:
			return true
		default:
		}
	}
	return false
}

func (d *dialingTransport) Connect(address string) { d.getConnection(address) }

func (d *dialingTransport) Disconnect(address string) { d.closeConnection(address, nil) }

func (d *dialingTransport) GetRoundTrip() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.roundTrip
}
