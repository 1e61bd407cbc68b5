package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The survivor has the tombstone of the null version's row, but not the chunks of the put that has replaced that version.
func TestNullVersionThatForcedRecoveryRestoresSurvivesNextPut(t *testing.T) {
	var readErr error
	runScenario(t, func(s *scenario) {
		t := s.t
		client := s.newClientVia(time.Second, "a")
		putObject := func(size int) object.Version { // The history would count the write that the recovery gives up as lost.
			added := write{bucket: mainBucket, key: testKey, content: s.contents.createContent(testKey, size, false)}
			entry, inline, err := client.uploadContent(t.Context(), added)
			require.NoError(t, err)
			entry.Key = testKey
			result, err := client.dispatcher.Write(t.Context(), mainBucket, &entry, inline, added.getOptions())
			require.NoError(t, err)
			return result.Version
		}
		null := putObject(100)
		s.changeVersioning(routing.VersioningEnabled)
		s.changeVersioning(routing.VersioningSuspended)
		s.healCluster()
		s.network.rejectMessages(matchReceiver("c"), matchRequests(wire.MethodPutChunk, wire.MethodReplicateChunk))
		s.network.rejectMessages(matchSender("c"), matchRequests(wire.MethodFetchChunk, wire.MethodBackfillChunk))
		putObject(object.MaxInlineSize + 1)
		time.Sleep(time.Second)
		s.loseTwoDisks(false)
		s.network.removeFaults()
		require.NoError(t, s.forceRecovery("c", "d", "e"))
		s.healCluster()

		client = s.newClientVia(time.Second, "c")
		readNullVersion := func() error {
			_, err := client.dispatcher.GetVersion(t.Context(), mainBucket, testKey, wire.VersionSelector{ID: null}, dispatch.GetOptions{})
			return err
		}
		require.NoError(t, readNullVersion())
		s.changeVersioning(routing.VersioningEnabled)
		putObject(100)
		readErr = readNullVersion()
	})
	knownbug.ExpectFailure(t, "A version that a forced recovery brings back can vanish at its key's next put", func(t require.TestingT) {
		require.NoError(t, readErr)
	})
}
