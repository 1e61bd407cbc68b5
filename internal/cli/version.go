package cli

import (
	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/base/version"
)

func newVersionCommand() *cobra.Command {
	return newCommand("version", "Print the version", func(cmd *cobra.Command, _ []string) error {
		info := version.GetInfo()
		return printMessage(cmd, info, "reelstore %s (%s, %s, cluster version %s)", info.Version, info.GoVersion, info.Platform, info.ClusterVersions)
	})
}
