package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// abortMove cancels the requested splits of a bucket, and aborts the moves and the splits of all its partitions.
func (s *Service) abortMove(ctx context.Context, _ caller, request *adminapi.BucketRequest) (*adminapi.Change, error) {
	isCancelled, cancelErr := s.cancelSplits(ctx, request.Name)
	idleErr := wire.NewError(wire.CodePreconditionFailed, "bucket %s is not moving or splitting", request.Name)
	configs, err := s.proposeToPartitions(ctx, request.Name, func(partitions []polledPartition) (selected []*routing.Config, _ error) {
		for _, partition := range partitions {
			if config := partition.config; isTransferring(config) || config.HasQuorum(partition.view.SelectVoters(config)) {
				selected = append(selected, config)
			}
		}
		return selected, nil
	}, func(current *routing.Config) (successor *routing.Config, err error) {
		switch now := s.options.Clock().UnixNano(); {
		case current.IsMoving():
			successor, err = current.AbortMove(routing.OperatorAbortReason, now)
		case current.IsSplitting():
			successor, err = current.AbortSplit(routing.OperatorAbortReason, now)
		default:
			return current.CreateSuccessor(), nil // Fences the proposal of an abandoned command, or of a cancelled split.
		}
		if err != nil {
			return nil, wire.NewError(wire.CodePreconditionFailed, "%v", err)
		}
		return successor, nil
	})
	if err := cmp.Or(err, cancelErr); err != nil {
		return nil, err
	}
	aborted := adminapi.NewChange(slices.DeleteFunc(configs, func(config *routing.Config) bool { return !isAborted(config) }))
	if aborted.Name = request.Name; len(aborted.Partitions) == 0 && !isCancelled {
		return nil, idleErr
	}
	return aborted, nil
}

func isTransferring(config *routing.Config) bool { return config.IsMoving() || config.IsSplitting() }

// isAborted reports whether the later of the partition's last move and last split was aborted.
func isAborted(config *routing.Config) bool {
	if config.Split != nil && config.Split.Record.RequestedAt >= config.Move.RequestedAt {
		return config.Split.Record.AbortReason != ""
	}
	return config.Move.AbortReason != ""
}
