package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestRefusedQuietClientDialsAgainOnlyAfterTheDialInterval(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 3})
		measureGet(t, dispatcher)
		for _, answer := range []scriptedAnswer{refuseWith(wire.CodeOverloaded), {isSilent: true}} {
			cluster.script = answerFrom(answer, "h")
			_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
			require.Error(t, err)
		}
		require.Len(t, countByAddress(cluster.takeRequests(wire.MethodGet)), 1)
		time.Sleep(handshake.HedgeInterval)
		measureGet(t, dispatcher)
	})
}

func TestRefusedHedgeDoesNotFailAForwardedRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.script = func(sent sentRequest) scriptedAnswer {
			if sent.IsRetry {
				return refuseWith(wire.CodeOverloaded)
			}
			return scriptedAnswer{delay: 100 * time.Millisecond}
		}
		_, err := cluster.createDispatcher(Options{LocalAddress: "h"}).Forward(t.Context(), cluster.config, &wire.TokenRequest{Key: "key"}, nil)
		require.NoError(t, err)
		require.Greater(t, len(cluster.takeRequests(wire.MethodToken)), 1)
	})
}
