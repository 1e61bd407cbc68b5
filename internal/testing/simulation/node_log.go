package simulation

import (
	"bytes"

	"github.com/reelhouse/reelstore/internal/control/reconfig"
)

// nodeLog passes the nodes' log lines to the trace. A removed source that reports another branch is a violation.
type nodeLog struct{ cluster *cluster }

func (l nodeLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(reconfig.ForkMessage)) {
		l.cluster.monitor.reportViolation("a config has forked: %s", string(line))
	}
	return l.cluster.trace.Write(line)
}
