package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Each further tombstone would cost a concurrent put one of its four probes.
func TestConcurrentDeletesOfAbsentKeyShareTombstone(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deleteAbsentKey := func(beforeStore func() error) (object.Version, error) {
			result, err := s.newClientVia(commandTimeout).dispatcher.Write(s.t.Context(), mainBucket, &object.Entry{Key: "absent", IsTombstone: true}, nil,
				dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}, MayShareTombstone: true, BeforeStore: beforeStore})
			return result.Version, err
		}
		earlier, err := deleteAbsentKey(nil)
		require.NoError(s.t, err)
		var winner object.Version
		loser, err := deleteAbsentKey(func() (err error) {
			if winner.IsZero() {
				winner, err = deleteAbsentKey(nil)
			}
			return err
		})
		require.NoError(s.t, err)
		require.True(s.t, earlier.IsBelow(winner), "a delete shared a tombstone that preceded it")
		require.Equal(s.t, winner, loser)

		_, err = deleteAbsentKey(func() error { return s.newClientVia(commandTimeout).writeObject(s.newPut("absent")) })
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
	})
}
