package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// readBatchVia sends query to coordinator, together with one for an absent key.
func (s *scenario) readBatchVia(coordinator string, query wire.BatchQuery) (wire.BatchAnswer, error) {
	config := s.getReplica(coordinator).GetConfig()
	result, err := s.newClientVia(time.Second, coordinator).dispatcher.GetBatch(s.t.Context(), config, []wire.BatchQuery{query, {Key: "absent"}}, false)
	if err != nil {
		return wire.BatchAnswer{}, err
	}
	require.Equal(s.t, wire.BatchNotFound, result.Answers[1].Outcome)
	return result.Answers[0], nil
}

// R4: a has missed an acknowledged overwrite, and still holds the version that a cache node names.
func TestBatchConfirmsOnlyWhatAQuorumHolds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		older := s.putOn("a", "b", "c")
		answer, err := s.readBatchVia("a", wire.BatchQuery{Key: testKey})
		require.NoError(s.t, err)
		require.Equal(s.t, older.md5, answer.Entry.MD5)
		query := wire.BatchQuery{Key: testKey, CachedVersion: answer.Entry.Version}
		answer, err = s.readBatchVia("a", query)
		require.NoError(s.t, err)
		require.Equal(s.t, wire.BatchUnchanged, answer.Outcome)

		newer := s.putOn("b", "c")
		answer, err = s.readBatchVia("a", query)
		require.NoError(s.t, err)
		require.Equal(s.t, wire.BatchDeferred, answer.Outcome)
		isolation := s.isolateMachines("a")
		_, err = s.readBatchVia("a", query)
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
		isolation.releaseMessages()

		query.MustResolve = true
		answer, err = s.readBatchVia("a", query)
		require.NoError(s.t, err)
		require.Equal(s.t, newer.md5, answer.Entry.MD5)
	})
}
