package admin

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/placement"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

func (s *Service) splitBucket(ctx context.Context, _ caller, request *adminapi.SplitRequest) (*adminapi.SplitProgress, error) {
	polled, err := s.pollPartitions(ctx, request.Name, request.Key, 1)
	if err != nil {
		return nil, err
	}
	config, progress := polled[0].config, &adminapi.SplitProgress{Name: request.Name}
	if progress.IsDone = config.Interval.Start == request.Key; progress.IsDone {
		return progress, nil
	}
	_, err = s.options.Reconfigurer.Propose(ctx, config.PartitionID, func(current *routing.Config) (*routing.Config, error) {
		if current.IsMoving() || current.GetSplitStep() != routing.SplitNone || !current.Interval.Contains(request.Key) {
			return nil, nil
		}
		s.refreshDirectory(ctx)
		s.collector.PollNodes(ctx, false)
		candidates := slices.DeleteFunc(s.placer.TakeSnapshot().ListLiveCandidates(), func(node *placement.Node) bool { return current.FindSource(node.NodeID) != nil })
		var destinations []routing.Destination
		for child := (&routing.Config{Name: current.Name}); len(destinations) < routing.CopyCount; {
			node, err := placement.ChooseReplacement(candidates, child, "", 0)
			if err != nil {
				return nil, wire.NewError(wire.CodePreconditionFailed, "a split needs %d nodes that are up and not draining; %d hold no copy of the partition", 2*routing.CopyCount, len(candidates))
			}
			child.Sources, destinations = append(child.Sources, routing.Source{NodeID: node.NodeID, Zone: node.Zone}), append(destinations, node.Destination)
		}
		successor, err := current.StartSplit(request.Key, destinations, s.options.Clock().UnixNano())
		if err != nil {
			return nil, wire.WrapInvalid(err)
		}
		return successor, nil
	})
	return progress, err
}
