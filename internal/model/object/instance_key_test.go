package object

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInstanceKeyRoundTrips(t *testing.T) {
	expected := Version{Timestamp: 1, OperationID: 2, CASCount: 3}
	instanceKey := FormatInstanceKey("clip/1", expected)
	require.Equal(t, "\xffc/\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x03clip/1", instanceKey)
	key, base, isInstance := ParseInstanceKey(instanceKey)
	require.True(t, isInstance)
	require.Equal(t, "clip/1", key)
	require.Equal(t, expected, base)
	_, _, isInstance = ParseInstanceKey(InstancePrefix + "short")
	require.False(t, isInstance)
}
