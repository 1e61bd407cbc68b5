package routing

import (
	"iter"
	"math/bits"
	"slices"
)

// MaxSourceCount bounds len(Config.Sources).
const MaxSourceCount = 16

// Set is a set of indexes into the Sources of one config.
type Set uint16

// NewSet returns the set that holds index, or the empty set if index is negative.
func NewSet(index int) Set {
	if index < 0 {
		return 0
	}
	return 1 << index
}

// Contains reports whether index is in the set.
func (s Set) Contains(index int) bool { return s&NewSet(index) != 0 }

// Count returns the size of the set.
func (s Set) Count() int { return bits.OnesCount16(uint16(s)) }

// All yields the indexes in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint16(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros16(rest)) {
				return
			}
		}
	}
}

// HasMajorityOf reports whether s holds more than half of members.
func (s Set) HasMajorityOf(members Set) bool { return 2*(s&members).Count() > members.Count() }

// HasRecoveryQuorumOf reports whether s holds a majority plus one of members, at most one of them in lost. The single
// survivor that a forced recovery leaves as the old set is its own recovery quorum unless it is lost.
func (s Set) HasRecoveryQuorumOf(members, lost Set) bool {
	intactCount, lostCount := (s & members &^ lost).Count(), (s & members & lost).Count()
	return intactCount > 0 && intactCount+min(lostCount, 1) >= min(members.Count()/2+2, members.Count())
}

// SelectSources returns the sources that satisfy predicate.
func (c *Config) SelectSources(predicate func(*Source) bool) Set {
	var set Set
	for index := range c.Sources {
		if predicate(&c.Sources[index]) {
			set |= NewSet(index)
		}
	}
	return set
}

// SelectStates returns the sources that are in one of states.
func (c *Config) SelectStates(states ...State) Set {
	return c.SelectSources(func(source *Source) bool { return slices.Contains(states, source.State) })
}

// GetAllSources returns every source, pending ones included.
func (c *Config) GetAllSources() Set { return Set(1<<len(c.Sources) - 1) }

// GetOldSet returns the active and leaving sources.
func (c *Config) GetOldSet() Set { return c.SelectStates(StateActive, StateLeaving) }

// GetNewSet returns the active and joining sources.
func (c *Config) GetNewSet() Set { return c.SelectStates(StateActive, StateJoining) }

// GetMembers returns the union of the old and new sets.
func (c *Config) GetMembers() Set { return c.GetAllSources() &^ c.SelectStates(StatePending) }

// GetPossibleVoters returns the sources that are voters if their node still has the listed incarnation.
func (c *Config) GetPossibleVoters() Set {
	return c.SelectSources(func(source *Source) bool { return source.State != StatePending && !source.IsRecovering })
}

// IsAcceptor implements R1 for the source at index, whose node reported standing. A recovering source is an acceptor.
func (c *Config) IsAcceptor(index int, standing Standing) bool {
	return c.GetOldSet().Contains(index) &&
		(c.Sources[index].Incarnation == standing.Incarnation || standing.IsConfirmed && !standing.IsLost)
}

// IsVoter implements R1 for the source at index, whose node reported standing.
func (c *Config) IsVoter(index int, standing Standing) bool {
	source := &c.Sources[index]
	return source.State != StatePending && !source.IsRecovering && source.Incarnation == standing.Incarnation && !standing.IsFenced
}

// HasQuorum implements R1: voters must hold a majority of the old set and a majority of the new set.
func (c *Config) HasQuorum(voters Set) bool {
	return voters.HasMajorityOf(c.GetOldSet()) && voters.HasMajorityOf(c.GetNewSet())
}
