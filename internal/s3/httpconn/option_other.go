//go:build !linux

package httpconn

import (
	"math"
	"time"
)

// setUnsentLimit is implemented only on Linux.
func setUnsentLimit(uintptr, int) {}

// usesBBR is implemented only on Linux.
func usesBBR(uintptr) bool { return false }

// countQueuedConnections is implemented only on Linux. Elsewhere the accept queue keeps its size.
func countQueuedConnections(uintptr) int { return 0 }

// measureStall is implemented only on Linux. Elsewhere a write has a fixed deadline.
func measureStall(uintptr) time.Duration { return math.MaxInt64 }

// countUnacknowledgedBytes is implemented only on Linux. Elsewhere a probe detects only a close that has arrived.
func countUnacknowledgedBytes(uintptr) int { return 0 }
