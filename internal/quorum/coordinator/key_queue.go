package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Every write that adds a version must win an instance (A5), so racing ones take turns instead of forming groups. No safety
// rule depends on this queue.

const (
	// queuedPutDelay is how long a token holds up the next one of its key while its put has not arrived.
	queuedPutDelay = 20 * time.Millisecond
	// repeatedChangeDelay is how long a refused change of a version does so, while its caller reads the key and repeats it.
	repeatedChangeDelay = 100 * time.Millisecond
)

// waitForKey returns once the earlier callers for key have ended their turns, and their writes have ended or are late. The
// caller must call endTurn, with the time within which a proposal will follow, or 0.
func (c *Coordinator) waitForKey(ctx context.Context, config *routing.Config, key string) (endTurn func(proposalDelay time.Duration), err error) {
	state := c.keys.lockState(config, key, time.Now())
	previous, own := state.lastTurn, make(chan struct{})
	state.lastTurn = own
	state.unlock()
	release := func() { // The caller holds the lock.
		if close(own); state.lastTurn == own {
			state.lastTurn = nil
		}
	}
	if previous != nil {
		select {
		case <-previous:
		case <-ctx.Done():
		}
	}
	state.lock()
	defer state.unlock()
	if now := time.Now(); now.Before(state.busyUntil) && ctx.Err() == nil && state.nextGroup == nil {
		close(state.collectGroup(ctx, now.Add(maxGroupDelay)).done)
	}
	if ctx.Err() != nil {
		release()
		return nil, wire.NewError(wire.CodeUnavailable, "the write of key %q timed out behind other writes of that key", key)
	}
	return func(proposalDelay time.Duration) {
		state.lock()
		defer state.unlock()
		if release(); proposalDelay > 0 {
			state.setBusyUntil(time.Now().Add(proposalDelay))
		}
	}, nil
}
