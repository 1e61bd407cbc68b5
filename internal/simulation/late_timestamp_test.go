package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
)

// The timestamped tombstone is that of an earlier release's delete, which was interrupted after it had reached one source.
func TestInterruptedWriteOfEarlierReleaseDoesNotUndoLaterWrite(t *testing.T) {
	var expected, actual [16]byte
	runScenario(t, func(s *scenario) {
		interrupted := &object.Entry{Key: testKey, Version: object.Version{Timestamp: 1}, IsTombstone: true}
		require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, replica.Item{Entry: interrupted}))
		s.crashMachines("c")
		expected = s.putOn("a", "b").md5
		s.healCluster()
		stored, err := s.getReplica("a").GetEntry(s.getConfig().Version, testKey)
		require.NoError(s.t, err)
		actual = stored.MD5
		s.putOn("a", "b", "c") // The final reads of the scenario must not show the loss.
	})
	knownbug.ExpectFailure(t, "A write that an earlier release left on one source can undo a later one", func(t require.TestingT) { require.Equal(t, expected, actual) })
}
