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
	// minLateInputCount late requests, and a majority, make a sample of the input late. Fewer may share one slow network.
	minLateInputCount = 16
	// maxSampleDuration is too short for the late input after one pause to count as standing.
	maxSampleDuration = 2 * WindowDuration
)

// detector tells a standing backlog, in the queue or in the sockets, from a burst or the remainder of a pause.
type detector struct {
	// The current window.
	startLength, minLength int

	// The current sample of the input.
	inputCount, lateCount int
	sampleDuration        time.Duration

	isInputLate   bool // In the last sample.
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
	// A node that is slow, or that was only serving its queue, needs several windows for a sample of its input.
	if d.sampleDuration += elapsed; d.inputCount > minLateInputCount || d.sampleDuration >= maxSampleDuration || !d.isSuspecting() {
		d.isInputLate = d.lateCount > d.inputCount/2 && (d.isInputLate || d.lateCount > minLateInputCount)
		d.inputCount, d.lateCount, d.sampleDuration = 0, 0, 0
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
	d.startLength, d.minLength = length, length
	return d.standingCount >= standingWindowCount
}
