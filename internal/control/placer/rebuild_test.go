package placer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestDrainReplacesDestinationOfForcedRecovery(t *testing.T) {
	f := newFixture(t, 9, 2)
	partitionID := f.addBuckets(1, "n0", "n1", "n2")
	forced, err := f.configs[partitionID].ForceRebuild(f.nodes["n0"].Destination, []routing.Destination{f.nodes["n4"].Destination, f.nodes["n5"].Destination}, 1)
	require.NoError(t, err)
	f.configs[partitionID], f.view["n4"].Copies[partitionID] = forced, f.view["n0"].Copies[partitionID]
	f.view["n5"].DownSince = time.Now().Add(-time.Minute)
	require.NotNil(t, f.runPass()[0].FindSource("n5"))

	f.updateDrain(adminapi.DrainRequest{NodeID: "n5"})
	rebuilding := f.runPass()[0]
	require.Nil(t, rebuilding.FindSource("n5"))
	require.Equal(t, 2, rebuilding.SelectStates(routing.StateJoining).Count())
}
