package rpc

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/handshake"
)

const (
	// evictionSampleSize is how many connections are compared to approximate the least recently used one.
	evictionSampleSize = 32
	// minEvictionIdleTime protects connections in use: replacing one costs more than refusing a new one.
	minEvictionIdleTime = time.Second
	// A client that has used its connection within activeClientTime is replaced only within the handshake budget.
	activeClientTime = 10 * time.Second
)

// connectionSet holds the listeners and connections of a Server, and enforces its connection limit.
type connectionSet struct {
	maxCount           int
	getDescriptorLimit func() int // May be nil.

	mutex     sync.Mutex
	members   map[*serverConnection]struct{}
	listeners []net.Listener
	isClosed  bool
}

// getLimit returns the limit for clients, which leaves descriptors for the margin of addConnection.
func (s *connectionSet) getLimit() int {
	if s.getDescriptorLimit == nil {
		return s.maxCount
	}
	return min(s.maxCount, s.getDescriptorLimit()/17*16)
}

func (s *connectionSet) addListener(listener net.Listener) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listeners = append(s.listeners, listener)
	return !s.isClosed
}

// addConnection starts the handshake of connection, unless the set is closed or full. The set exceeds its limit by a margin, in
// which a peer can identify itself.
func (s *connectionSet) addConnection(connection *serverConnection) bool {
	if limit := s.getLimit(); s.getCount() >= limit+max(limit/16, 4) && !s.evictIdle() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return false
	}
	s.members[connection] = struct{}{}
	connection.goroutines.Go(connection.authenticateCaller)
	return true
}

// addTwoWayConnection adds connection, which has a descriptor already, and counts its reader in goroutines.
func (s *connectionSet) addTwoWayConnection(connection *serverConnection, goroutines *sync.WaitGroup) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.members[connection] = struct{}{}
		goroutines.Add(1)
	}
	return !s.isClosed
}

// reserveClientSlot reports whether a member that has identified itself as a client may stay.
func (s *connectionSet) reserveClientSlot(budget *handshake.AcceptBudget) bool {
	limit := s.getLimit()
	return s.getCount() <= limit || s.evictIdleFor(activeClientTime) || budget.ReserveReplacement(time.Now(), limit) && s.evictIdle()
}

// evictIdle closes a connection that has long been idle and is not a peer's, if it finds one.
func (s *connectionSet) evictIdle() bool { return s.evictIdleFor(minEvictionIdleTime) }

func (s *connectionSet) evictIdleFor(minIdleTime time.Duration) bool {
	var oldest *serverConnection
	oldestUse, sampleCount := getTimestamp()-minIdleTime, 0
	s.mutex.Lock()
	for connection := range s.members { // Map iteration starts at a random position.
		if usedAt, isIdle := connection.getLastUse(); isIdle && usedAt < oldestUse && !connection.isPeer() {
			oldest, oldestUse = connection, usedAt
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	delete(s.members, oldest)
	s.mutex.Unlock()
	if oldest != nil {
		oldest.evictCaller(errors.New("idle at the connection limit"))
	}
	return oldest != nil
}

func (s *connectionSet) removeConnection(connection *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, connection)
}

func (s *connectionSet) getCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members)
}

func (s *connectionSet) listMembers() []*serverConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*serverConnection, 0, len(s.members)), maps.Keys(s.members))
}

func (s *connectionSet) close() {
	s.mutex.Lock()
	s.isClosed = true
	listeners := s.listeners
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for _, connection := range s.listMembers() {
		connection.close(net.ErrClosed)
	}
}
