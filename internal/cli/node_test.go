package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestRepeatedDrainKeepsItsScheduleUnlessAtIsGiven(t *testing.T) {
	t.Parallel()
	_, r := startLocalCluster(t, 4)
	scheduledAt := requireJSON[adminapi.DrainProgress](r, "node", "drain", "node-1", "--at=+5h", "--no-wait").At
	require.NotZero(t, scheduledAt)
	require.Equal(t, scheduledAt, requireJSON[adminapi.DrainProgress](r, "node", "drain", "node-1", "--no-wait").At)
	require.Zero(t, requireJSON[adminapi.DrainProgress](r, "node", "drain", "node-1", "--at=now", "--no-wait").At)
}
