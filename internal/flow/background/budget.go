// Package background shares a node's processors between requests and the work that no client waits for: transfers between
// sources, compaction and scrubbing. It does no I/O. See journal/designs/background-budget.md.
package background

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// minShare is the part of the processors that background work gets however busy the node is, so that it always ends.
	minShare = 0.25
	// slackFactor is the idle time that background work leaves, relative to the requests' time. It absorbs their bursts.
	slackFactor = 0.2
	// maxDebt bounds each wait. Work that may not wait would otherwise suspend all other work for as long as it has run.
	maxDebt = 50 * time.Millisecond
	// transferTimePerKiB is the cost of TLS and the socket on a current x86 core. Any excess counts as the requests' time.
	transferTimePerKiB = 700 * time.Nanosecond
)

// Options are the environment of a Budget.
type Options struct {
	ProcessorCount int
	Now            func() time.Time // On the monotonic clock.
	// Yield returns once the requests that have arrived have had a turn. It may be nil.
	Yield func()
	// ReadThreadTime returns the calling thread's ID and CPU time. If it is nil, elapsed time counts as CPU time.
	ReadThreadTime func() (threadID int, used time.Duration)
}

// Budget is the processor time of all background work of one node. Work is charged after it has run, and the next work
// waits until the debt is repaid. Its methods are safe for concurrent use.
type Budget struct {
	options  Options
	share    atomic.Uint64 // The bits of a float64.
	usedTime atomic.Int64  // In nanoseconds.
	turn     chan struct{} // Held by the first caller of Wait, so that the others see what it then charges.

	mutex       sync.Mutex
	repaidAt    time.Time
	chargedAt   time.Time // The end of the last slice.
	yieldedAt   time.Time
	sliceLength time.Duration
}

// NewBudget returns the budget of an idle node.
func NewBudget(options Options) *Budget {
	if options.Yield == nil {
		options.Yield = func() {}
	}
	b := &Budget{options: options, turn: make(chan struct{}, 1), sliceLength: minSlice}
	b.SetUtilization(0)
	return b
}

// SetUtilization reports the part of the processors that requests use, from 0 to 1. It must exclude GetUsedTime.
func (b *Budget) SetUtilization(utilization float64) {
	b.share.Store(math.Float64bits(max(1-(1+slackFactor)*utilization, minShare)))
}

// GetShare returns the part of the processors that background work may use.
func (b *Budget) GetShare() float64 { return math.Float64frombits(b.share.Load()) }

// GetUsedTime returns the CPU time that tasks have been charged.
func (b *Budget) GetUsedTime() time.Duration { return time.Duration(b.usedTime.Load()) }

// Wait returns when the next slice of work may start, in the order of the calls, or with the error of ctx.
func (b *Budget) Wait(ctx context.Context) error {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	b.yieldIfDue()
	if debt := b.getDebt(); debt > 0 {
		return clock.Sleep(ctx, debt)
	}
	return ctx.Err()
}

// WaitAfterTransfer charges byteCount bytes that have crossed the network, whose cost no Task sees, and then calls Wait.
func (b *Budget) WaitAfterTransfer(ctx context.Context, byteCount int) error {
	b.Charge(time.Duration(byteCount) * transferTimePerKiB >> 10)
	return b.Wait(ctx)
}

// ComputePause returns how long work that has occupied the disk for duration must leave it to requests.
func (b *Budget) ComputePause(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (1/b.GetShare() - 1))
}

func (b *Budget) getDebt() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.repaidAt.Sub(b.options.Now())
}

// Charge records CPU time. A caller may charge an estimate before the work runs, and later its negative.
func (b *Budget) Charge(used time.Duration) {
	b.usedTime.Add(int64(used))
	share, now := b.GetShare(), b.options.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.chargedAt = now; share >= 1 {
		return
	}
	// A sleep ends up to timerResolution late, which later slices make up for.
	debt := max(b.repaidAt.Sub(now), -max(used, 0)-timerResolution) + time.Duration(float64(used)/(share*float64(b.options.ProcessorCount)))
	b.repaidAt = now.Add(min(debt, maxDebt))
}

// yieldIfDue yields unless the last yield has ended less than a slice ago.
func (b *Budget) yieldIfDue() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	startedAt := b.options.Now()
	if startedAt.Sub(b.yieldedAt) < b.sliceLength {
		return
	}
	b.mutex.Unlock()
	b.options.Yield()
	b.mutex.Lock()
	// On a saturated node a yield outlasts the debt, and only longer slices keep minShare.
	b.yieldedAt = b.options.Now()
	requestTime := min(b.yieldedAt.Sub(startedAt), b.yieldedAt.Sub(b.chargedAt))
	b.sliceLength = min(max(time.Duration(float64(requestTime)*minShare/(1-minShare)), minSlice), maxSlice)
}

func (b *Budget) getSliceLength() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sliceLength
}
