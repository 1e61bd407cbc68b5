package simulation

import (
	"bytes"
	"slices"

	"github.com/reelhouse/reelstore/internal/control/reconfig"
)

var forkMessages = []string{reconfig.ForkRepairMessage, reconfig.ConfigForkMessage, reconfig.BranchMergeMessage}

// nodeLog passes the nodes' log lines to the trace. The repair of a forked key or config is a violation unless a mark has been
// restored, because it would hide a fork from the final comparison of the copies.
type nodeLog struct{ cluster *cluster }

func (l nodeLog) Write(line []byte) (int, error) {
	if slices.ContainsFunc(forkMessages, func(message string) bool { return bytes.Contains(line, []byte(message)) }) &&
		!slices.ContainsFunc(l.cluster.machines, func(host *machine) bool { return host.hasRunWithRestoredMark.Load() }) {
		l.cluster.monitor.reportViolation("a key or a config has forked without the restore of a mark: %s", string(line))
	}
	return l.cluster.trace.Write(line)
}
