package simulation

import "time"

// A node that stops by itself closes its sockets, so its callers fail at once. After a crash they wait for their timeouts.

// trackCall records that e serves request, until endCall precedes a response that can still leave e.
func (e *endpoint) trackCall(request *message) (endCall func()) {
	e.openCalls.Store(request, true)
	return func() {
		if !e.isClosed.Load() {
			e.openCalls.Delete(request)
		}
	}
}

// resetCalls ends the calls that the closed endpoint e was serving, and those that reach its address before the next process listens.
func (e *endpoint) resetCalls() {
	e.hasExited.Store(true)
	for request := range e.openCalls.Range {
		time.AfterFunc(baseLatency, request.(*message).resetConnection)
	}
}

// resetIfExited handles a request that has found no listener.
func (n *network) resetIfExited(request *message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if last := n.listeners[request.address]; last != nil && last.hasExited.Load() {
		time.AfterFunc(baseLatency, request.resetConnection)
	}
}
