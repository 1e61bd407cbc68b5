package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSystemConfigWithoutClusterIDIsIdentifiedByItsCreation(t *testing.T) {
	destinations := []Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}
	const createdAt = 1_790_000_000_000_000_000
	first, err := NewConfig(SystemBucketID, SystemBucketName, 1, destinations, createdAt)
	require.NoError(t, err)
	second, err := NewConfig(SystemBucketID, SystemBucketName, 1, destinations, createdAt+1)
	require.NoError(t, err)
	require.NotEqual(t, first.GetClusterID(), second.GetClusterID())

	forced, err := first.ForceRebuild(destinations[0], []Destination{{NodeID: "d"}, {NodeID: "e"}}, 2*createdAt)
	require.NoError(t, err)
	require.Equal(t, first.GetClusterID(), forced.GetClusterID())
}
