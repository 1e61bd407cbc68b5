package overload

import "time"

const (
	// standingWindowCount is how many windows a backlog must stand before anything is refused. A pause of the process
	// counts as at most half of them, however long it lasts.
	standingWindowCount = 6
	// minBacklogLength is the queue length that is no overload, whatever the service rate: one caller's burst.
	minBacklogLength = 64
	// LateInputWait is the wait to be read from which a request is late. Hypervisors pause a healthy machine for up to that long.
	LateInputWait = 100 * time.Millisecond
	// minLateInputCount late requests, and a majority, make the input of a window late. Fewer may share one slow network.
	minLateInputCount = 16
)

// detector tells a standing backlog, in the queue or in the sockets, from a burst or the remainder of a pause.
type detector struct {
	// The current window.
	startLength, minLength int
	inputCount, lateCount  int

	isInputLate   bool // In the last window that had input.
	standingCount int  // Windows.
}

func (d *detector) isSuspecting() bool { return d.standingCount > 0 || d.lateCount > 0 }

func (d *detector) recordLength(length int) { d.minLength = min(d.minLength, length) }

func (d *detector) recordInput(isLate bool) {
	if d.inputCount++; isLate {
		d.lateCount++
	}
}

// endWindow reports whether a queue above backlogLength, or late input, has stood for long enough.
func (d *detector) endWindow(elapsed time.Duration, length, backlogLength int, hasStarts bool) (isStanding bool) {
	if wasOnlyServing := d.inputCount == 0 && hasStarts && length > 0; !wasOnlyServing {
		d.isInputLate = d.lateCount > d.inputCount/2 && (d.isInputLate || d.lateCount > minLateInputCount)
	}
	windowCount := int(min(elapsed/WindowDuration, standingWindowCount/2))
	switch isDraining := length < d.startLength*9/10; {
	case d.isInputLate:
		d.standingCount += windowCount
	case d.minLength <= backlogLength:
		d.standingCount = 0
	case length > d.startLength+backlogLength && hasStarts:
		d.standingCount += max(windowCount, 2) // Arrivals outpace a working node. The backlog after a pause only shrinks.
	case !isDraining:
		d.standingCount += windowCount
	}
	d.startLength, d.minLength, d.inputCount, d.lateCount = length, length, 0, 0
	return d.standingCount >= standingWindowCount
}
