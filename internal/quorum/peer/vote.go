package peer

import (
	"context"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// VoteWaiter blocks until a quorum of voters has accepted a request that is already sent. Its results are those of Gather.
type VoteWaiter func(context.Context) (*Replies[wire.Vote], error)

// StartVote sends request to its targets without blocking, and calls done once, which must not block. The argument is
// nil if a quorum of voters accepted before any other outcome arrived. Otherwise the caller learns the result from it.
// If every target accepts as a voter, nothing refers to request.Body any more, and StartVote calls releaseBody.
func (c *Caller) StartVote(request Request, releaseBody func(), done func(VoteWaiter)) {
	g, config := newGathering[wire.Vote](c, request), request.Config
	var state struct {
		voters atomic.Uint32
		isDone atomic.Bool
	}
	g.observeOutcome = func(result outcome[wire.Vote]) {
		if result.err == nil && config.IsVoter(result.index, result.message.Standing) {
			voter := routing.NewSet(result.index)
			voters := routing.Set(state.voters.Or(uint32(voter))) | voter
			if config.HasQuorum(voters) && !state.isDone.Swap(true) {
				done(nil)
			}
			if voters == g.request.Targets {
				releaseBody()
			}
		} else if !state.isDone.Swap(true) {
			done(func(ctx context.Context) (*Replies[wire.Vote], error) {
				return g.collectReplies(ctx, func(replies *Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
			})
		}
	}
	g.sendTo(request.Targets)
}
