package httpconn

import (
	"maps"
	"slices"
	"sync"
)

// connectionSet holds the open connections of a Listener.
type connectionSet struct {
	mutex   sync.Mutex
	members map[*Connection]struct{}
}

func (s *connectionSet) addConnection(connection *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members[connection] = struct{}{}
}

func (s *connectionSet) removeConnection(connection *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, connection)
}

func (s *connectionSet) listMembers() []*Connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.members))
}

// Values of Connection.activity. A new connection is idle.
const (
	activityIdle int32 = iota
	activityIdleSinceLastSweep
	activityServing
	activityRefusing // The request in progress may have unread input.
)

// SetServing records whether a request is in progress, from its first byte to the end of its response.
func (c *Connection) SetServing(isServing bool) {
	if isServing {
		c.activity.Store(activityServing)
	} else {
		c.endTransfer()
		c.activity.Store(activityIdle)
	}
}

// IsServing reports whether a request is in progress.
func (c *Connection) IsServing() bool { return c.activity.Load() >= activityServing }

// CloseIdleConnections closes up to maxCount connections that have had no request since the previous call.
func (l *Listener) CloseIdleConnections(maxCount int) {
	for _, connection := range l.connections.listMembers() {
		if !connection.activity.CompareAndSwap(activityIdle, activityIdleSinceLastSweep) && maxCount > 0 &&
			connection.activity.Load() == activityIdleSinceLastSweep {
			_ = connection.socket.Close() // It fails only if the server has closed it meanwhile.
			maxCount--
		}
	}
}
