package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Every quorum includes a source whose fsync takes 1 to 2 s of virtual time. One fits into dispatch.DefaultTimeout, and three do not.
func TestWriteSucceedsWithTwoSlowDisks(t *testing.T) {
	const maxSyncLatency = 2 * time.Second
	var writeErr error
	runScenario(t, func(s *scenario) {
		for _, name := range []string{"b", "c"} {
			s.getMachine(name).diskFaults.extraLatency.Store(int64(maxSyncLatency))
		}
		if writeErr = s.newClientVia(dispatch.DefaultTimeout, "a").writeObject(s.newBlindPut()); writeErr != nil {
			require.Contains(s.t, []wire.Code{wire.CodeOutcomeUnknown, wire.CodeUnavailable}, wire.GetCode(writeErr), "write error: %v", writeErr)
		}
		require.NoError(s.t, s.newClientVia(time.Minute, "a").writeObject(s.newPut("control")), "write with a timeout of one minute")
		s.healCluster()
	})
	knownbug.ExpectFailure(t, "Writes time out while two sources have very slow disks", func(t require.TestingT) { require.NoError(t, writeErr) })
}
