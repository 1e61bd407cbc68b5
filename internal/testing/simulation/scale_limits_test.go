package simulation

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The source's disk reads a row in 12 ms, so the second half of the refill takes over a minute.
func TestInterruptedRefillContinuesAndEndsWithinAMinute(t *testing.T) {
	if testing.Short() {
		t.Skip("slow with -race")
	}
	const rowCount = 14000
	var remainingDuration time.Duration
	runScenario(t, func(s *scenario) {
		s.addTombstones("old", rowCount, "a", "b", "c")
		var fetchedCount atomic.Int64
		getDelay := newSerialDisk(12 * time.Millisecond)
		s.delayMessages(func(m *message) time.Duration {
			fetchedCount.Add(int64(len(m.decodeRequest().(*wire.FetchRequest).Keys)))
			return getDelay(m)
		}, matchFetchReplies, matchReceiver("b"))
		s.getMachine("b").wipeDisk()
		s.startMachines("b")
		require.NoError(s.t, waitUntil(5*time.Minute, func() error {
			if local := s.getReplica("b"); local == nil || local.GetSummary().Head < rowCount/2 {
				return errors.New("b holds less than half of the rows")
			}
			return nil
		}))
		s.crashMachines("b")
		fetchedCount.Store(0)
		healedAt := time.Now()
		s.startMachines("b")
		require.NoError(s.t, waitUntil(5*time.Minute, func() error { return s.getMachine("b").checkVoter(s.getConfig()) }))
		remainingDuration = time.Since(healedAt)
		require.Less(s.t, fetchedCount.Load(), int64(rowCount*3/4), "rows fetched after the crash")
	})
	knownbug.ExpectFailure(t, "The refill of a large bucket can take over 60 s after a fault", func(t require.TestingT) {
		require.Less(t, remainingDuration, time.Minute)
	})
}
