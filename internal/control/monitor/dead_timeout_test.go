package monitor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestOneFailedPollDeclaresNobodyDead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const deadTimeout = 3 * time.Second
		cluster := newFakeCluster(t, 6)
		collector, slow := cluster.nodes[0].collector, cluster.nodes[5]
		cluster.runLeaders(10 * time.Second)
		slow.isSilent = true
		cluster.runLeaders(4 * time.Second) // The second poll is outstanding.
		view := collector.GetView()[slow.NodeID]
		require.True(t, view.IsDown())
		require.GreaterOrEqual(t, time.Since(view.DownSince), deadTimeout)
		require.False(t, view.IsDownFor(deadTimeout))
		cluster.runLeaders(3 * time.Second)
		require.True(t, collector.GetView()[slow.NodeID].IsDownFor(deadTimeout))
	})
}
