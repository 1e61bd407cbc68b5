package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// quorumCheckNodeCount nodes look for a quorum that the node of a forced recovery does not reach.
const quorumCheckNodeCount = 16

// checkNoQuorumElsewhere asks a sample of nodes whether one of partitions has a quorum after all. It returns the same
// check on the sources themselves, for the client, which may reach nodes that no other node does.
func (s *Service) checkNoQuorumElsewhere(ctx context.Context, partitions []polledPartition, nodes []*placement.Node) (*adminapi.QuorumCheck, error) {
	var onSources adminapi.QuorumCheck
	for _, partition := range partitions {
		config := partition.config
		onSources.PartitionIDs = append(onSources.PartitionIDs, config.PartitionID)
		for index := range (config.GetMembers() &^ partition.view.SelectVoters(config)).All() {
			source := &config.Sources[index]
			address := s.options.Addresses.Resolve(source.NodeID, source.Address)
			if onSources.Addresses = append(onSources.Addresses, address); partition.view.GetNode(source.NodeID).IsDown() {
				onSources.CutOffAddresses = append(onSources.CutOffAddresses, address)
			}
		}
	}
	onSources.Addresses = slices.Compact(slices.Sorted(slices.Values(onSources.Addresses)))
	onSample := adminapi.QuorumCheck{QuorumCheckRequest: onSources.QuorumCheckRequest}
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), quorumCheckNodeCount)] {
		onSample.Addresses = append(onSample.Addresses, s.options.Addresses.Resolve(nodes[index].NodeID, nodes[index].Address))
	}
	return &onSources, onSample.CheckNoQuorum(ctx, s.options.Transport)
}

func (s *Service) serveQuorumCheck(ctx context.Context, _ caller, request *adminapi.QuorumCheckRequest) (empty, error) {
	ctx, cancel := context.WithTimeout(ctx, adminapi.QuorumCheckTimeout/2)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionConcurrency)
	for _, partitionID := range request.PartitionIDs {
		known := s.options.Directory.GetConfig(partitionID)
		if known == nil {
			continue
		}
		group.Go(func() error {
			if config, err := s.options.Directory.ConfirmOpen(ctx, known); err == nil {
				return wire.NewError(wire.CodePreconditionFailed, "node %s reaches a quorum of the %s on %v, which still acknowledges writes that a forced "+
					"recovery would lose; repair the network, or stop those nodes", s.options.Self.NodeID, adminapi.DescribePartition(config.Name, config.Interval), listSourceNodes(config))
			}
			return nil
		})
	}
	return empty{}, group.Wait()
}
