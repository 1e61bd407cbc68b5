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
	if l == nil || l.hasLeader.Load() && !l.isLeaderPending.Load() {
		return
	}
	now := getTimestamp()
	if now-l.bulkPolledAt.load() < bulkPollInterval || l.poller.moderator.getPollDelay() > 0 {
		return
	}
	l.bulkPolledAt.store(now)
	l.mutex.Lock()
	if !l.isClosed && !l.hasLeader.Load() && l.poller.hasEvents() {
		l.hasLeader.Store(true)
		l.isLeaderPending.Store(true)
	}
	isStarted := !l.isClosed && l.isLeaderPending.Load()
	if isStarted {
		l.startWorker(l.runPendingLeader)
	}
	if l.mutex.Unlock(); isStarted {
		runtime.Gosched()
	}
}
