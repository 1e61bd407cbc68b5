package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file lets the racing writes of a key share token rounds and proposers (W6). No safety rule depends on its delays.

const (
	// putDelay is how long a group's tokens hold up the next group while no put has arrived.
	putDelay = 3 * time.Millisecond
	// maxGroupDelay bounds how long a group waits for the writes before it.
	maxGroupDelay = 250 * time.Millisecond
)

// tokenGroup is the blind token requests of one key that share a round. All have arrived before that round started.
type tokenGroup struct {
	size int
	wake chan struct{} // Tells the first member that keyState.busyUntil has changed.
	done chan struct{}
	base *tokenBase // Nil if the round has failed.
}

// setBusyUntil changes the time before which the next group should not start. The caller holds the lock.
func (s *keyState) setBusyUntil(busyUntil time.Time) {
	if s.busyUntil = busyUntil; s.nextGroup != nil {
		select {
		case s.nextGroup.wake <- struct{}{}:
		default:
		}
	}
}

// readGroupBase is readBase for a blind write of an object, in a round that it may share. memberIndex is unique in the group.
func (c *Coordinator) readGroupBase(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (base *tokenBase, memberIndex int, err error) {
	now := time.Now()
	state := c.keys.lockState(config, request.Key, now)
	if group := state.nextGroup; group != nil {
		memberIndex = group.size
		group.size++
		state.unlock()
		if base = group.waitForBase(ctx); base != nil && memberIndex < object.MaxGroupSize {
			return base, memberIndex, nil
		}
		base, err = c.readBase(ctx, config, request, false)
		return base, 0, err
	}
	var group *tokenGroup
	if now.Before(state.busyUntil) {
		group = state.collectGroup(ctx, now.Add(maxGroupDelay))
		defer close(group.done)
	}
	state.busyUntil = time.Now().Add(maxGroupDelay)
	state.unlock()
	base, err = c.readBase(ctx, config, request, false)
	state.lock()
	defer state.unlock()
	if group != nil {
		group.base = base
		state.unusedTokenCount += group.size - 1
	}
	state.setBusyUntil(time.Now().Add(putDelay))
	return base, 0, err
}

// collectGroup opens the next group, and closes it once the key is not busy. It releases the lock meanwhile.
func (s *keyState) collectGroup(ctx context.Context, deadline time.Time) *tokenGroup {
	group := &tokenGroup{size: 1, wake: make(chan struct{}, 1), done: make(chan struct{})}
	s.nextGroup = group
	for ctx.Err() == nil {
		delay := min(time.Until(s.busyUntil), time.Until(deadline))
		if delay <= 0 {
			break
		}
		s.unlock()
		select {
		case <-group.wake:
		case <-time.After(delay):
		case <-ctx.Done():
		}
		s.lock()
	}
	s.nextGroup = nil
	return group
}

func (g *tokenGroup) waitForBase(ctx context.Context) *tokenBase {
	select {
	case <-g.done:
		return g.base
	case <-ctx.Done():
		return nil
	}
}

// proposal is one run of a proposer, for whose result the other puts of its instance wait.
type proposal struct {
	state    *keyState
	version  object.Version
	timeout  time.Duration // Of that wait.
	done     chan struct{} // Nil until a put waits.
	isDone   bool
	winnerID uint64 // 0 if the run has failed.
}

// resolveOnce returns the winner of the proposer's instance. It runs the proposer unless another put of that instance does.
func (p *proposer) resolveOnce(ctx context.Context, config *routing.Config) (winnerID uint64, err error) {
	if p.proposal == nil {
		if winnerID, err = p.waitForTurn(ctx, config); p.proposal == nil {
			return winnerID, err
		}
	}
	if winnerID, err = p.resolveInstance(ctx, config); err != nil {
		p.endProposal(0)
	} else {
		p.endProposal(winnerID)
	}
	return winnerID, err
}

// waitForTurn begins a proposal, unless it fails or returns the winner that another one has found.
func (p *proposer) waitForTurn(ctx context.Context, config *routing.Config) (winnerID uint64, err error) {
	entry := p.own.Entry
	state := p.coordinator.keys.lockState(config, entry.Key, time.Now())
	defer state.unlock()
	state.unusedTokenCount--
	for other := state.proposal; other != nil && other.version == entry.Version; other = state.proposal {
		if !other.isDone {
			state.waitForProposal(ctx, other)
		} else if p.isRepeated { // A copy of the value may have been lost since.
			break
		}
		if other.winnerID != 0 {
			state.deleteIfIdle()
			return other.winnerID, nil
		} else if ctx.Err() != nil {
			return 0, wire.NewError(wire.CodeUnavailable, "the write of key %q timed out behind another write of that key", entry.Key)
		} else if other == state.proposal {
			break
		}
	}
	p.beginProposal(state, time.Now())
	// Without a quorum the prepare phase refuses the write, whereas an offer would leave its outcome unknown.
	if !p.coordinator.reachesQuorum(config) {
		p.prepared = nil
	}
	return 0, nil
}

// beginProposal takes the key's prepared ballot, if it has one. The caller holds the lock.
func (p *proposer) beginProposal(state *keyState, now time.Time) {
	version := p.own.Entry.Version
	p.proposal, p.prepared = &proposal{state: state, version: version, timeout: peer.DefaultTimeout}, nil
	if !p.own.Entry.IsInline() { // The sources may have to fetch its chunks.
		p.proposal.timeout = baseWriteBackTimeout
	}
	if state.proposal != nil && version.IsBelow(state.proposal.version) {
		return
	}
	isFresh := now.Sub(state.preparedAt) < preparedLifetime
	if ballot, isPrepared := state.prepared.TakeBallot(version); isPrepared && isFresh {
		p.prepared = &ballot
	}
	state.proposal, state.busyUntil = p.proposal, now.Add(maxGroupDelay)
}

// endProposal passes winnerID, or 0 after a failure, to the puts that wait.
func (p *proposer) endProposal(winnerID uint64) {
	own, state := p.proposal, p.proposal.state
	p.proposal = nil
	state.lock()
	defer state.unlock()
	if own.isDone, own.winnerID = true, winnerID; own.done != nil {
		close(own.done)
	}
	if state.proposal == own {
		state.setBusyUntil(time.Time{})
		state.deleteIfIdle()
	}
}

// waitForProposal releases the lock while it waits.
func (s *keyState) waitForProposal(ctx context.Context, other *proposal) {
	if other.done == nil {
		other.done = make(chan struct{})
	}
	done := other.done
	s.unlock()
	defer s.lock()
	select {
	case <-done:
	case <-time.After(other.timeout):
	case <-ctx.Done():
	}
}
