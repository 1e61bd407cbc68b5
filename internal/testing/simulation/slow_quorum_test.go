package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/tools/history"
)

// Every quorum includes a source whose fsync takes 1.4 s of virtual time. The write's own fsync and one in progress fit into
// dispatch.DefaultTimeout, and three do not.
func TestWriteSucceedsWithTwoSlowDisks(t *testing.T) {
	const syncLatency = 1400 * time.Millisecond
	runScenario(t, func(s *scenario) {
		for _, name := range []string{"b", "c"} {
			s.getMachine(name).diskFaults.syncLatency.Store(int64(syncLatency))
		}
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout, "a").writeObject(s.newBlindPut()))
		require.NoError(s.t, s.newClientVia(time.Minute, "a").writeObject(s.newPut("control")), "write with a timeout of one minute")
		s.healCluster()
	})
}

// Each write may wait for the fsync in progress, and then for its own.
func TestConcurrentWritesSucceedWith900MillisecondsPerFsync(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).diskFaults.syncLatency.Store(int64(900 * time.Millisecond))
		}
		var waits []func() error
		for _, key := range objectKeys {
			writer, put, overwrite := s.newClientVia(dispatch.DefaultTimeout), s.newPut(key), s.newPut(key)
			overwrite.condition, overwrite.expected = history.IfValue, put.content
			waits = append(waits, startCall(func() error {
				return errors.Join(writer.writeObject(put), writer.writeObject(overwrite), writer.writeObject(write{bucket: mainBucket, key: key}))
			}))
			time.Sleep(100 * time.Millisecond)
		}
		for _, wait := range waits {
			require.NoError(s.t, wait())
		}
	})
}
