package rpc

// A bulk connection has goroutines of its own, which block only when its socket does. While they occupy every processor, the
// Go runtime polls the other connections only every 10 ms.

// SetBulkYield makes each later bulk connection call yield between two of its reads, and between two of its writes. yield
// must return at once if it has recently let the runtime poll the network.
func (l *EventLoop) SetBulkYield(yield func()) {
	if l != nil {
		l.bulkYield.Store(&yield)
	}
}

func (l *EventLoop) getBulkYield() func() {
	if l == nil || l.bulkYield.Load() == nil {
		return nil
	}
	return *l.bulkYield.Load()
}

// yieldIfBulk precedes a system call that continues a large transfer.
func (s *socket) yieldIfBulk() {
	if s.yield != nil {
		s.yield()
	}
}
