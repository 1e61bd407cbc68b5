package rpc

import (
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	maxThrottle      = 30 * time.Second
	maxThrottleCount = 4096
	// throttledRetryDelay is about how long the refusal of a throttled retry waits, so that a caller that retries at
	// once does not spin.
	throttledRetryDelay = time.Second
	// A throttle covers retries for as long again as it lasted, up to maxRetryExtension. The requests that it has
	// refused would otherwise all arrive at its end.
	maxRetryExtension = 3 * time.Second
)

var errThrottleIgnored = errors.New("caller ignores throttles")

type throttleScope struct {
	flow           string
	coversAllFlows bool
}

type throttle struct {
	refusal                           []byte
	beganAt, endsAt, endsForRetriesAt timestamp
}

func (t *throttle) setEnd(endsAt timestamp) {
	t.endsAt, t.endsForRetriesAt = endsAt, endsAt+min(endsAt-t.beganAt, maxRetryExtension)
}

// throttleSet holds the refusals that a server has asked a connection's caller to repeat. A request that is never sent
// is the only kind that costs an overloaded server nothing. The zero value is empty.
type throttleSet struct {
	throttles map[throttleScope]throttle
	endsAt    timestamp // Of the last throttle.
}

// addThrottle records the throttle frame p, which answers a request of flow.
func (s *throttleSet) addThrottle(p *prefix, flow string, refusal []byte, now timestamp) {
	if s.throttles == nil || len(s.throttles) >= maxThrottleCount {
		*s = throttleSet{throttles: map[throttleScope]throttle{}}
	}
	scope := throttleScope{flow: flow}
	if scopeSize := p.method; scopeSize == 0 {
		scope = throttleScope{coversAllFlows: true}
	}
	updated, endsAt := s.throttles[scope], now+min(p.timeout, maxThrottle)
	if now >= updated.endsAt {
		updated.beganAt = now
	}
	if updated.refusal = refusal; p.isRetry {
		updated.endsForRetriesAt = max(updated.endsForRetriesAt, endsAt)
	} else {
		updated.setEnd(endsAt)
	}
	s.throttles[scope], s.endsAt = updated, max(s.endsAt, updated.endsForRetriesAt)
}

func (s *throttleSet) endAll(now timestamp) {
	for scope, ended := range s.throttles {
		if now < ended.endsAt {
			ended.setEnd(now)
			s.throttles[scope] = ended
		}
	}
}

// findRefusal returns the response header for request if a throttle covers it, and otherwise nil. delay is how long
// the response should wait.
func (s *throttleSet) findRefusal(request *Request, now timestamp) (refusal []byte, delay time.Duration) {
	if now >= s.endsAt {
		*s = throttleSet{}
	}
	if s.throttles == nil || request.IsContinuation {
		return nil, 0
	}
	for _, scope := range [...]throttleScope{{coversAllFlows: true}, {flow: request.Flow}} {
		switch found := s.throttles[scope]; {
		case request.IsRetry && now < found.endsForRetriesAt:
			return found.refusal, min(clock.AddJitter(min(found.endsForRetriesAt-found.beganAt, max(throttledRetryDelay, now-found.beganAt))), request.Timeout)
		case now < found.endsAt:
			return found.refusal, 0
		}
	}
	return nil, 0
}
