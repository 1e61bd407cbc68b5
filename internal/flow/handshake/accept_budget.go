package handshake

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// MaxDelay is how long a client's handshake may wait for its turn before it is refused instead.
	MaxDelay = time.Second
	// maxPendingCount bounds the clients' handshakes in progress. One that waits for its turn holds about 8 KB.
	maxPendingCount = 4096
	// burstCount is small, because handshakes that start together delay the established connections.
	burstCount = 16
	// A handshake costs once, and once more for each loadPerCost of the server's load.
	loadPerCost = 80
	// overloadCostFactor applies to an accept while the server refuses requests: 40 a second and processor at the default rate.
	overloadCostFactor = 60
	// A client whose connection is replaced is likely to dial again, and to replace another. So all connections are replaced at
	// most once per replacementPeriod.
	replacementPeriod = time.Minute

	// FilterInterval is the time between the adjustments of the share of the dials that pass a server's filter.
	FilterInterval = 250 * time.Millisecond
	// InitialDialShare is the first such share. Under overload it grows by at most maxDialShareFactor per FilterInterval,
	// because the dials that have passed are accepted up to seconds later.
	InitialDialShare   = 1.0 / 32
	maxDialShareFactor = 1.2
	minDialShare       = 1.0 / 256
	// InitialCongestedDialShare applies if only the network is congested. Handshakes may be the cause, but clients need them.
	InitialCongestedDialShare = 1.0 / 16
	// Congestion lowers the share by at most minDialShareFactor per FilterInterval, and leaves minCongestedAcceptShare of the limit on accepts.
	minDialShareFactor      = 1.0 / 4
	minCongestedAcceptShare = 0.5
)

// AcceptBudget bounds the handshakes of one server's clients. Peers are exempt. It is safe for concurrent use.
type AcceptBudget struct {
	cost                              time.Duration // Of a handshake on an idle server.
	handshakes, accepts, replacements deadline      // The ends of their backlogs.
	pendingCount                      atomic.Int32
}

// NewAcceptBudget returns the budget of a server that takes rate handshakes a second while it is idle.
func NewAcceptBudget(rate int) *AcceptBudget {
	return &AcceptBudget{cost: time.Second / time.Duration(rate)}
}

// BeginHandshake reports whether there is memory for a further handshake. EndHandshake must follow in either case.
func (b *AcceptBudget) BeginHandshake() (hasRoom bool) {
	return b.pendingCount.Add(1) <= maxPendingCount
}

// EndHandshake follows each BeginHandshake.
func (b *AcceptBudget) EndHandshake() { b.pendingCount.Add(-1) }

// ReserveHandshake returns how long a handshake must wait under load, which is 0 on an idle server and 255 on a refusing one.
func (b *AcceptBudget) ReserveHandshake(now time.Time, load uint8) (delay time.Duration, isReserved bool) {
	cost := b.cost * time.Duration(1+load/loadPerCost)
	allowance := max(min(burstCount*b.cost, time.Second)-cost, 0)
	backlog, isReserved := b.handshakes.reserve(now, cost, allowance+MaxDelay)
	return max(backlog-allowance, 0), isReserved
}

// ReserveAccept returns how long an overloaded server without a filter waits before it accepts a connection.
func (b *AcceptBudget) ReserveAccept(now time.Time) (delay time.Duration) {
	cost := overloadCostFactor * b.cost
	backlog, _ := b.accepts.reserve(now, cost, math.MaxInt64)
	return max(backlog-(burstCount-1)*cost, 0)
}

// ReserveReplacement reports whether a new client may replace an active one on a server that has connectionLimit connections.
func (b *AcceptBudget) ReserveReplacement(now time.Time, connectionLimit int) (isReserved bool) {
	_, isReserved = b.replacements.reserve(now, replacementPeriod/time.Duration(max(connectionLimit, 1)), time.Second)
	return isReserved
}

// AdjustDialShare returns the successor of share after a FilterInterval with acceptedCount accepts. It keeps the accepts near
// their limit during an overload, and then doubles them.
func (b *AcceptBudget) AdjustDialShare(share float64, acceptedCount int64, isOverloaded bool) float64 {
	factor := 2.0
	if isOverloaded {
		factor = min(b.computeAcceptHeadroom(acceptedCount), maxDialShareFactor)
	}
	return min(max(share*factor, minDialShare), 1)
}

// AdjustCongestedDialShare is AdjustDialShare for a network whose delay is congestion times its target. Handshakes get the
// capacity that requests leave. The share grows slowly beyond the limit on accepts, because the dropped dials are repeated.
func (b *AcceptBudget) AdjustCongestedDialShare(share float64, acceptedCount int64, congestion float64) float64 {
	headroom := b.computeAcceptHeadroom(acceptedCount)
	factor := min(max(headroom, maxDialShareFactor), 2)
	if congestion > 1 {
		factor = min(max(1/(2*congestion), minDialShareFactor, minCongestedAcceptShare*headroom), maxDialShareFactor)
	}
	return min(max(share*factor, minDialShare), 1)
}

// computeAcceptHeadroom divides the accepts that an overloaded server allows in a FilterInterval by acceptedCount, which may be 0.
func (b *AcceptBudget) computeAcceptHeadroom(acceptedCount int64) float64 {
	return float64(FilterInterval) / float64(overloadCostFactor*b.cost) / float64(acceptedCount)
}
