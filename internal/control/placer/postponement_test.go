package placer_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// startDrainMove returns a cluster whose only bucket is moving off n0.
func startDrainMove(t *testing.T, at time.Time) *fixture {
	f := newFixture(t, 6, 2)
	f.addBuckets(1, "n0", "n1", "n2")
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: at})
	require.Len(t, f.runPass(), 1)
	return f
}

func TestImmediateDrainCanBePostponed(t *testing.T) {
	f, at := startDrainMove(t, time.Time{}), time.Now().Add(9*time.Hour)
	f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: at})
	require.Equal(t, at.UnixNano(), f.runPass()[0].Move.ScheduledAt)
}

func TestRepetitionCompletesAFailedPostponement(t *testing.T) {
	f, request := startDrainMove(t, time.Now().Add(time.Hour)), adminapi.DrainRequest{NodeID: "n0", At: time.Now().Add(9 * time.Hour)}
	failing := f.options
	failing.Propose = func(context.Context, routing.PartitionID, func(*routing.Config) (*routing.Config, error)) (*routing.Config, error) {
		return nil, errors.New("no quorum")
	}
	require.Error(t, placer.New(failing).UpdateDrain(t.Context(), &request))
	f.updateDrain(request)
	require.Equal(t, request.At.UnixNano(), f.runPass()[0].Move.ScheduledAt)
}

func TestPostponedDrainDelaysNoRepair(t *testing.T) {
	for _, deadID := range []routing.NodeID{"n0", "n1"} {
		f := startDrainMove(t, time.Time{})
		expected := f.listMoving()
		f.view[deadID].DownSince = time.Now().Add(-deadTimeout)
		f.updateDrain(adminapi.DrainRequest{NodeID: "n0", At: time.Now().Add(9 * time.Hour)})
		require.Equal(t, expected, f.listMoving(), "node %s is dead", deadID)
	}
}

func TestImmediateRebalanceCanBePostponed(t *testing.T) {
	f, at := newFixture(t, 4, 1), time.Now().Add(9*time.Hour).UnixNano()
	f.addBuckets(8, "n0", "n1", "n2")
	_, err := f.StartRebalance(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, f.runPass(), 1)
	_, err = f.StartRebalance(t.Context(), at)
	require.NoError(t, err)
	require.Equal(t, at, f.runPass()[0].Move.ScheduledAt)
}
