package rpc

import (
	"runtime"
	"time"
)

// A bulk connection has goroutines of its own, which block only when its socket does. While they occupy every processor, the
// Go runtime polls the network only every 10 ms. So they watch the sockets of the EventLoop in its place.

// bulkPollInterval keeps these polls below 1% of a processor.
const bulkPollInterval = 200 * time.Microsecond

// yieldFromBulk lets the loop run next on the calling goroutine's processor, if the loop is idle and a socket is ready.
func (l *EventLoop) yieldFromBulk() {
	if l == nil || l.hasLeader.Load() {
		return
	}
	now := getTimestamp()
	if now-l.bulkPolledAt.load() < bulkPollInterval || l.poller.moderator.getPollDelay() > 0 {
		return
	}
	l.bulkPolledAt.store(now)
	l.mutex.Lock()
	isStarted := !l.isClosed && l.poller.hasEvents() && !l.hasLeader.Swap(true)
	if isStarted {
		l.startWorker(func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.runLeader()
		})
	}
	if l.mutex.Unlock(); isStarted {
		runtime.Gosched()
	}
}
