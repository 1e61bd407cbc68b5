package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/restore"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// restoreAfterInterruptedPut restores the bucket to now, while only a crashed node holds a later put of testKey. It returns the
// key's current version, or the zero Version, once that node is back.
func (s *scenario) restoreAfterInterruptedPut() object.Version {
	time.Sleep(time.Second)
	job := restore.Restore{Dispatcher: s.newClientVia(stepTimeout, "b").dispatcher, Bucket: mainBucket, At: time.Now()}
	time.Sleep(time.Second)
	s.interruptPut()
	s.changeVersioning(routing.VersioningEnabled)
	job.StateVersion = s.getConfig().StateVersion
	_, err := job.Run(s.t.Context(), func(restore.Counts) {})
	require.NoError(s.t, err)
	s.startMachines("a")
	s.healCluster()
	time.Sleep(observationTime)
	current, err := job.Dispatcher.FindVersion(s.t.Context(), mainBucket, testKey, wire.VersionSelector{})
	require.NoError(s.t, err)
	return current.Entry.Version
}

func TestInterruptedPutDoesNotFollowRestore(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		expected := s.addVersion(s.newPut(testKey))
		require.Equal(s.t, expected, s.restoreAfterInterruptedPut())
		s.requireVersions(expected)
	})
}

// No quorum knows the key, so the restore leaves the instance of the put open.
func TestInterruptedPutOfNewKeyDoesNotFollowRestore(t *testing.T) {
	var actual object.Version
	runVersionScenario(t, func(s *scenario) { actual = s.restoreAfterInterruptedPut() })
	knownbug.AllowFailure(t, "An interrupted put can take effect after a restore", func(t require.TestingT) {
		require.Zero(t, actual)
	})
}

func TestRestoreRewritesNoKeptKeyWithoutInterruptedPut(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		f.putText("key", "old")
		expected := f.putText("key", "good")
		f.selectTime()
		f.startRestore()
		_, err := f.runRestore()
		require.NoError(s.t, err)
		current, err := f.job.Dispatcher.FindVersion(s.t.Context(), mainBucket, "key", wire.VersionSelector{})
		require.NoError(s.t, err)
		require.Equal(s.t, expected.ID, current.HeadVersion)
	})
}
