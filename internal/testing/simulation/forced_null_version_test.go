package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The survivor has the tombstone of the null version's row, but not the chunks of the put that has replaced that version.
func TestNullVersionThatForcedRecoveryRestoresSurvivesNextPut(t *testing.T) {
	runScenario(t, func(s *scenario) {
		t := s.t
		client := s.newClientVia(time.Second, "a")
		putObject := func(size int) { // The history would count the write that the recovery gives up as lost.
			added := write{bucket: mainBucket, key: testKey, content: s.contents.createContent(testKey, size, false)}
			entry, inline, err := client.uploadContent(t.Context(), added)
			require.NoError(t, err)
			entry.Key = testKey
			_, err = client.dispatcher.Write(t.Context(), mainBucket, &entry, inline, added.getOptions())
			require.NoError(t, err)
		}
		putObject(100)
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
		readNullVersion := func() []byte {
			found, err := client.dispatcher.GetVersion(t.Context(), mainBucket, testKey, wire.VersionSelector{IsNull: true}, dispatch.GetOptions{})
			require.NoError(t, err)
			return found.Body
		}
		expected := readNullVersion()
		require.Len(t, expected, 100)
		s.changeVersioning(routing.VersioningEnabled)
		putObject(100)
		require.Equal(t, expected, readNullVersion())
	})
}
