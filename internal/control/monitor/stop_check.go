package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// CheckStop tells whether each of configs keeps a quorum without the nodes stoppedIDs. A node that has answered no poll
// sent after since counts as down: it may have restarted, and then votes only after its recovery (R11).
func (v View) CheckStop(configs []*routing.Config, stoppedIDs []routing.NodeID, since time.Time) *adminapi.StopCheck {
	remaining := View{}
	for _, config := range configs {
		for _, source := range cmp.Or(config.GetChildView(), config).Sources {
			if remaining[source.NodeID] != nil {
				continue
			}
			node := *v.GetNode(source.NodeID)
			if node.PolledAt.Before(since) || slices.Contains(stoppedIDs, source.NodeID) {
				node.DownSince = since
			}
			remaining[source.NodeID] = &node
		}
	}
	check := new(adminapi.StopCheck)
	var first *routing.Config
	for _, config := range configs {
		if reason := cmp.Or(remaining.describeMissingQuorum(config, stoppedIDs), v.describeMissingSpace(remaining, config)); reason != "" {
			if check.UnsafeCount++; first == nil || config.PartitionID < first.PartitionID { // The system bucket has the lowest ID.
				first, check.Reason = config, adminapi.DescribePartition(config.Name, config.Interval)+" "+reason
			}
		}
	}
	check.IsSafe = check.UnsafeCount == 0
	return check
}

// ListRemainingLinks returns, for each node that is up, the others with which it must form a quorum once stoppedIDs have stopped.
func (v View) ListRemainingLinks(configs []*routing.Config, stoppedIDs []routing.NodeID) map[routing.NodeID][]routing.NodeID {
	links := map[routing.NodeID][]routing.NodeID{}
	for _, config := range configs {
		stopped := config.SelectSources(func(source *routing.Source) bool { return slices.Contains(stoppedIDs, source.NodeID) })
		if stopped == 0 {
			continue
		}
		remaining := config.GetMembers() &^ stopped &^ v.SelectDown(config)
		for index := range remaining.All() {
			for peerIndex := range (remaining &^ routing.NewSet(index)).All() {
				if nodeID, peerID := config.Sources[index].NodeID, config.Sources[peerIndex].NodeID; !slices.Contains(links[nodeID], peerID) {
					links[nodeID] = append(links[nodeID], peerID)
				}
			}
		}
	}
	return links
}

// describeMissingSpace returns why config, which takes uploads in v, would refuse them in remaining, or "".
func (v View) describeMissingSpace(remaining View, config *routing.Config) string {
	full := config.SelectSources(func(source *routing.Source) bool { return v.GetNode(source.NodeID).Report.IsNearlyFull })
	if !config.HasQuorum(v.SelectServing(config)&^full) || config.HasQuorum(remaining.SelectServing(config)&^full) {
		return ""
	}
	var reasons []string
	for index := range (full & remaining.SelectServing(config)).All() {
		reasons = append(reasons, fmt.Sprintf("the disk of %s is nearly full", config.Sources[index].NodeID))
	}
	return "would refuse uploads: " + strings.Join(reasons, "; ")
}

// describeMissingQuorum returns why config may have no quorum in v, in which stoppedIDs are down, or "" if it has one.
func (v View) describeMissingQuorum(config *routing.Config, stoppedIDs []routing.NodeID) string {
	voters := v.SelectServing(config)
	if slices.ContainsFunc(stoppedIDs, func(nodeID routing.NodeID) bool {
		_, hasCopy := v.GetNode(nodeID).Copies[config.PartitionID]
		return hasCopy || config.FindIndex(nodeID) >= 0
	}) {
		for _, source := range config.Sources {
			if version := v.GetNode(source.NodeID).Copies[config.PartitionID].ConfigVersion; version > config.Version {
				return fmt.Sprintf("has config version %d on %s, and the directory still has version %d", version, source.NodeID, config.Version)
			}
		}
		// Every remaining voter may be needed for every request.
		voters &^= v.SelectLagging(config) | v.selectDamaged(config) |
			config.SelectSources(func(source *routing.Source) bool { return !v.GetNode(source.NodeID).Copies[config.PartitionID].IsVoter })
	}
	if config.HasQuorum(voters) {
		if v.isSplitBlocked(config) {
			return "would have no quorum for the keys of its split: " + v.describeSplit(config)
		}
		return ""
	}
	var reasons []string
	for index := range (config.GetMembers() &^ voters).All() {
		switch source := &config.Sources[index]; {
		case slices.Contains(stoppedIDs, source.NodeID):
			reasons = append(reasons, fmt.Sprintf("%s would stop", source.NodeID))
		case v.SelectLagging(config).Contains(index):
			reasons = append(reasons, fmt.Sprintf("%s %s", source.NodeID, v.DescribeLag(config, index)))
		case (v.selectDamaged(config) &^ v.SelectDown(config)).Contains(index):
			reasons = append(reasons, fmt.Sprintf("%s has damaged data that no peer has replaced", source.NodeID))
		default:
			reasons = append(reasons, v.describeNonVoter(config, source))
		}
	}
	return "would have no quorum: " + strings.Join(reasons, "; ")
}
