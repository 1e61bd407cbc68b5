package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Only a and b know of the put, so every disk is as after a power cut at the time of their images.
func TestUnwitnessedRollbackOfTwoImagesKeepsTheirWrite(t *testing.T) {
	var readErr error
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		s.isolateMachines("c")
		restoreImages := s.takeBackups("a", "b")
		s.putUnrecordedVersion("a")
		restoreImages()
		s.healCluster()
		s.waitForCondition("a read is not refused", func() bool {
			_, readErr = s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
			return readErr == nil || wire.GetCode(readErr) == wire.CodeNotFound
		})
	})
	knownbug.ExpectFailure(t, "Two restored disk images, or a very recent memory snapshot, can go unnoticed", func(t require.TestingT) {
		require.NoError(t, readErr)
	})
}
