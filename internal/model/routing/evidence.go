package routing

import (
	"cmp"
	"slices"
)

// SyncEvidence lists the sources from which one source has synced (R8) at one config version.
type SyncEvidence struct {
	Synced Set
	Voters Set // The members of Synced that were voters.
	Lost   Set // The members of Synced whose disks were lost.
}

// Add records a sync from the source at index, whose node reported standing with the end page.
func (e *SyncEvidence) Add(config *Config, index int, standing Standing) {
	e.Synced |= NewSet(index)
	if config.IsVoter(index, standing) {
		e.Voters |= NewSet(index)
	}
	if standing.IsLost {
		e.Lost |= NewSet(index)
	}
}

// CoversSet reports whether the synced sources include a majority of the voters of set, or a recovery quorum of it.
func (e *SyncEvidence) CoversSet(set Set) bool {
	return e.Voters.HasMajorityOf(set) || e.Synced.HasRecoveryQuorumOf(set, e.Lost)
}

// HasCaughtUp is the part of R9 that each source of the new set must satisfy: it has synced from voters that form a
// majority of the old set. evidence includes the source itself.
func (c *Config) HasCaughtUp(evidence SyncEvidence) bool {
	return evidence.Voters.HasMajorityOf(c.GetOldSet())
}

// CanCommit implements R9. caughtUp holds the voters that satisfy HasCaughtUp and, if joining, passed verification.
func (c *Config) CanCommit(caughtUp Set) bool {
	return caughtUp.HasMajorityOf(c.GetNewSet()) && c.SelectStates(StateJoining)&^caughtUp == 0
}

// IsSameStep reports whether the progress of a move or a split under c counts under other (R9). It compares each source's
// ID, incarnation and state, which an abort, a restart or the next step changes.
func (c *Config) IsSameStep(other *Config) bool {
	first, second := cmp.Or(c.GetChildView(), c), cmp.Or(other.GetChildView(), other)
	return first.Epoch == second.Epoch && slices.Equal(first.Sources, second.Sources)
}

// HasRecovered implements the second step of R11 for the source at index: for each of its sets it has synced from a
// majority of voters or from a recovery quorum. evidence includes the source itself.
func (c *Config) HasRecovered(index int, evidence SyncEvidence) bool {
	for _, set := range []Set{c.GetOldSet(), c.GetNewSet()} {
		if set.Contains(index) && !evidence.CoversSet(set) {
			return false
		}
	}
	return true
}

// NameIncarnations is the first step of R11. It returns a successor in which each source that reported another
// incarnation at this version carries that incarnation and is recovering. standings is indexed like Sources.
func (c *Config) NameIncarnations(reporters Set, standings []Standing) *Config {
	successor := c.CreateSuccessor()
	for index := range reporters.All() {
		if source, standing := &successor.Sources[index], standings[index]; source.Incarnation != standing.Incarnation {
			source.Incarnation, source.IsRecovering = standing.Incarnation, true
			source.IsLost = source.IsLost || standing.IsLost
		}
	}
	return successor
}

// RenewSourceID returns a successor in which the lost source at index starts empty.
func (c *Config) RenewSourceID(index int) *Config {
	successor := c.CreateSuccessor()
	successor.Sources[index].ID = DrawID[SourceID]()
	for other := range successor.Sources {
		if source := &successor.Sources[other]; source.Replaces == c.Sources[index].ID {
			source.Replaces = successor.Sources[index].ID
		}
	}
	return successor
}

// EndRecovery is the last step of R11, for the sources in recovered.
func (c *Config) EndRecovery(recovered Set) *Config {
	successor := c.CreateSuccessor()
	for index := range recovered.All() {
		successor.Sources[index].IsRecovering, successor.Sources[index].IsLost = false, false
	}
	return successor
}

// MarkUnread sets Source.IsUnread on sources of c, which must not be chosen yet, if its bucket may be of disk format 1 or 2.
func (c *Config) MarkUnread(sources Set) {
	if c.Epoch != 0 || c.PartitionID == SystemBucketID {
		return
	}
	for index := range sources.All() {
		c.Sources[index].IsUnread = true
	}
}

// SelectUnread returns the sources with IsUnread.
func (c *Config) SelectUnread() Set {
	return c.SelectSources(func(source *Source) bool { return source.IsUnread })
}
