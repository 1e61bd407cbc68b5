package handshake

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

// deadline is an instant on the monotonic clock. The zero value is long past.
type deadline struct{ nanoseconds atomic.Int64 }

func (d *deadline) store(at time.Time) { d.nanoseconds.Store(clock.ToMonotonic(at)) }

// computeRemaining returns 0 if the deadline has passed.
func (d *deadline) computeRemaining(now time.Time) time.Duration {
	return time.Duration(max(d.nanoseconds.Load()-clock.ToMonotonic(now), 0))
}

// reserve uses the deadline as the end of a backlog of work. It adds cost unless the backlog exceeds maxBacklog, and returns the
// backlog before that.
func (d *deadline) reserve(now time.Time, cost, maxBacklog time.Duration) (backlog time.Duration, isReserved bool) {
	for {
		end, present := d.nanoseconds.Load(), clock.ToMonotonic(now)
		if backlog = time.Duration(max(end-present, 0)); backlog > maxBacklog {
			return backlog, false
		} else if d.nanoseconds.CompareAndSwap(end, present+int64(backlog+cost)) {
			return backlog, true
		}
	}
}
