package adminapi

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// QuorumCheckTimeout bounds one OperationCheckQuorum. The node probes the sources for half of it.
const QuorumCheckTimeout = 2 * time.Second

// QuorumCheckRequest makes a node fail with CodePreconditionFailed if it reaches a quorum of one of PartitionIDs.
type QuorumCheckRequest struct {
	PartitionIDs []routing.PartitionID `json:"partition_ids"`
}

// QuorumCheck looks for a quorum that a forced recovery would abandon while it still acknowledges writes.
type QuorumCheck struct {
	QuorumCheckRequest
	Addresses []string `json:"addresses"` // Of the nodes to ask.
}

// CheckNoQuorum returns CodePreconditionFailed if one of the nodes reaches a quorum. It ignores nodes that do not answer.
func (q *QuorumCheck) CheckNoQuorum(ctx context.Context, transport rpc.Transport) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, address := range q.Addresses {
		group.Go(func() error {
			err := Send(ctx, transport, address, QuorumCheckTimeout, Envelope{Operation: OperationCheckQuorum}, q.QuorumCheckRequest, nil)
			if wire.GetCode(err) == wire.CodePreconditionFailed {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
