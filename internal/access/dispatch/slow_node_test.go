package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestQuietClientDoesNotWaitAtANodeThatRefusesItsPing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 3})
		measureGet(t, dispatcher)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			if sent.Method == wire.MethodPing {
				return refuseWith(wire.CodeUnavailable)
			}
			return scriptedAnswer{isSilent: sent.address == "h"}
		}
		require.Less(t, measureGet(t, dispatcher), maxLiveNodeWait/10)
	})
}
