package replication

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/object"
)

// bandwidthLimit is one value of the limit. A change replaces it, which drops the reservations made at the previous rate.
type bandwidthLimit struct {
	limiter  *rate.Limiter
	replaced chan struct{}
}

// SetBandwidthLimit bounds the bytes per second that this node pulls, also for the batches that wait. 0 removes the limit.
func (p *Puller) SetBandwidthLimit(bytesPerSecond int64) {
	var next *bandwidthLimit
	if bytesPerSecond > 0 {
		next = &bandwidthLimit{rate.NewLimiter(rate.Limit(bytesPerSecond), maxBatchBytes+object.ChunkSize), make(chan struct{})}
	}
	if previous := p.bandwidth.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// reserveBandwidth returns when the current limit admits byteCount bytes.
func (t transfer) reserveBandwidth(ctx context.Context, byteCount int64) error {
	for limit := t.bandwidth.Load(); limit != nil; limit = t.bandwidth.Load() {
		// Limiter.WaitN would fail at once if ctx had a deadline before the end of the wait.
		reservation := limit.limiter.ReserveN(time.Now(), min(int(byteCount), limit.limiter.Burst()))
		delay := reservation.Delay()
		if delay == 0 {
			return nil
		}
		t.regulator.recordBandwidthDelay()
		select {
		case <-time.After(delay):
			return nil
		case <-ctx.Done():
			reservation.Cancel()
			return ctx.Err()
		case <-limit.replaced:
		}
	}
	return nil
}
