package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWatchIsIncompleteUntilItReportsUncommittedValue(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, expected *content, resolution *interceptor) {
		s.blockRounds("a")
		reply := s.runWatchRound("c", new(wire.WatchReply))
		require.False(s.t, reply.IsComplete)
		resolution.releaseMessages()
		c := s.newConsumer("", true)
		require.Equal(s.t, 1, s.catchUpConsumer(c))
		if change := c.latest[testKey]; expected == nil {
			require.Equal(s.t, wire.ChangeDelete, change.Kind)
		} else {
			require.Equal(s.t, expected.md5, change.MD5)
		}
	})
}
