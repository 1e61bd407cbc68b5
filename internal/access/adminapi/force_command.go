package adminapi

import (
	"slices"
	"strings"
)

// FormatCommand returns the command line of the request without --yes, which only states what may be lost.
func (r *ForceRecoverRequest) FormatCommand() string {
	command := "reelstore bucket force-recover " + r.Name
	if r.Survivor != "" {
		command += " --survivor " + string(r.Survivor)
	}
	var destroyed []string
	for _, nodeID := range r.Destroyed {
		destroyed = append(destroyed, string(nodeID))
	}
	if slices.Sort(destroyed); len(destroyed) > 0 {
		command += " --destroyed " + strings.Join(slices.Compact(destroyed), ",")
	}
	return command
}
