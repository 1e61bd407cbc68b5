package admin

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

const operatorAbortReason = "an operator requested it"

// abortMove aborts the moves and the splits of all partitions of a bucket.
func (s *Service) abortMove(ctx context.Context, _ caller, request *adminapi.BucketRequest) (*adminapi.Change, error) {
	var hasAborted atomic.Bool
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
			successor, err = current.AbortMove(operatorAbortReason, now)
		case current.IsSplitting():
			successor, err = current.AbortSplit(operatorAbortReason, now)
		default:
			return current.CreateSuccessor(), nil // Fences the proposal of an abandoned command.
		}
		if err != nil {
			return nil, wire.NewError(wire.CodePreconditionFailed, "%v", err)
		}
		return successor, nil
	})
	if err != nil {
		return nil, err
	}
	if aborted := slices.DeleteFunc(slices.Clone(configs), func(config *routing.Config) bool { return !isAborted(config) }); len(aborted) > 0 {
		return adminapi.NewChange(aborted), nil
	} else if hasAborted.Load() {
		return adminapi.NewChange(configs[:min(len(configs), 1)]), nil
	}
	return nil, wire.NewError(wire.CodePreconditionFailed, "bucket %s is not moving or splitting", request.Name)
}

func isTransferring(config *routing.Config) bool { return config.IsMoving() || config.IsSplitting() }

// isAborted reports whether the later of the partition's last move and last split was aborted.
func isAborted(config *routing.Config) bool {
	if config.Split != nil && config.Split.Record.RequestedAt >= config.Move.RequestedAt {
		return config.Split.Record.AbortReason != ""
	}
	return config.Move.AbortReason != ""
}
