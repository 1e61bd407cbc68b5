package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEpochIsInheritedAndRisesWithForcedRecovery(t *testing.T) {
	original, spare := []Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, []Destination{{NodeID: "d"}, {NodeID: "e"}, {NodeID: "f"}}
	config, err := NewConfig(2, "clips", 1, original, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, config.Epoch)

	forced, err := config.ForceRebuild(original[0], original[1:], 0)
	require.NoError(t, err)
	splitting, err := forced.CommitMove(MoveRecord{}).StartSplit("m", spare, 0)
	require.NoError(t, err)
	committed, err := splitting.EnterJointSplit().CommitSplit(MoveRecord{})
	require.NoError(t, err)
	for _, later := range []*Config{forced, splitting.GetChildView(), committed, committed.GetCarriedChild()} {
		require.EqualValues(t, 2, later.Epoch, later)
	}

	encoded, err := committed.MarshalMsg(nil)
	require.NoError(t, err)
	decoded := new(Config)
	_, err = decoded.UnmarshalMsg(encoded)
	require.NoError(t, err)
	require.True(t, decoded.IsEqual(committed))
	decoded.Epoch++
	require.False(t, decoded.IsEqual(committed))
}

func TestLaterForcedRecoveryFromOneConfigHasHigherEpochAndVersion(t *testing.T) {
	const year = 365 * 24 * time.Hour
	nodes, createdAt := []Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	backup, err := NewConfig(2, "clips", 1, nodes, createdAt.UnixNano())
	require.NoError(t, err)
	forceRebuild := func(base *Config, age time.Duration) *Config {
		forced, err := base.ForceRebuild(nodes[0], nodes[1:], createdAt.Add(age).UnixNano())
		require.NoError(t, err)
		require.Greater(t, forced.Epoch, base.Epoch)
		require.Greater(t, forced.Version, base.Version+forcedVersionGap)
		return forced
	}
	for _, age := range []time.Duration{0, 1021 * time.Second, 1022 * time.Second, year, 25 * year} {
		earlier, later := forceRebuild(forceRebuild(backup, age), age+time.Second), forceRebuild(backup, age+2*time.Second)
		require.Greater(t, later.Epoch, earlier.Epoch)
		require.Greater(t, later.Version, earlier.Version+forcedVersionGap/2)
		require.Greater(t, later.GetMinFirstVersion(), max(earlier.GetMinFirstVersion(), later.Version))
		require.Less(t, later.GetMinFirstVersion()+later.Version, uint64(1<<53))
		forceRebuild(later, -year)
	}
}
