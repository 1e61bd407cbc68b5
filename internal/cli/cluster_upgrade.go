package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
)

func newUpgradeCommand() *cobra.Command {
	return newGroupCommand("upgrade", "Finish a rolling upgrade",
		newAdminCommand("finalize", "Turn on the formats of the new build, after which no node can roll back", finalizeUpgrade))
}

func finalizeUpgrade(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	reply, err := admin.FinalizeUpgrade(cmd.Context())
	switch {
	case err != nil:
		return err
	case reply.ClusterVersion == reply.PreviousVersion:
		return printConfirmation(cmd, reply, "the cluster version is already %d", reply.ClusterVersion)
	}
	return printConfirmation(cmd, reply, "raised the cluster version from %d to %d", reply.PreviousVersion, reply.ClusterVersion)
}

// describeClusterVersion adds the nodes' ranges to the cluster version while one of them differs from it.
func describeClusterVersion(status *adminapi.Status) string {
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[describeVersions(node.Versions)]++
	}
	description := fmt.Sprint(status.ClusterVersion)
	if nodeCounts[description] == len(status.Nodes) {
		return description
	}
	var groups []string
	for _, versions := range slices.Sorted(maps.Keys(nodeCounts)) {
		groups = append(groups, fmt.Sprintf("%s on %s", versions, formatCount(nodeCounts[versions], "node")))
	}
	return fmt.Sprintf("%s (supported: %s)", description, strings.Join(groups, ", "))
}

func describeVersions(versions version.Range) string {
	if versions.Max == 0 {
		return "unknown"
	}
	return versions.String()
}
