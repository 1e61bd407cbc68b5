package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The coordinator a accepts a conditional write, and never learns that another has won on b and c.
func TestForcedRecoveryDropsRefusedValue(t *testing.T) {
	var isStored bool
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		const key = "contended"
		writeVia := func(name, body string, beforeStore func() error) error {
			entry := dispatch.DescribeInlineBody([]byte(body))
			entry.Key = key
			options := dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}, BeforeStore: beforeStore}
			_, err := s.getMachine(name).getNode().Dispatcher.Write(s.t.Context(), mainBucket, &entry, []byte(body), options)
			return err
		}
		err := writeVia("a", "refused", func() error {
			s.network.dropMessages(matchSender("b", "c"), matchReceiver("a"), func(m *message) bool {
				return m.request.Method != wire.MethodPut && m.request.Method != wire.MethodToken
			})
			return writeVia("b", "winner", nil)
		})
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		s.crashMachines("b", "c")
		time.Sleep(time.Second)
		require.NoError(s.t, s.forceRecovery("a", "d", "e"))
		stored, err := s.getReplica("a").GetEntry(s.getReplica("a").GetConfig().Version, key)
		require.NoError(s.t, err)
		isStored = stored.IsLive()
	})
	knownbug.ExpectFailure(t, "A refused conditional write can appear after a forced recovery", func(t require.TestingT) { require.False(t, isStored) })
}
