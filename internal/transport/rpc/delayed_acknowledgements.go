package rpc

import (
	"slices"
	"sync"
	"time"
)

// Linux stops delaying a socket's acknowledgements when one has found no data to travel with, as after the last response.
// On a two-way connection with sparse traffic, the next request would then cost a packet more. So the delay is turned on again.

// rearmInterval exceeds the 40 ms after which Linux sends a delayed acknowledgement.
const rearmInterval = 50 * time.Millisecond

// acknowledgementRearmer has a timer only while it has sockets. The zero value is ready for use.
type acknowledgementRearmer struct {
	mutex   sync.Mutex
	sockets []*socket // Those with awaitsRearming.
}

// addSocket follows the input of a response or a one-way request on a two-way connection.
func (r *acknowledgementRearmer) addSocket(s *socket) {
	if s.awaitsRearming.Load() || s.awaitsRearming.Swap(true) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sockets = append(r.sockets, s); len(r.sockets) == 1 {
		time.AfterFunc(rearmInterval, r.rearmIdleSockets)
	}
}

func (r *acknowledgementRearmer) rearmIdleSockets() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	idleSince := getTimestamp() - rearmInterval
	r.sockets = slices.DeleteFunc(r.sockets, func(s *socket) bool {
		isIdle := s.receivedAt.load() <= idleSince
		if isIdle {
			s.awaitsRearming.Store(false)
			s.releaseAcknowledgements()
			delayAcknowledgements(s.raw)
		}
		return isIdle
	})
	if len(r.sockets) > 0 {
		time.AfterFunc(rearmInterval, r.rearmIdleSockets)
	}
}
