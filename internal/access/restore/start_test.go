package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestResumeIDBelongsToOneBucket(t *testing.T) {
	origin := &routing.Config{PartitionID: 0x8123456789abcdef, StateVersion: 9}
	promoted := &routing.Config{PartitionID: 0x8fedcba987654321, StateVersion: 9}
	promoted.Settings.Site.Generation = 1
	var started Restore
	require.NoError(t, started.resolveID(origin))
	require.Zero(t, started.GetID())
	started.StateVersion = 7
	for _, id := range []uint64{started.GetID(), 7} { // Release fbce5825 prints only the state version.
		resumed := Restore{ResumeID: id}
		require.NoError(t, resumed.resolveID(origin))
		require.Equal(t, []uint64{7, started.GetID()}, []uint64{resumed.StateVersion, resumed.GetID()})
		require.ErrorContains(t, (&Restore{ResumeID: id}).resolveID(promoted), "another bucket")
	}
	for _, id := range []uint64{started.GetID() + 3, started.GetID() - 7} {
		require.ErrorContains(t, (&Restore{ResumeID: id}).resolveID(origin), "never been started")
	}
}
