package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/admin/monitor"
	"github.com/reelhouse/reelstore/internal/placement"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

func (s *Service) forceRecover(ctx context.Context, _ caller, request *adminapi.ForceRecoverRequest) (*adminapi.ForceRecoverReply, error) {
	snapshot, _, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	root, err := s.pollRoot(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	config, view := root.config, root.view
	survivor, err := chooseSurvivor(config, view, request.Survivor)
	if err != nil {
		return nil, err
	}
	report := view.GetNode(survivor.NodeID).Copies[config.PartitionID]
	reply := &adminapi.ForceRecoverReply{Survivor: survivor.NodeID, ObjectCount: report.ObjectCount, ByteCount: report.ByteCount,
		Abandoned: slices.DeleteFunc(listSourceNodes(config), func(nodeID routing.NodeID) bool { return nodeID == survivor.NodeID })}
	destinations, err := chooseRebuildDestinations(snapshot, config, survivor, view.GetLoad(config).EstimateDiskBytes())
	if err != nil {
		return nil, err
	}
	for _, destination := range destinations {
		reply.Destinations = append(reply.Destinations, destination.NodeID)
	}
	reply.Warning = fmt.Sprintf("Bucket %s is rebuilt from the %d objects on %s alone. Every acknowledged upload or delete that had not reached %s is lost, "+
		"so objects may be missing, out of date or back after their deletion. The copies on %v are abandoned. "+
		"Those nodes that are down must not start again with their present data: erase their data directories first.",
		config.Name, report.ObjectCount, survivor.NodeID, survivor.NodeID, reply.Abandoned)
	if report.IsLost {
		reply.Warning += fmt.Sprintf(" The disk of %s was itself erased, restored or damaged, so it may lack data of any age.", survivor.NodeID)
	}
	if lag := view.DescribeLag(config, config.FindIndex(survivor.NodeID)); lag != "" {
		reply.Warning += fmt.Sprintf(" The copy on %s %s.", survivor.NodeID, lag)
	}
	if !request.IsConfirmed {
		return reply, nil
	}
	forced, err := s.options.Reconfigurer.ForceRecover(ctx, config.PartitionID, survivor, destinations)
	if err != nil {
		return nil, err
	}
	reply.IsStarted, reply.Config = true, new(adminapi.NewConfig(forced))
	return reply, nil
}

// chooseSurvivor returns requested or, if that is "", the reachable copy that looks most complete.
func chooseSurvivor(config *routing.Config, view monitor.View, requested routing.NodeID) (routing.Destination, error) {
	if config.HasQuorum(view.SelectVoters(config)) {
		return routing.Destination{}, wire.NewError(wire.CodePreconditionFailed, "bucket %s has a quorum and needs no forced recovery", config.Name)
	}
	var best *routing.Source
	var bestRank []int64
	for index := range config.GetMembers().All() {
		source := &config.Sources[index]
		report, hasCopy := view.GetNode(source.NodeID).Copies[config.PartitionID]
		if !hasCopy || requested != "" && requested != source.NodeID {
			continue
		}
		rank := []int64{1, 1, int64(report.ConfigVersion), -int64(report.Lag.Duration), report.ObjectCount}
		if report.IsLost {
			rank[0] = 0
		}
		if source.State == routing.StateJoining {
			rank[1] = 0
		}
		if slices.Compare(rank, bestRank) > 0 {
			best, bestRank = source, rank
		}
	}
	if best == nil {
		return routing.Destination{}, wire.NewError(wire.CodePreconditionFailed, "%s holds no reachable copy of bucket %s, whose sources are on %v",
			cmp.Or(string(requested), "the cluster"), config.Name, listSourceNodes(config))
	}
	return routing.Destination{NodeID: best.NodeID, Incarnation: view.GetNode(best.NodeID).Report.Incarnation, Address: best.Address, Zone: best.Zone}, nil
}

// chooseRebuildDestinations returns the nodes that bring the bucket from survivor back to its number of sources, or to
// routing.CopyCount if too few nodes are left for a system bucket of five.
func chooseRebuildDestinations(snapshot *monitor.Snapshot, config *routing.Config, survivor routing.Destination, byteCount int64) ([]routing.Destination, error) {
	candidates := snapshot.ListLiveCandidates()
	rebuilt := &routing.Config{Name: config.Name, Sources: []routing.Source{{NodeID: survivor.NodeID, Zone: survivor.Zone}}}
	var destinations []routing.Destination
	for len(rebuilt.Sources) < config.GetNewSet().Count() {
		node, err := placement.ChooseReplacement(candidates, rebuilt, "", byteCount)
		if err != nil && len(rebuilt.Sources) >= routing.CopyCount {
			return destinations[:routing.CopyCount-1], nil
		} else if err != nil {
			return nil, wire.NewError(wire.CodePreconditionFailed, "%v; start more nodes first", err)
		}
		rebuilt.Sources, destinations = append(rebuilt.Sources, routing.Source{NodeID: node.NodeID, Zone: node.Zone}), append(destinations, node.Destination)
	}
	return destinations, nil
}
