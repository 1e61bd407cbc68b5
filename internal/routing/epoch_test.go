package routing

import (
	"testing"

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
