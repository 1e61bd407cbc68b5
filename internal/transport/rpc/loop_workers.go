package rpc

// startWorker runs work, which is a leader or a helper, on another goroutine. It prefers a parked one, because a new one
// would grow its stack several times under the handlers. The caller holds the mutex.
func (l *EventLoop) startWorker(work func()) {
	if l.isClosed || l.parkedCount == 0 {
		l.goroutines.Go(func() { l.runWorker(work) })
		return
	}
	l.parkedCount--
	l.handoff <- work
}

func (l *EventLoop) runWorker(work func()) {
	for ; work != nil; work = <-l.handoff {
		work()
		l.mutex.Lock()
		isSurplus := l.isClosed || l.parkedCount+len(l.handoff) >= cap(l.handoff)
		if !isSurplus {
			l.parkedCount++
		}
		l.mutex.Unlock()
		if isSurplus {
			return
		}
	}
}
