package monitor

import (
	"cmp"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// ListDownSources returns the nodes of the sources of config and of its split that do not answer.
func (v View) ListDownSources(config *routing.Config) (nodeIDs []routing.NodeID) {
	config = cmp.Or(config.GetChildView(), config)
	for index := range v.SelectDown(config).All() {
		nodeIDs = append(nodeIDs, config.Sources[index].NodeID)
	}
	return nodeIDs
}

// HasLostSurvivor reports whether config is an unfinished rebuild whose survivor is down or has lost its disk.
func (v View) HasLostSurvivor(config *routing.Config) bool {
	node := v.GetNode(config.Move.From)
	report, hasCopy := node.Copies[config.PartitionID]
	return config.IsRebuilding() && (node.IsDown() || !hasCopy || report.IsLost)
}

// formatForceCommand returns the command that states the loss of a forced recovery of config, if no node that is down returns.
func (v View) formatForceCommand(config *routing.Config) string {
	request := adminapi.ForceRecoverRequest{Name: config.Name, Destroyed: v.ListDownSources(config)}
	if config.PartitionID == routing.SystemBucketID || v.HasLostSurvivor(config) {
		for nodeID, node := range v {
			if node.IsDown() {
				request.Destroyed = append(request.Destroyed, nodeID)
			}
		}
	}
	return request.FormatCommand()
}
