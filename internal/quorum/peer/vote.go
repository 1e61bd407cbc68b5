package peer

import (
	"context"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// VoteWaiter blocks until a quorum of voters has accepted a request that is already sent. Its results are those of Gather.
type VoteWaiter func(context.Context) (*Replies[wire.Vote], error)

// StartVote is StartGather for a request that every reply grants.
func (c *Caller) StartVote(request Request, releaseBody func(), done func(VoteWaiter)) {
	StartGather(c, request, func(*wire.Vote) bool { return true }, releaseBody, func(collect Collector[wire.Vote]) {
		if collect == nil {
			done(nil)
			return
		}
		done(func(ctx context.Context) (*Replies[wire.Vote], error) {
			return collect(ctx, func(replies *Replies[wire.Vote]) bool { return request.Config.HasQuorum(replies.Voters) })
		})
	})
}

// Collector is Gather for a request that is already sent.
type Collector[Reply any] func(ctx context.Context, isComplete func(*Replies[Reply]) bool) (*Replies[Reply], error)

// Send sends request to its targets.
func Send[Reply any, Pointer ReplyPointer[Reply]](caller *Caller, request Request) Collector[Reply] {
	g := newGathering[Reply, Pointer](caller, request)
	g.sendTo(request.Targets)
	return g.collectReplies
}

// StartGather sends request to its targets without blocking, and calls done once, which must not block. The argument is nil
// if a quorum of voters has granted the request, and no source has refused it before. Otherwise the caller learns the result
// from it. If every target grants as a voter, nothing refers to request.Body any more, and StartGather calls releaseBody.
func StartGather[Reply any, Pointer ReplyPointer[Reply]](caller *Caller, request Request, isGranted func(*Reply) bool, releaseBody func(), done func(Collector[Reply])) {
	g, config := newGathering[Reply, Pointer](caller, request), request.Config
	var state struct {
		voters, unavailable atomic.Uint32
		isDone              atomic.Bool
	}
	g.observeOutcome = func(result outcome[Reply]) {
		source := routing.NewSet(result.index)
		switch {
		case result.err == nil && config.IsVoter(result.index, Pointer(result.message).GetVote().Standing) && isGranted(result.message):
			voters := routing.Set(state.voters.Or(uint32(source))) | source
			if config.HasQuorum(voters) && !state.isDone.Swap(true) {
				done(nil)
			}
			if voters == g.request.Targets {
				releaseBody()
			}
		case wire.GetCode(result.err) == wire.CodeUnavailable && config.HasQuorum(g.request.Targets&^source&^routing.Set(state.unavailable.Or(uint32(source)))):
		case !state.isDone.Swap(true):
			done(g.collectReplies)
		}
	}
	g.sendTo(request.Targets)
}
