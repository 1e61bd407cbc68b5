package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWriteAtASourceThatTheQuorumNeedsIsHedgedOnlyAfterASilence(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hints = &wire.Hints{SilentNodes: []wire.SilenceReport{{Address: "a"}}}
		dispatcher := cluster.createDispatcher(Options{})
		dispatcher.AdvanceConfig(cluster.config)
		for _, address := range []string{"b", "c"} {
			dispatcher.options.Transport.(*connection).Connect(address)
		}
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		cluster.takeRequests(wire.MethodToken)
		cluster.script = answerFrom(scriptedAnswer{delay: 3 * forbiddenHedgeDelay}, "b", "c")
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		require.Len(t, cluster.requests, 2, "expected one token request and one put")

		cluster.takeRequests(wire.MethodToken)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			return scriptedAnswer{isSilent: sent.address == cluster.requests[0].address}
		}
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		require.Len(t, cluster.takeRequests(wire.MethodToken), 2)
	})
}
