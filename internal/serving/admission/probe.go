package admission

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// pollProbe ends each overload.Round.
//
// The Go scheduler runs a woken worker before anything else and polls the network only when it has nothing to run. The
// probe is a byte sent through a pipe, which waits in the poller behind every ready socket. It then waits for the
// replies in the event loop, which cost more than the starts of their requests.
type pollProbe struct {
	reader, writer *os.File // Nil unless started.
}

func (p *pollProbe) close() {
	if p.writer != nil {
		_, _ = p.reader.Close(), p.writer.Close()
		p.writer = nil
	}
}

// chargeRound counts a start towards the round. The caller holds the mutex.
func (c *Controller) chargeRound(now time.Time, slotCount int) {
	if c.probe.writer == nil || !c.round.RecordStart(now, slotCount, c.isLimiting.Load()) {
		return
	}
	if _, err := c.probe.writer.Write([]byte{0}); err != nil { // The pipe is empty, so this does not block.
		c.round.End(now)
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
	c.probe = pollProbe{reader: reader, writer: writer}
	c.goroutines.Go(func() { c.receiveProbes(reader) })
	return nil
}

func (c *Controller) receiveProbes(reader *os.File) {
	var buffer [1]byte
	for endRound := c.endRound; ; c.eventLoop.AfterOutput(endRound) {
		if _, err := reader.Read(buffer[:]); err != nil {
			return // Close has closed the pipe.
		}
	}
}

func (c *Controller) endRound() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.round.End(now); !c.isClosed {
		c.wakeWorker(now)
	}
}
