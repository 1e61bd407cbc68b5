package rpc

import (
	"math/bits"
	"time"
)

const (
	maxThrottle      = 2 * time.Second
	maxThrottleCount = 4096
)

type throttleScope struct {
	method       Method
	size         uint8
	isRetryOnly  bool
	headerPrefix [HeaderPrefixSize]byte
}

func newThrottleScope(method Method, headerPrefix []byte, isRetryOnly bool) throttleScope {
	scope := throttleScope{method: method, size: uint8(len(headerPrefix)), isRetryOnly: isRetryOnly}
	copy(scope.headerPrefix[:], headerPrefix)
	return scope
}

type throttle struct {
	refusal []byte
	endsAt  timestamp
}

// throttleSet holds the refusals that a server has asked a connection's caller to repeat. A request that is never sent
// is the only kind that costs an overloaded server nothing. The zero value is empty.
type throttleSet struct {
	throttles  map[throttleScope]throttle
	scopeSizes uint64    // Bit n is set if a scope has n bytes.
	endsAt     timestamp // Of the last throttle.
}

func (s *throttleSet) add(scope throttleScope, refusal []byte, endsAt timestamp) {
	if s.throttles == nil || len(s.throttles) >= maxThrottleCount {
		*s = throttleSet{throttles: map[throttleScope]throttle{}}
	}
	s.throttles[scope] = throttle{refusal, endsAt}
	s.scopeSizes |= 1 << scope.size
	s.endsAt = max(s.endsAt, endsAt)
}

// findRefusal returns the response header for request if a throttle covers it, and otherwise nil.
func (s *throttleSet) findRefusal(request *Request, now timestamp) []byte {
	if now >= s.endsAt {
		*s = throttleSet{}
	}
	for sizes := s.scopeSizes; sizes != 0; sizes &= sizes - 1 {
		size := bits.TrailingZeros64(sizes)
		if size > len(request.Header) {
			break
		}
		scope := newThrottleScope(request.Method, request.Header[:size], false)
		found := s.throttles[scope]
		if scope.isRetryOnly = true; request.IsRetry && now >= found.endsAt {
			found = s.throttles[scope]
		}
		if now < found.endsAt {
			return found.refusal
		}
	}
	return nil
}
