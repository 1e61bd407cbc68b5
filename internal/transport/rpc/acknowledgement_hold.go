package rpc

import "sync/atomic"

// Linux sends a bare acknowledgement when a read takes the second small segment since the socket's last output, even if
// output follows within microseconds. Between cellmates that is one packet for every other call. It omits that packet while
// any memory is charged to the socket's receive buffer, so a busy two-way connection keeps a timestamp in its error
// queue. See journal/designs/packets-per-operation.md.

// maxHeldWriteCount is the number of the peer's writes that may await an acknowledgement. It is below Linux's usual
// congestion windows, which count segments.
const maxHeldWriteCount = 4

// acknowledgementHold is the state of one socket.
type acknowledgementHold struct {
	isRequested atomic.Bool  // A timestamp has been requested since the last release.
	writeCount  atomic.Int32 // The peer's writes that were read since the socket's last output.
	lastSentAt  uint32       // Of the last frame. The reading goroutine owns it.
}

// flushBatch is socket.flushOutput, and starts the hold if the connection is busy and two-way.
func (s *sender) flushBatch(mayBlock, isBusy bool) (isComplete bool, err error) {
	output := s.link.socket
	if isBusy && s.caller.Load() != nil && s.callee.Load() != nil && !output.hold.isRequested.Load() {
		output.hold.isRequested.Store(true)
		setWriteTimestamps(output.raw, true)
		defer setWriteTimestamps(output.raw, false)
	}
	output.hold.writeCount.Store(0)
	return output.flushOutput(mayBlock)
}

// countPeerWrite follows the prefix of each frame on a two-way connection. Frames with one send time left in one write.
func (s *socket) countPeerWrite(loop *EventLoop, sentAt uint32) {
	if sentAt == s.hold.lastSentAt {
		return
	}
	if s.hold.lastSentAt = sentAt; s.hold.writeCount.Add(1) == maxHeldWriteCount {
		loop.scheduleTask(phaseClientOutput, func() { // The output to peers precedes that phase.
			if s.hold.writeCount.Load() >= maxHeldWriteCount {
				s.releaseAcknowledgements()
			}
		})
	}
}

// releaseAcknowledgements sends a held acknowledgement, and ends the hold. It ignores isRequested, since a timestamp may
// arrive after a release.
func (s *socket) releaseAcknowledgements() {
	s.hold.writeCount.Store(0)
	s.hold.isRequested.Store(false)
	discardWriteTimestamps(s.raw)
}
