package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxRecoveryAttemptCount bounds how often a command plans again because a config has changed.
const maxRecoveryAttemptCount = 3

func (s *Service) forceRecover(ctx context.Context, _ caller, request *adminapi.ForceRecoverRequest) (reply *adminapi.ForceRecoverReply, err error) {
	for range maxRecoveryAttemptCount {
		if reply, err = s.attemptRecovery(ctx, request); wire.GetCode(err) != wire.CodeConflict {
			break
		}
	}
	return reply, err
}

func (s *Service) attemptRecovery(ctx context.Context, request *adminapi.ForceRecoverRequest) (*adminapi.ForceRecoverReply, error) {
	snapshot, _, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	partitions, err := s.pollPartitionsWithoutQuorum(ctx, request.Name)
	if err != nil {
		return nil, err
	}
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
	var silentNodeIDs []routing.NodeID
	for index, partition := range partitions {
		if recoveries[index].err = recoveries[index].plan(partition, request, snapshot, candidates); recoveries[index].err == nil {
			silentNodeIDs = slices.Concat(silentNodeIDs, recoveries[index].silentNodeIDs)
		}
	}
	if err := checkSilentNodes(request, silentNodeIDs); err != nil {
		return nil, err
	}
	syncContext, cancel := context.WithTimeout(ctx, survivorSyncTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(partitionConcurrency)
	for index, partition := range partitions {
		if planned := &recoveries[index]; planned.err == nil && request.IsConfirmed {
			group.Go(func() error {
				if planned.err = s.syncSurvivor(syncContext, partition.config, planned); planned.err != nil {
					return nil
				}
				planned.forced, planned.err = s.options.Reconfigurer.ForceRecover(ctx, partition.config.PartitionID, reconfig.Forcing{Survivor: planned.survivor,
					Destinations: planned.destinations, Destroyed: shared.Destroyed, SyncedVersion: partition.config.Version,
					UnsyncedNodeIDs: planned.silentNodeIDs, ClusterID: shared.ClusterID})
				if silent, isSilent := errors.AsType[*reconfig.SilentNodesError](planned.err); isSilent {
					planned.err = cmp.Or(checkSilentNodes(request, silent.NodeIDs), planned.err)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // Each recovery holds its own error.
	reply, err := summarizeRecoveries(request.Name, recoveries)
	if err == nil && !request.IsConfirmed {
		reply.QuorumCheck = quorumCheck
	} else if err == nil {
		if err := s.options.Directory.RecordDestroyedNodes(ctx, request.Destroyed); err != nil { // The recovery has started in any case.
			s.options.Logger.Warn("new buckets may choose the destroyed nodes until they count as dead", "node_ids", request.Destroyed, "error", err)
		}
	}
	return reply, err
}

// pollPartitionsWithoutQuorum returns reports under the newest configs: that of a source which is behind may describe a
// copy that the source has yet to replace, or to find outdated.
func (s *Service) pollPartitionsWithoutQuorum(ctx context.Context, name string) ([]polledPartition, error) {
	partitions, err := s.pollPartitions(ctx, name, "", math.MaxInt)
	hasQuorum := func(partition polledPartition) bool {
		return partition.config.HasQuorum(partition.view.SelectVoters(partition.config))
	}
	partitions = slices.DeleteFunc(partitions, func(partition polledPartition) bool { return err != nil || hasQuorum(partition) })
	var group errgroup.Group
	group.SetLimit(partitionConcurrency)
	for index, partition := range partitions {
		config := partition.config
		behind := config.SelectSources(func(source *routing.Source) bool {
			node := partition.view.GetNode(source.NodeID)
			return !node.IsDown() && node.Copies[config.PartitionID].ConfigVersion < config.Version
		})
		if behind != 0 {
			group.Go(func() error {
				_, _ = s.options.Reconfigurer.Caller.Probe(ctx, config, behind, nil) // Pushes config. The next poll shows the result.
				partitions[index] = s.pollPartition(ctx, config)
				return nil
			})
		}
	}
	_ = group.Wait() // No task returns an error.
	return slices.DeleteFunc(partitions, hasQuorum), err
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
		isRegistered := slices.ContainsFunc(snapshot.Nodes, func(record *directory.NodeRecord) bool { return record.NodeID == nodeID })
		isSource := slices.ContainsFunc(partitions, func(partition polledPartition) bool { return partition.view[nodeID] != nil })
		if !isRegistered && !isSource && request.Name != routing.SystemBucketName { // Only other nodes may know one that the system bucket has lost.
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
	otherCopies     []routing.Destination // From which the survivor syncs first.
	silentNodeIDs   []routing.NodeID      // Those that may hold a copy.
	isSurvivorNamed bool                  // The request names the survivor, and so gives up what it fails to sync.
	forced          *routing.Config       // nil until it has started.
	err             error
}

// plan chooses the survivor and the destinations, and counts the new sources in candidates.
func (r *recovery) plan(partition polledPartition, request *adminapi.ForceRecoverRequest, snapshot *monitor.Snapshot, candidates []*placement.Node) (err error) {
	config, view, statement := partition.config, partition.view, &r.statement
	statement.Start, statement.End = config.Interval.Start, config.Interval.End
	if r.survivor, err = chooseSurvivor(config, view, request.Survivor); err != nil {
		return err
	}
	survivorID := r.survivor.NodeID
	abandonedCopies, silentNodeIDs := listAbandonedCopies(partition, snapshot)
	r.otherCopies, r.silentNodeIDs = slices.Concat(listOtherCopies(partition, survivorID), abandonedCopies), slices.Concat(view.ListDownSources(config), silentNodeIDs)
	hasObjects := func(nodeID routing.NodeID) bool {
		return snapshot.GetNode(nodeID).Copies[config.PartitionID].HasContent()
	}
	if r.destinations, err = chooseRebuildDestinations(candidates, config, r.survivor, view.GetLoad(config).EstimateDiskBytes(), hasObjects); err != nil {
		return err
	}
	report := view.GetNode(survivorID).Copies[config.PartitionID]
	statement.Survivor, statement.ObjectCount, statement.ByteCount = survivorID, report.ObjectCount, report.ByteCount
	statement.Abandoned = slices.DeleteFunc(listSourceNodes(config), func(nodeID routing.NodeID) bool { return nodeID == survivorID })
	for _, destination := range r.destinations {
		statement.Destinations = append(statement.Destinations, destination.NodeID)
	}
	statement.Warning = fmt.Sprintf("The %s is rebuilt from the %d objects on %s alone. Every acknowledged upload or delete that had not reached %s is lost, "+
		"so objects may be missing, out of date or back after their deletion. The copies on %v are abandoned.",
		adminapi.DescribePartition(config.Name, config.Interval), report.ObjectCount, survivorID, survivorID, statement.Abandoned)
	if len(r.silentNodeIDs) > 0 {
		statement.Warning += fmt.Sprintf(" Nodes %v must be stopped, not cut off: whatever they hold or accept later is lost.", r.silentNodeIDs)
	}
	otherNodeIDs := listDestinationIDs(r.otherCopies)
	r.isSurvivorNamed = request.Survivor == survivorID
	if len(otherNodeIDs) > 0 && r.isSurvivorNamed {
		statement.Warning += fmt.Sprintf(" %s first copies what it can from %v within %s; because of --survivor, the rest is lost.", survivorID, otherNodeIDs, survivorSyncTimeout)
	} else if len(otherNodeIDs) > 0 {
		statement.Warning += fmt.Sprintf(" But %s first copies what it lacks from %v, so those writes are kept.", survivorID, otherNodeIDs)
	}
	if report.IsLost {
		statement.Warning += fmt.Sprintf(" The disk of %s was itself erased, restored or damaged, so it may lack data of any age.", survivorID)
	}
	if outdatedNodeIDs, _ := listOutdatedCopies(config, view); len(outdatedNodeIDs) > 0 {
		statement.Warning += fmt.Sprintf(" The copies on %v predate a forced recovery, and are not used.", outdatedNodeIDs)
	}
	if diagnosis := view.DiagnoseBucket(config, snapshot.Now, snapshot.DeadTimeout); diagnosis.Command != "" && !strings.Contains(diagnosis.Command, "force-recover") {
		statement.Warning += fmt.Sprintf(" `%s` may recover it without loss instead; `reelstore cluster status` states the condition.", diagnosis.Command)
	}
	if lag := view.DescribeLag(config, config.FindIndex(survivorID)); lag != "" {
		statement.Warning += fmt.Sprintf(" The copy on %s %s.", survivorID, lag)
	}
	return nil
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

// chooseRebuildDestinations returns the nodes that bring the bucket from survivor back to its number of sources, or to
// routing.CopyCount if too few nodes are left for a system bucket of five. It avoids the nodes that satisfy hasObjects: a new
// source hides their copies from a later recovery.
func chooseRebuildDestinations(candidates []*placement.Node, config *routing.Config, survivor routing.Destination, byteCount int64,
	hasObjects func(routing.NodeID) bool,
) ([]routing.Destination, error) {
	preferred := slices.DeleteFunc(slices.Clone(candidates), func(node *placement.Node) bool { return hasObjects(node.NodeID) })
	rebuilt := &routing.Config{PartitionID: config.PartitionID, Name: config.Name, Sources: []routing.Source{{NodeID: survivor.NodeID, Address: survivor.Address, Zone: survivor.Zone}}}
	var destinations []routing.Destination
	for len(rebuilt.Sources) < config.GetNewSet().Count() {
		node, err := placement.ChooseReplacement(preferred, rebuilt, "", byteCount)
		if err != nil {
			node, err = placement.ChooseReplacement(candidates, rebuilt, "", byteCount)
		}
		if err != nil && len(rebuilt.Sources) >= routing.CopyCount {
			return destinations[:routing.CopyCount-1], nil
		} else if err != nil {
			return nil, wire.NewError(wire.CodePreconditionFailed, "%v; start more nodes first", err)
		}
		node.AddSource(byteCount)
		rebuilt.Sources, destinations = append(rebuilt.Sources, routing.Source{NodeID: node.NodeID, Address: node.Address, Zone: node.Zone}), append(destinations, node.Destination)
	}
	return destinations, nil
}
