package consensus

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Versions is the result of one round of version queries for a key (R4).
type Versions struct {
	Voters  routing.Set
	Holders routing.Set // The voters that hold Highest undamaged.
	// Reporters are the voters that hold the highest of all reported versions, damaged or not.
	Reporters routing.Set
	Full      routing.Set          // The voters that lack space for the round's write.
	Intact    routing.Set          // The voters whose entry is not damaged.
	Preceding wire.PrecedingWrites // As any voter has reported them.
	promisers routing.Set

	Highest object.Version // Of the voters' entries.
	// ModifiedAt is the latest of the voters' entries.
	ModifiedAt int64

	highestReported, highestIntact object.Version
	accepted                       []acceptedAnswer
}

type acceptedAnswer struct {
	*wire.AcceptedValue
	voter routing.Set
}

// Add records the answer of the voter at index.
func (v *Versions) Add(index int, answer *wire.VersionAnswer) {
	voter := routing.NewSet(index)
	v.Voters |= voter
	v.ModifiedAt = max(v.ModifiedAt, answer.ModifiedAt)
	v.Preceding |= answer.Preceding
	if answer.LacksSpace {
		v.Full |= voter
	}
	if answer.IsPromised {
		v.promisers |= voter
	}
	if answer.Accepted != nil {
		v.accepted = append(slices.Clip(v.accepted), acceptedAnswer{answer.Accepted, voter})
	}
	if v.highestReported.IsBelow(answer.Version) {
		v.highestReported, v.Reporters = answer.Version, 0
	}
	if v.Highest = v.highestReported; answer.Version == v.Highest {
		v.Reporters |= voter
	}
	if answer.IsDamaged {
		return
	}
	v.Intact |= voter
	if v.highestIntact.IsBelow(answer.Version) {
		v.highestIntact, v.Holders = answer.Version, 0
	}
	if answer.Version == v.highestIntact {
		v.Holders |= voter
	}
}

// IsComplete reports whether a quorum with space has answered. For a read, the highest version must also have an undamaged
// holder; if it has none, a quorum without the damaged voters decides.
func (v *Versions) IsComplete(config *routing.Config, isRead bool) bool {
	if isRead && config.HasQuorum(v.Intact) {
		v.Highest = v.highestIntact
	}
	return config.HasQuorum(v.Voters&^v.Full) && (!isRead || v.Highest == v.highestIntact)
}

// PendingValue is an accepted value above every entry of a round.
type PendingValue struct {
	wire.AcceptedValue // That with the highest ballot, unless another is known to be chosen.
	// Holders are the voters that have reported this value, and Reporters those with any value of this version.
	Holders, Reporters routing.Set
	Damaged            routing.Set // The reporters whose value is damaged.
	HasQuorum          bool        // The votes of this round prove that the value is chosen.
}

// IsDecided reports whether the value is known to be chosen.
func (p *PendingValue) IsDecided() bool { return p.IsChosen || p.HasQuorum }

// IsDurable reports whether a read may return the value without a write-back.
func (p *PendingValue) IsDurable(config *routing.Config) bool {
	return p.IsDecided() && config.HasQuorum(p.Holders&^p.Damaged)
}

// FindPending returns nil if a read of key may ignore the accepted values of a complete round (W5). Otherwise the read
// returns the resulting value if that is decided, and else must complete its instance.
//
// A value that a quorum lacks was not chosen when the read began, so that quorum decides without it.
func (v *Versions) FindPending(config *routing.Config, key string) *PendingValue {
	if len(v.accepted) == 0 {
		return nil
	}
	remaining := v.Voters
	if v.Highest.IsBelow(v.highestReported) { // A damaged entry may be that of the accepted value.
		remaining = v.Intact
	}
	for {
		pending := v.findHighestAccepted(config, key, remaining)
		if pending == nil || pending.IsDecided() {
			return pending
		}
		if remaining &^= pending.Reporters; !config.HasQuorum(remaining) {
			return pending
		}
	}
}

func (v *Versions) findHighestAccepted(config *routing.Config, key string, voters routing.Set) *PendingValue {
	var highest *wire.AcceptedValue
	for _, answer := range v.accepted {
		if answer.voter&voters != 0 && v.Highest.IsBelow(answer.Version) && CommitsLazily(config, key, answer.Version) &&
			(highest == nil || ranksAbove(answer.AcceptedValue, highest)) {
			highest = answer.AcceptedValue
		}
	}
	if highest == nil {
		return nil
	}
	pending := &PendingValue{AcceptedValue: *highest}
	var votes routing.Set
	for _, answer := range v.accepted {
		if answer.Version != highest.Version {
			continue
		}
		if pending.Reporters |= answer.voter; answer.WriterID == highest.WriterID && !answer.Ballot.IsBelow(highest.Ballot) {
			pending.Holders |= answer.voter
		}
		if answer.IsDamaged {
			pending.Damaged |= answer.voter
		}
		if answer.IsVote && answer.Ballot == highest.Ballot {
			votes |= answer.voter
		}
	}
	// A quorum of this config version need not be one of the version under which the votes were given.
	pending.HasQuorum = highest.Ballot.ConfigVersion == config.Version && config.HasQuorum(votes)
	return pending
}

func ranksAbove(value, other *wire.AcceptedValue) bool {
	if value.Version != other.Version {
		return other.Version.IsBelow(value.Version)
	}
	return !other.IsChosen && (value.IsChosen || other.Ballot.IsBelow(value.Ballot))
}

// SelectConfirmers returns the voters that hold entry, whose version is Highest: as an entry, or as an accepted value that
// reads honour.
func (v *Versions) SelectConfirmers(config *routing.Config, entry *object.Entry) routing.Set {
	confirmers := v.Holders
	for _, answer := range v.accepted {
		if answer.Version == v.Highest && answer.WriterID == entry.WriterID && !answer.IsDamaged && CommitsLazily(config, entry.Key, answer.Version) {
			confirmers |= answer.voter
		}
	}
	return confirmers
}

// IsConfirmed reports whether a read may return entry, which holder has reported, without a write-back.
func (v *Versions) IsConfirmed(config *routing.Config, entry *object.Entry, holder routing.Set) bool {
	return v.Holders&holder != 0 && config.HasQuorum(v.SelectConfirmers(config, entry)) && v.FindPending(config, entry.Key) == nil
}

// HasHiddenDamage reports whether a voter holds a damaged entry above Highest.
func (v *Versions) HasHiddenDamage() bool { return v.Highest.IsBelow(v.highestReported) }

// HasPromises reports whether a quorum has promised the ballot of the round.
func (v *Versions) HasPromises(config *routing.Config) bool { return config.HasQuorum(v.promisers) }

// IsPrepared reports whether the ballot of the round may carry any value of version (W3): a quorum has promised it, and has
// neither accepted nor stored that version or a higher one.
func (v *Versions) IsPrepared(config *routing.Config, version object.Version) bool {
	promisers := v.promisers
	for _, answer := range v.accepted {
		if !answer.Version.IsBelow(version) {
			promisers &^= answer.voter
		}
	}
	return v.highestReported.IsBelow(version) && config.HasQuorum(promisers)
}
