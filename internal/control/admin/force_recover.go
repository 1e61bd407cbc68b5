package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *Service) forceRecover(ctx context.Context, _ caller, request *adminapi.ForceRecoverRequest) (*adminapi.ForceRecoverReply, error) {
	snapshot, _, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	partitions, err := s.pollPartitions(ctx, request.Name, "", math.MaxInt)
	if err != nil {
		return nil, err
	}
	partitions = slices.DeleteFunc(partitions, func(partition polledPartition) bool {
		return partition.config.HasQuorum(partition.view.SelectVoters(partition.config))
	})
	if err := checkRecoveryRequest(request, partitions, snapshot); err != nil {
		return nil, err
	}
	recoveries, candidates := make([]recovery, len(partitions)), snapshot.ListLiveCandidates()
	quorumCheck, err := s.checkNoQuorumElsewhere(ctx, partitions, candidates)
	if err != nil {
		return nil, err
	}
	shared := reconfig.Forcing{Destroyed: request.Destroyed}
	if request.Name == routing.SystemBucketName {
		candidates = append(candidates, s.listUnregisteredNodes(ctx)...)
		if shared, err = s.planSystemRecovery(ctx, partitions[0].config, request); err != nil {
			return nil, err
		}
	}
	syncContext, cancel := context.WithTimeout(ctx, survivorSyncTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(partitionConcurrency)
	for index, partition := range partitions {
		planned := &recoveries[index]
		if planned.err = planned.plan(partition, request, candidates); planned.err == nil && request.IsConfirmed {
			group.Go(func() error {
				if planned.err = s.syncSurvivor(syncContext, partition.config.PartitionID, planned); planned.err != nil {
					return nil
				}
				planned.forced, planned.err = s.options.Reconfigurer.ForceRecover(ctx, partition.config.PartitionID,
					reconfig.Forcing{Survivor: planned.survivor, Destinations: planned.destinations, Destroyed: shared.Destroyed,
						SyncedVersion: partition.config.Version, ClusterID: shared.ClusterID})
				return nil
			})
		}
	}
	_ = group.Wait() // Each recovery holds its own error.
	reply, err := summarizeRecoveries(request.Name, recoveries)
	if err == nil && !request.IsConfirmed {
		reply.QuorumCheck = quorumCheck
	}
	return reply, err
}

// checkRecoveryRequest returns an error if request cannot apply to partitions, which are those without a quorum.
func checkRecoveryRequest(request *adminapi.ForceRecoverRequest, partitions []polledPartition, snapshot *monitor.Snapshot) error {
	if len(partitions) == 0 {
		return wire.NewError(wire.CodePreconditionFailed, "bucket %s has a quorum and needs no forced recovery", request.Name)
	}
	if request.Survivor != "" && !slices.ContainsFunc(partitions, func(partition polledPartition) bool { return partition.config.FindSource(request.Survivor) != nil }) {
		return newNoSurvivorError(partitions[0].config, request.Survivor)
	}
	for _, nodeID := range request.Destroyed {
		// Only other nodes may know a node that the system bucket has lost.
		if request.Name != routing.SystemBucketName && !slices.ContainsFunc(snapshot.Nodes, func(record *directory.NodeRecord) bool { return record.NodeID == nodeID }) {
			return wire.NewError(wire.CodeNotFound, "node %q is not in the cluster", nodeID)
		}
	}
	return nil
}

// recovery is the forced recovery of one partition.
type recovery struct {
	statement       adminapi.Recovery
	survivor        routing.Destination
	destinations    []routing.Destination
	intactNodeIDs   []routing.NodeID // The other copies, from which the survivor syncs first.
	isSurvivorNamed bool             // The request names the survivor, and so gives up what it fails to sync.
	forced          *routing.Config  // nil until it has started.
	err             error
}

// plan chooses the survivor and the destinations, and counts the new sources in candidates.
func (r *recovery) plan(partition polledPartition, request *adminapi.ForceRecoverRequest, candidates []*placement.Node) (err error) {
	config, view, statement := partition.config, partition.view, &r.statement
	statement.Start, statement.End = config.Interval.Start, config.Interval.End
	if r.survivor, err = chooseSurvivor(config, view, request.Survivor); err != nil {
		return err
	}
	if err := reconfig.CheckAnswered(config.Name, listDownNodes(partition), request.Destroyed); err != nil {
		return err
	}
	if r.destinations, err = chooseRebuildDestinations(candidates, config, r.survivor, view.GetLoad(config).EstimateDiskBytes()); err != nil {
		return err
	}
	survivorID := r.survivor.NodeID
	report := view.GetNode(survivorID).Copies[config.PartitionID]
	statement.Survivor, statement.ObjectCount, statement.ByteCount = survivorID, report.ObjectCount, report.ByteCount
	statement.Abandoned = slices.DeleteFunc(listSourceNodes(config), func(nodeID routing.NodeID) bool { return nodeID == survivorID })
	for _, destination := range r.destinations {
		statement.Destinations = append(statement.Destinations, destination.NodeID)
	}
	statement.Warning = fmt.Sprintf("The %s is rebuilt from the %d objects on %s alone. Every acknowledged upload or delete that had not reached %s is lost, "+
		"so objects may be missing, out of date or back after their deletion. The copies on %v are abandoned. "+
		"The destroyed nodes must be stopped, not cut off.",
		adminapi.DescribePartition(config.Name, config.Interval), report.ObjectCount, survivorID, survivorID, statement.Abandoned)
	r.intactNodeIDs, r.isSurvivorNamed = listOtherIntactCopies(partition, survivorID), request.Survivor == survivorID
	if report.HasRowsOfEarlierEpoch && len(r.intactNodeIDs) > 0 {
		return wire.NewError(wire.CodePreconditionFailed, "the disk of survivor %s is from before a forced recovery that the copies on %v have followed, "+
			"and its rows could hide theirs; choose another survivor, or start %s with an empty data directory", survivorID, r.intactNodeIDs, survivorID)
	}
	if len(r.intactNodeIDs) > 0 && r.isSurvivorNamed {
		statement.Warning += fmt.Sprintf(" %s first copies what it can from %v within %s; because of --survivor, the rest is lost.", survivorID, r.intactNodeIDs, survivorSyncTimeout)
	} else if len(r.intactNodeIDs) > 0 {
		statement.Warning += fmt.Sprintf(" But %s first copies what it lacks from %v, so those writes are kept.", survivorID, r.intactNodeIDs)
	}
	if report.IsLost {
		statement.Warning += fmt.Sprintf(" The disk of %s was itself erased, restored or damaged, so it may lack data of any age.", survivorID)
	}
	if lag := view.DescribeLag(config, config.FindIndex(survivorID)); lag != "" {
		statement.Warning += fmt.Sprintf(" The copy on %s %s.", survivorID, lag)
	}
	return nil
}

// listDownNodes returns the nodes of partition that are down, those that receive a split included.
func listDownNodes(partition polledPartition) []routing.NodeID {
	nodeIDs := listSourceNodes(cmp.Or(partition.config.GetChildView(), partition.config))
	return slices.DeleteFunc(nodeIDs, func(nodeID routing.NodeID) bool { return !partition.view.GetNode(nodeID).IsDown() })
}

// summarizeRecoveries returns the first error if every recovery has failed. The configs of the reply have name, under
// which the client follows the rebuild even if the bucket has yet to be renamed (R13).
func summarizeRecoveries(name string, recoveries []recovery) (*adminapi.ForceRecoverReply, error) {
	first := slices.IndexFunc(recoveries, func(current recovery) bool { return current.err == nil })
	if first < 0 {
		return nil, recoveries[0].err
	}
	var forced []*routing.Config
	reply := new(adminapi.ForceRecoverReply)
	for _, current := range recoveries {
		if current.err != nil {
			current.statement.Error = current.err.Error()
		} else if current.forced != nil {
			named := *current.forced
			named.Name = name
			current.statement.IsStarted, forced = true, append(forced, &named)
		}
		reply.Partitions = append(reply.Partitions, current.statement)
	}
	if reply.Recovery = reply.Partitions[first]; len(forced) > 0 {
		reply.Config = adminapi.NewChange(forced)
	}
	return reply, nil
}

func newNoSurvivorError(config *routing.Config, requested routing.NodeID) error {
	return wire.NewError(wire.CodePreconditionFailed, "%s holds no reachable copy of %s, whose sources are on %v",
		cmp.Or(string(requested), "the cluster"), adminapi.DescribePartition(config.Name, config.Interval), listSourceNodes(config))
}

// chooseSurvivor returns requested or, if that is no source, the reachable copy that looks most complete.
func chooseSurvivor(config *routing.Config, view monitor.View, requested routing.NodeID) (routing.Destination, error) {
	if config.FindSource(requested) == nil {
		requested = ""
	}
	var best *routing.Source
	var bestRank []int64
	for index := range config.GetMembers().All() {
		source := &config.Sources[index]
		report, hasCopy := view.GetNode(source.NodeID).Copies[config.PartitionID]
		if !hasCopy || requested != "" && requested != source.NodeID {
			continue
		}
		rank := []int64{1, 1, 1, int64(report.ConfigVersion), -int64(report.Lag.Duration), report.ObjectCount}
		if report.IsLost {
			rank[0] = 0
		}
		if source.State == routing.StateJoining {
			rank[2] = 0
		}
		if report.HasRowsOfEarlierEpoch {
			rank[1] = 0
		}
		if slices.Compare(rank, bestRank) > 0 {
			best, bestRank = source, rank
		}
	}
	if best == nil {
		return routing.Destination{}, newNoSurvivorError(config, requested)
	}
	return routing.Destination{NodeID: best.NodeID, Incarnation: view.GetNode(best.NodeID).Report.Incarnation, Address: best.Address, Zone: best.Zone}, nil
}

// chooseRebuildDestinations returns the nodes that bring the bucket from survivor back to its number of sources, or to
// routing.CopyCount if too few nodes are left for a system bucket of five.
func chooseRebuildDestinations(candidates []*placement.Node, config *routing.Config, survivor routing.Destination, byteCount int64) ([]routing.Destination, error) {
	rebuilt := &routing.Config{Name: config.Name, Sources: []routing.Source{{NodeID: survivor.NodeID, Zone: survivor.Zone}}}
	var destinations []routing.Destination
	for len(rebuilt.Sources) < config.GetNewSet().Count() {
		node, err := placement.ChooseReplacement(candidates, rebuilt, "", byteCount)
		if err != nil && len(rebuilt.Sources) >= routing.CopyCount {
			return destinations[:routing.CopyCount-1], nil
		} else if err != nil {
			return nil, wire.NewError(wire.CodePreconditionFailed, "%v; start more nodes first", err)
		}
		node.AddSource(byteCount)
		rebuilt.Sources, destinations = append(rebuilt.Sources, routing.Source{NodeID: node.NodeID, Zone: node.Zone}), append(destinations, node.Destination)
	}
	return destinations, nil
}
