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

// The restore keeps the key as it is, and so leaves the instance of the put open.
func TestInterruptedPutDoesNotFollowRestore(t *testing.T) {
	var expected, actual object.Version
	runVersionScenario(t, func(s *scenario) {
		expected = s.addVersion(s.newPut(testKey))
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
		current, err := s.newVersionClient().readVersion(testKey, wire.VersionSelector{})
		require.NoError(s.t, err)
		actual = current.ID
	})
	knownbug.AllowFailure(t, "An interrupted put can take effect after a restore", func(t require.TestingT) {
		require.Equal(t, expected, actual)
	})
}
