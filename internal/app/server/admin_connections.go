package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// adminConnections keeps the admin port within maxAdminConnections. It closes an old connection instead of refusing a
// new one, because a failed health check would restart the node.
type adminConnections struct {
	mutex sync.Mutex
	// Each is in the order of the last change of state.
	idle, active []net.Conn
}

// observeState is an http.Server's ConnState.
func (a *adminConnections) observeState(connection net.Conn, state http.ConnState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isSame := func(other net.Conn) bool { return other == connection }
	a.idle, a.active = slices.DeleteFunc(a.idle, isSame), slices.DeleteFunc(a.active, isSame)
	if state == http.StateNew && len(a.idle)+len(a.active) >= maxAdminConnections {
		// Neither idle connections nor stalled requests may take the other kind's half.
		if len(a.idle) > len(a.active) {
			a.idle = closeFirstConnection(a.idle)
		} else {
			a.active = closeFirstConnection(a.active)
		}
	}
	switch state {
	case http.StateNew, http.StateIdle:
		a.idle = append(a.idle, connection)
	case http.StateActive:
		a.active = append(a.active, connection)
	default:
	}
}

func closeFirstConnection(connections []net.Conn) []net.Conn {
	socket := connections[0]
	if tlsConnection, isTLS := socket.(*tls.Conn); isTLS {
		socket = tlsConnection.NetConn() // Closing TLS would wait for the client to take an alert.
	}
	socket.Close()
	return slices.Delete(connections, 0, 1)
}
