package demo

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkloadFollowsTheMainJobAndTheMachine(t *testing.T) {
	small, err := CreateWorkload(1)
	require.NoError(t, err)
	large, err := CreateWorkload(256)
	require.NoError(t, err)
	require.NoError(t, small.Validate())
	require.Less(t, small.Rate, large.Rate)
	require.Less(t, small.Buckets[1].ObjectCount, large.Buckets[1].ObjectCount)

	clientCount, staleCount := 0, 0.0
	for _, group := range small.Clients {
		clientCount, staleCount = clientCount+group.Count, staleCount+group.StaleFraction*float64(group.Count)
	}
	require.Equal(t, 80*small.Cluster.NodeCount, clientCount)
	require.InDelta(t, 0.3, staleCount/float64(clientCount), 0.005)
	mix := small.Mix
	require.InDelta(t, 94, mix.Get+mix.RecentGet+mix.RangeGet+mix.List, 1e-9)
	require.InDelta(t, 6, mix.Upload+mix.Overwrite+mix.Conditional+mix.Delete, 1e-9)
}
