package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersOfALargeClusterDoNotCrowdANode(t *testing.T) {
	const clientCount, peerCount, limit = 1300, 899, 16_000
	require.False(t, isCrowded(clientCount+peerCount, peerCount, limit))
	require.True(t, isCrowded(crowdedClientCount+peerCount, peerCount, limit))
	require.True(t, isCrowded(clientCount+peerCount, peerCount, limit/2), "peers take descriptors too")
}
