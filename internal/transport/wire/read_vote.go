package wire

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ReadVote ReadVoteRequest

// ReadVote is one source's part of a parallel read, in which the sender collects the quorum of R4 itself. The source is a
// voter under exactly the config version that the request names. It holds Version of the key undamaged, and no accepted value.
type ReadVote struct {
	NodeID      routing.NodeID
	Incarnation routing.Incarnation
	Version     object.Version
}

// ReadVoteRequest asks for the ReadVote of Key. The answer is Status.Vote, which is nil if the source has none.
type ReadVoteRequest struct {
	Target
	Key string
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ReadVoteRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}
