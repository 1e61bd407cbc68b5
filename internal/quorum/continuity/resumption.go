package continuity

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// An expired session resumes if the node has run for as long as its partner has waited, as under overload or in a network outage.
// A rollback removes the age of the snapshot from the node's running time, whether the machine's clock then jumps or not.
//
// That age passes unnoticed up to maxClockStep + maxClockError, plus the drift of the two clocks within resumptionTimeout. At 100 ppm
// the sum is under the 2 s by which a snapshot can be behind a live session.
const (
	// maxClockStep is the most that the interval between two readings adds to the running time. A longer one may be a rollback.
	maxClockStep      = time.Second
	clockReadInterval = maxClockStep / 4
	// maxClockError is how far the partner's clock may be from the node's prediction of it.
	maxClockError = 600 * time.Millisecond
	// maxSampleRoundTrip keeps the transit of two messages, the reply with the offset and the later request, within maxClockError.
	maxSampleRoundTrip = maxClockError / 2
	// resumptionTimeout is how long a partner keeps a session that has expired.
	resumptionTimeout = time.Hour
)

var errPredictionDelayed = errors.New("the round trip of the heartbeat was too long to resume its session")

// RunningClock measures the time in which the process has run and that it remembers.
type RunningClock struct {
	RunningTime time.Duration
	LastReading time.Duration // Of the machine's clock.
}

// advanceTo returns the running time at a reading of the machine's clock.
func (c *RunningClock) advanceTo(reading time.Duration) time.Duration {
	c.RunningTime, c.LastReading = c.RunningTime+min(reading-c.LastReading, maxClockStep), reading
	return c.RunningTime
}

// readHardwareClock ignores NTP, which would slew the monotonic clock of a restored machine until it has made up the snapshot's age.
func readHardwareClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}

// trackRunningTime keeps the intervals between readings under maxClockStep until ctx ends.
func (m *Monitor) trackRunningTime(ctx context.Context) {
	for clock.Sleep(ctx, clockReadInterval) == nil {
		m.mutex.Lock()
		m.state.Clock.advanceTo(m.readClock())
		m.mutex.Unlock()
	}
}

// sendTimedHeartbeat is sendHeartbeat with a prediction of the partner's clock. A refusal to resume the session that
// the heartbeat's own delay may have caused is an error, not a reply.
func (m *Monitor) sendTimedHeartbeat(options Options, partnerID routing.NodeID, address string, request Heartbeat, timeout time.Duration, done func(*Heartbeat, error)) {
	m.mutex.Lock()
	sentAt := m.state.Clock.advanceTo(m.readClock())
	request.Clock = m.state.predictClock(partnerID, request.SessionID, sentAt)
	m.mutex.Unlock()
	sendHeartbeat(options, partnerID, address, request, timeout, func(reply *Heartbeat, err error) {
		if err == nil {
			m.mutex.Lock()
			if err = m.state.receiveClock(partnerID, request.SessionID, reply, sentAt, m.state.Clock.advanceTo(m.readClock())); err != nil {
				reply, m.unansweredProofCount = nil, 0
			}
			m.mutex.Unlock()
		}
		done(reply, err)
	})
}

// predictClock returns a lower bound of the partner's clock at runningTime, or 0 if it has none.
func (s *State) predictClock(partnerID routing.NodeID, sessionID uint64, runningTime time.Duration) time.Duration {
	if session := s.Sessions[partnerID]; session.ID == sessionID && session.HasClockOffset {
		return runningTime + session.ClockOffset
	}
	return 0
}

// receiveClock applies reply.Clock, or returns errPredictionDelayed. sentAt and receivedAt are running times.
func (s *State) receiveClock(partnerID routing.NodeID, sessionID uint64, reply *Heartbeat, sentAt, receivedAt time.Duration) error {
	switch isPrompt := receivedAt-sentAt <= maxSampleRoundTrip; {
	case reply.Clock == 0:
	case reply.SessionID != 0 && isPrompt:
		s.updateSession(partnerID, sessionID, func(session *Session) { session.ClockOffset, session.HasClockOffset = reply.Clock-receivedAt, true })
	case reply.SessionID == 0 && !isPrompt && s.isClockExplainedByDelay(partnerID, sessionID, reply.Clock, sentAt, receivedAt):
		s.updateSession(partnerID, sessionID, func(session *Session) { session.IsRefused = false })
		return errPredictionDelayed
	}
	return nil
}

// isClockExplainedByDelay reports whether reading would have been a correct prediction at any time from sentAt to receivedAt.
func (s *State) isClockExplainedByDelay(partnerID routing.NodeID, sessionID uint64, reading, sentAt, receivedAt time.Duration) bool {
	return reading >= s.predictClock(partnerID, sessionID, sentAt)-maxClockError && reading <= s.predictClock(partnerID, sessionID, receivedAt)+maxClockError
}

// hasResumableSession reports whether a trusted session may continue after SessionTimeout.
func (s *State) hasResumableSession() bool {
	for _, session := range s.Sessions {
		if session.IsTrusted && session.HasClockOffset && !session.IsRefused {
			return true
		}
	}
	return false
}
