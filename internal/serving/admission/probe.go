package admission

import (
	"errors"
	"fmt"
	"os"
	"time"
)

const (
	// A probe is sent after this much work and time, so that a lightly loaded node sends few.
	probeSlotCount = 16
	probeInterval  = time.Millisecond
	// Client requests start for a work period after a probe is sent, and then only once it has returned. The period is
	// the base delay, because it bounds the batches, or minWorkPeriod while unread connections await their throttles.
	minWorkPeriod = 2 * time.Millisecond
	// Below deepOverloadLevel, most of the unread connections are to be throttled.
	deepOverloadLevel = 0.4
)

// pollProbe makes the queue of a saturated processor visible.
//
// The Go scheduler runs a woken worker before anything else and polls the network only when it has nothing to run. So
// the Controller's queues would stay empty while requests, those of peers too, wait in socket buffers. The probe is a
// byte sent through a pipe, which waits in the poller behind every ready socket. While it is overdue no client request
// starts, and the readers move the backlog into the queues, where it is measured, ordered and refused.
type pollProbe struct {
	reader, writer *os.File // Nil unless started.
	isOutstanding  bool
	sentAt         time.Time
	slotCount      int // Started since sentAt.
	workPeriod     time.Duration
	meanWait       time.Duration
}

func (p *pollProbe) isOverdue(now time.Time) bool {
	return p.isOutstanding && now.Sub(p.sentAt) > p.workPeriod
}

func (p *pollProbe) recordStart(now time.Time, slotCount int) {
	p.slotCount += slotCount
	if p.writer == nil || p.isOutstanding || p.slotCount < probeSlotCount || now.Sub(p.sentAt) < probeInterval {
		return
	}
	_, err := p.writer.Write([]byte{0}) // The pipe is empty, so this does not block.
	p.isOutstanding, p.sentAt, p.slotCount = err == nil, now, 0
}

func (p *pollProbe) recordReturn(now time.Time, nextWorkPeriod time.Duration) {
	wait := max(now.Sub(p.sentAt)-p.workPeriod, 0)
	p.isOutstanding, p.workPeriod, p.meanWait = false, nextWorkPeriod, (p.meanWait+wait)/2
}

func (p *pollProbe) close() {
	if p.writer != nil {
		_, _ = p.reader.Close(), p.writer.Close()
		p.writer = nil
	}
}

// StartPollProbe lets the Controller detect a saturated processor. A process that serves sockets calls it once. It
// cannot be used inside testing/synctest, where only blocked handlers cause queueing.
func (c *Controller) StartPollProbe() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.probe.reader != nil {
		return errors.New("start poll probe: the controller is closed or already has one")
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("start poll probe: %w", err)
	}
	c.probe = pollProbe{reader: reader, writer: writer, workPeriod: minWorkPeriod}
	c.goroutines.Go(func() { c.receiveProbes(reader) })
	return nil
}

func (c *Controller) receiveProbes(reader *os.File) {
	var buffer [1]byte
	for {
		if _, err := reader.Read(buffer[:]); err != nil {
			return // Close has closed the pipe.
		}
		c.mutex.Lock()
		now, detector := time.Now(), c.queues[ClassNew].detector
		workPeriod := detector.getBaseDelay()
		if detector.isInputLate && now.Sub(c.throttledAt) < windowDuration && detector.levels.getLowestLevel() < deepOverloadLevel {
			workPeriod = minWorkPeriod
		}
		c.probe.recordReturn(now, workPeriod)
		c.wakeWorker(now)
		c.mutex.Unlock()
	}
}
