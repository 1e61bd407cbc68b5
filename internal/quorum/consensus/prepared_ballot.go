package consensus

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
)

// PreparedBallot is the ballot that a coordinator's token rounds prepare for one key under one config version (W3). It
// must not be copied, because a ballot may carry only one value of a version.
type PreparedBallot struct {
	ballot  paxos.Ballot
	version object.Version // Zero until a quorum has promised ballot.
}

// BeginRound returns the ballot of a token round. That is the unused one of an earlier round, which a new one would preempt.
func (p *PreparedBallot) BeginRound(promises *PromiseTable, configVersion uint64) paxos.Ballot {
	if p.ballot == (paxos.Ballot{}) {
		p.ballot = promises.DrawBallot(configVersion)
	}
	return p.ballot
}

// EndRound records whether ballot is prepared for version. It ignores a ballot that has been taken meanwhile.
func (p *PreparedBallot) EndRound(ballot paxos.Ballot, version object.Version, isPrepared bool) {
	switch {
	case ballot != p.ballot:
	case isPrepared:
		p.version = version
	default:
		*p = PreparedBallot{}
	}
}

// IsPrepared reports whether TakeBallot would succeed.
func (p *PreparedBallot) IsPrepared(version object.Version) bool {
	return p.version == version && !version.IsZero()
}

// TakeBallot returns, at most once, a ballot with which any value of version may go straight to the accept phase.
func (p *PreparedBallot) TakeBallot(version object.Version) (ballot paxos.Ballot, isPrepared bool) {
	ballot, isPrepared = p.ballot, p.IsPrepared(version)
	*p = PreparedBallot{}
	return ballot, isPrepared
}
