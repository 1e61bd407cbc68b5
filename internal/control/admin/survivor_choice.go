package admin

import (
	"cmp"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func newNoSurvivorError(config *routing.Config, requested routing.NodeID) error {
	return wire.NewError(wire.CodePreconditionFailed, "%s holds no reachable copy of %s, whose sources are on %v",
		cmp.Or(string(requested), "the cluster"), adminapi.DescribePartition(config.Name, config.Interval), listSourceNodes(config))
}

// listOutdatedCopies returns the sources that are backups from before a forced recovery, if another has objects from after it.
// Such a backup cannot be the survivor (R19): it has rows that the recovery has lost, and their versions may sort above later writes.
func listOutdatedCopies(config *routing.Config, view monitor.View) (outdatedNodeIDs, laterNodeIDs []routing.NodeID) {
	for _, source := range config.Sources {
		if report := view.GetNode(source.NodeID).Copies[config.PartitionID]; report.HasRowsOfEarlierEpoch {
			outdatedNodeIDs = append(outdatedNodeIDs, source.NodeID)
		} else if report.HasContent() {
			laterNodeIDs = append(laterNodeIDs, source.NodeID)
		}
	}
	if len(laterNodeIDs) == 0 {
		return nil, nil
	}
	return outdatedNodeIDs, laterNodeIDs
}

// chooseSurvivor returns requested or, if that is no source, the reachable copy that looks most complete.
func chooseSurvivor(config *routing.Config, view monitor.View, requested routing.NodeID) (routing.Destination, error) {
	if config.FindSource(requested) == nil {
		requested = ""
	}
	outdatedNodeIDs, laterNodeIDs := listOutdatedCopies(config, view)
	if slices.Contains(outdatedNodeIDs, requested) {
		return routing.Destination{}, wire.NewError(wire.CodePreconditionFailed, "the copy on %s predates a forced recovery, and would undo later writes that %v hold; "+
			"omit --survivor or, to give up those writes, stop those nodes and name them in --destroyed", requested, laterNodeIDs)
	}
	var best *routing.Source
	var bestRank []int64
	for index := range config.Sources {
		source := &config.Sources[index]
		report, hasCopy := view.GetNode(source.NodeID).Copies[config.PartitionID]
		if !hasCopy || requested != "" && requested != source.NodeID || slices.Contains(outdatedNodeIDs, source.NodeID) {
			continue
		}
		rank := []int64{1, 1, 1, int64(report.ConfigVersion), -int64(report.Lag.Duration), report.ObjectCount, report.PartBytes}
		for position, isDeficient := range []bool{source.State == routing.StatePending, report.IsLost, source.State == routing.StateJoining} {
			if isDeficient {
				rank[position] = 0
			}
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
