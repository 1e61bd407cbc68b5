package replication

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// bandwidthLimit is one value of the limit. A change replaces it, which drops the reservations made at the previous rate.
type bandwidthLimit struct {
	limiter  *rate.Limiter
	replaced chan struct{}
	// lock admits one reservation at a time, because Reservation.Cancel returns all tokens only of the latest one.
	lock *semaphore.Weighted
}

// provisionalBytesPerSecond applies while a starting node does not know the cluster's limit.
const provisionalBytesPerSecond = 1 << 20

func newBandwidthLimit(bytesPerSecond int64) *bandwidthLimit {
	return &bandwidthLimit{rate.NewLimiter(rate.Limit(bytesPerSecond), maxBatchBytes+object.ChunkSize), make(chan struct{}), semaphore.NewWeighted(1)}
}

// SetProvisionalBandwidthLimit sets a low limit until remove or SetBandwidthLimit is called. It must precede all transfers.
func (p *Puller) SetProvisionalBandwidthLimit() (remove func()) {
	provisional := newBandwidthLimit(provisionalBytesPerSecond)
	p.bandwidth.Store(provisional)
	return func() {
		if p.bandwidth.CompareAndSwap(provisional, nil) {
			close(provisional.replaced)
		}
	}
}

// SetBandwidthLimit bounds the bytes per second that this node pulls, also for the batches that wait. 0 removes the limit.
func (p *Puller) SetBandwidthLimit(bytesPerSecond int64) {
	var next *bandwidthLimit
	if bytesPerSecond > 0 {
		next = newBandwidthLimit(bytesPerSecond)
	}
	if previous := p.bandwidth.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// reserveBandwidth returns when the current limit admits byteCount bytes.
func (t transfer) reserveBandwidth(ctx context.Context, byteCount int64) error {
	for limit := t.bandwidth.Load(); limit != nil; limit = t.bandwidth.Load() {
		tokenCount := min(int(byteCount), limit.limiter.Burst())
		if limit.limiter.Tokens() < float64(tokenCount) {
			t.regulator.recordBandwidthDelay()
		}
		if isReplaced, err := limit.waitForTokens(ctx, tokenCount); !isReplaced {
			return err
		}
	}
	return nil
}

// waitForTokens returns when the limiter admits tokenCount bytes, the limit has been replaced, or ctx ends.
func (l *bandwidthLimit) waitForTokens(ctx context.Context, tokenCount int) (isReplaced bool, err error) {
	if err := l.lock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer l.lock.Release(1)
	// Limiter.WaitN would fail at once if ctx had a deadline before the end of the wait.
	reservation := l.limiter.ReserveN(time.Now(), tokenCount)
	select {
	case <-time.After(reservation.Delay()):
		return false, nil
	case <-ctx.Done():
		reservation.Cancel()
		return false, ctx.Err()
	case <-l.replaced:
		return true, nil
	}
}
