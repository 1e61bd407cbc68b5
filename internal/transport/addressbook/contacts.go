package addressbook

import (
	"sync"
	"time"
)

// contactSpacing, for each node, bounds a call that all nodes repeat at 25 a second in the whole cluster.
const contactSpacing = 40 * time.Millisecond

// ContactLimiter spaces one node's calls that need a handshake, or that all nodes send to the same few.
// The zero value is ready for concurrent use.
type ContactLimiter struct {
	mutex       sync.Mutex
	contactedAt time.Time
}

// ReserveContact reports whether the node may make such a call now.
func (l *ContactLimiter) ReserveContact(nodeCount int) (isReserved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isReserved = time.Since(l.contactedAt) >= time.Duration(nodeCount)*contactSpacing; isReserved {
		l.contactedAt = time.Now()
	}
	return isReserved
}
