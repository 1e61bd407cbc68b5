// Package paxos implements single-decree Paxos for config succession (R2) and conditional writes (R7). It performs no
// I/O: the caller stores acceptors, sends messages and decides what a quorum is.
package paxos

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Ballot Acceptor
//msgp:ignore Proposer Promise

// Ballot orders proposals. The nonce is random, so a proposer whose disk was rolled back cannot reuse a ballot.
type Ballot struct {
	ConfigVersion uint64
	Round         uint64
	Nonce         uint64
}

// IsBelow reports whether b is ordered before other.
func (b Ballot) IsBelow(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.ConfigVersion, other.ConfigVersion), cmp.Compare(b.Round, other.Round),
		cmp.Compare(b.Nonce, other.Nonce)) < 0
}

// Acceptor is the durable state of one participant, without the accepted value.
type Acceptor struct {
	Promised Ballot
	Accepted Ballot
}

// Vote handles a prepare message, or an accept message if isAccept is set. It reports whether the acceptor grants
// ballot. The caller makes the new state, and a granted value, durable before it replies.
func (a *Acceptor) Vote(ballot Ballot, isAccept bool) bool {
	if ballot.IsBelow(a.Promised) {
		return false
	}
	if a.Promised = ballot; isAccept {
		a.Accepted = ballot
	}
	return true
}

// Promise is one acceptor's state after a phase. Value is nil if it has accepted none.
type Promise[Value any] struct {
	Acceptor
	Value *Value
}

// Phase sends ballot, with value in the accept phase and nil in the prepare phase. It returns the states of the
// acceptors that replied, and an error unless a quorum granted ballot.
type Phase[Value any] func(ballot Ballot, value *Value) ([]Promise[Value], error)

// Proposer runs the rounds of one proposal. The zero value is ready for use.
type Proposer[Value any] struct {
	highestRound uint64
}

// RunRound runs both phases with a new ballot and returns the chosen value, which may be another proposer's.
func (p *Proposer[Value]) RunRound(configVersion uint64, value *Value, runPhase Phase[Value]) (*Value, error) {
	p.highestRound++
	ballot := Ballot{ConfigVersion: configVersion, Round: p.highestRound, Nonce: rand.Uint64()}
	promises, err := runPhase(ballot, nil)
	if p.observeRounds(promises); err != nil {
		return nil, err
	}
	var highest Ballot
	for _, promise := range promises {
		if promise.Promised == ballot && promise.Value != nil && highest.IsBelow(promise.Accepted) {
			highest, value = promise.Accepted, promise.Value
		}
	}
	promises, err = runPhase(ballot, value)
	if p.observeRounds(promises); err != nil {
		return nil, err
	}
	return value, nil
}

func (p *Proposer[Value]) observeRounds(promises []Promise[Value]) {
	for _, promise := range promises {
		p.highestRound = max(p.highestRound, promise.Promised.Round)
	}
}

// ComputeBackoff returns the wait after a failed round. It leaves another proposer about as long as that round took.
func ComputeBackoff(attempt int, roundDuration, limit time.Duration) time.Duration {
	return clock.ComputeBackoff(attempt, 2*max(roundDuration, time.Millisecond), limit)
}
