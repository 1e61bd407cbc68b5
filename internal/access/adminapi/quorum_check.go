package adminapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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
	// CutOffAddresses are those of Addresses that do not answer the cluster. They may not know the caller's key.
	CutOffAddresses []string `json:"cut_off_addresses"`
}

// minQuorumSize is that of the smallest partition.
const minQuorumSize = routing.CopyCount/2 + 1

// CheckNoQuorum returns CodePreconditionFailed if one of the nodes reaches a quorum, or if enough of CutOffAddresses for
// one refuse the question. It ignores nodes that do not answer.
func (q *QuorumCheck) CheckNoQuorum(ctx context.Context, transport rpc.Transport) error {
	group, ctx := errgroup.WithContext(ctx)
	results := make([]error, len(q.Addresses))
	for index, address := range q.Addresses {
		group.Go(func() error {
			results[index] = Send(ctx, transport, address, QuorumCheckTimeout, Envelope{Operation: OperationCheckQuorum}, q.QuorumCheckRequest, nil)
			if wire.GetCode(results[index]) == wire.CodePreconditionFailed {
				return results[index]
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var refusingAddresses []string
	var refusal error
	for index, address := range q.Addresses {
		if _, isStatus := errors.AsType[*wire.Status](results[index]); (isStatus || rpc.IsKeyRefused(results[index])) && slices.Contains(q.CutOffAddresses, address) {
			refusingAddresses, refusal = append(refusingAddresses, address), results[index]
		}
	}
	if len(refusingAddresses) < minQuorumSize {
		return nil
	}
	return wire.NewError(wire.CodePreconditionFailed, "the nodes at %v are running out of the cluster's reach, and may still acknowledge writes that a forced "+
		"recovery would lose; repair the network, or stop them (the last one answered: %v)", refusingAddresses, refusal)
}
