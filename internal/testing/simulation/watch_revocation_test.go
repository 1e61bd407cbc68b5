package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWatchRoundDeliversNothingAfterRevocation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.createKey(mainBucket, adminapi.RightRead)
		watcher := s.newClientAs(dispatch.Options{}, rpc.Principal{AccessKey: key.AccessKey})
		pages := s.network.holdMessages(matchRequests(wire.MethodChangePage), matchBucket(s.partitionID))
		waitForRound := startCall(func() error {
			_, err := watcher.dispatcher.ReadChanges(s.t.Context(), mainBucket, wire.WatchRequest{})
			return err
		})
		s.waitForCapture(pages)
		require.NoError(s.t, s.newAdminVia("e").RevokeKey(s.t.Context(), key.AccessKey))
		pages.releaseMessages()
		require.Equal(s.t, wire.CodeDenied, wire.GetCode(waitForRound()))
	})
}
