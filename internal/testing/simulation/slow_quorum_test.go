package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

// Every quorum includes a source whose fsync takes 1 to 2 s of virtual time. One fits into dispatch.DefaultTimeout, and three do not.
func TestWriteSucceedsWithTwoSlowDisks(t *testing.T) {
	const maxSyncLatency = 2 * time.Second
	runScenario(t, func(s *scenario) {
		for _, name := range []string{"b", "c"} {
			s.getMachine(name).diskFaults.extraLatency.Store(int64(maxSyncLatency))
		}
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout, "a").writeObject(s.newBlindPut()))
		require.NoError(s.t, s.newClientVia(time.Minute, "a").writeObject(s.newPut("control")), "write with a timeout of one minute")
		s.healCluster()
	})
}
