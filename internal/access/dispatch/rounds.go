package dispatch

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// maxRoundInterval bounds the interval that a source can impose.
	maxRoundInterval = 50 * time.Millisecond
	// upstreamLifetime is for how long the rounds go to one source. TCP acknowledgements then travel with the next round.
	upstreamLifetime = 400 * time.Millisecond
)

// roundSchedule gathers what a node forwards for one hot bucket into rounds. The requests of a round leave together
// for one source, so the packets that the sources receive depend on the interval, not on the request rate.
type roundSchedule struct {
	validUntil    atomicTime
	upstream      atomic.Pointer[server]
	upstreamUntil atomicTime

	mutex    sync.Mutex
	interval time.Duration
	startsAt time.Time // Of the newest round, which may lie ahead.
}

// setRoundInterval applies the interval that a source has asked for.
func (b *partitionState) setRoundInterval(interval time.Duration, now time.Time) {
	if b.rounds.Load() == nil {
		if interval == 0 {
			return
		}
		b.rounds.CompareAndSwap(nil, new(roundSchedule))
	}
	schedule := b.rounds.Load()
	schedule.validUntil.update(interval > 0, now.Add(loadHintLifetime))
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	schedule.interval = min(interval, maxRoundInterval)
}

// findRoundSchedule returns nil unless the bucket's requests are paced. b may be nil.
func (b *partitionState) findRoundSchedule(now time.Time) *roundSchedule {
	if b != nil {
		if schedule := b.rounds.Load(); schedule != nil && !schedule.validUntil.isBefore(now) {
			return schedule
		}
	}
	return nil
}

// joinRound returns the time until the next round. A request that follows a whole interval of silence leaves at once.
func (s *roundSchedule) joinRound(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startsAt.Before(now) {
		s.startsAt = now.Add(max(s.interval-now.Sub(s.startsAt), 0))
	}
	return s.startsAt.Sub(now)
}

// getUpstream returns the node to which the current rounds go, or nil if any may be chosen.
func (s *roundSchedule) getUpstream(now time.Time) *server {
	if s.upstreamUntil.isBefore(now) {
		return nil
	}
	return s.upstream.Load()
}

func (s *roundSchedule) recordUpstream(chosen *server, now time.Time) {
	if s.getUpstream(now) != chosen {
		s.upstream.Store(chosen)
		s.upstreamUntil.store(now.Add(clock.AddJitter(upstreamLifetime)))
	}
}

// waitForRound returns when the next round starts or ctx ends. b may be nil.
func (b *partitionState) waitForRound(ctx context.Context) {
	if b == nil || b.rounds.Load() == nil {
		return
	}
	now := time.Now()
	if schedule := b.findRoundSchedule(now); schedule != nil {
		if delay := schedule.joinRound(now); delay > 0 {
			_ = clock.Sleep(ctx, delay) // The operation that follows checks ctx.
		}
	}
}

// WaitForRound returns when a batch for the bucket of config may be sent, or ctx ends.
func (d *Dispatcher) WaitForRound(ctx context.Context, config *routing.Config) {
	d.advancePartition(config).waitForRound(ctx)
	runtime.Gosched() // Runnable reads join the batch, and the round's writes are queued for the same packet.
}
