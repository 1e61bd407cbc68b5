package consensus

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Votes summarizes the replies to one message of a Paxos phase. A grant from an earlier message of the phase must not count
// toward the quorum, because the proposer would miss the value that it reported.
type Votes struct {
	Granted, Preempted, Superseded routing.Set
	WinnerID                       uint64 // Not 0 if a source has reported the winner of a closed instance.
	HighestRound                   uint64
	// ValueIndex is that of the promise whose value the proposer must adopt, or -1 if it may offer any.
	ValueIndex int
	// ValueVoters have voted for that value at one ballot of this config version. If they are a quorum, it is chosen.
	ValueVoters routing.Set
}

// CountVotes summarizes the replies of voters to request. replies is indexed like the config's sources.
func CountVotes(request *wire.InstancePaxosRequest, voters routing.Set, replies []*wire.InstancePaxosReply) Votes {
	votes := Votes{ValueIndex: -1}
	for index := range voters.All() {
		reply := replies[index]
		votes.HighestRound = max(votes.HighestRound, reply.Acceptor.Promised.Round)
		switch {
		case reply.WinnerID != 0:
			return Votes{Superseded: voters, WinnerID: reply.WinnerID, ValueIndex: -1}
		case reply.IsSuperseded:
			votes.Superseded |= routing.NewSet(index)
		case reply.Acceptor.Promised != request.Ballot:
			votes.Preempted |= routing.NewSet(index)
		default:
			votes.Granted |= routing.NewSet(index)
			if reply.Value != nil && (votes.ValueIndex < 0 || replies[votes.ValueIndex].Acceptor.Accepted.IsBelow(reply.Acceptor.Accepted)) {
				votes.ValueIndex = index
			}
		}
	}
	for index := range votes.Granted.All() {
		if reply := replies[index]; reply.Value != nil && reply.IsVote && reply.Acceptor.Accepted.ConfigVersion == request.ConfigVersion &&
			reply.Acceptor.Accepted == replies[votes.ValueIndex].Acceptor.Accepted {
			votes.ValueVoters |= routing.NewSet(index)
		}
	}
	return votes
}
