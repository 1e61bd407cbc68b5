package rpc

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/version"
)

// peerProtocolVersion is a version that every node of this build speaks at its first start.
const peerProtocolVersion = version.MinCluster

func TestServerChoosesTheHighestCommonVersion(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{IsPlaintext: true})
	for _, isNode := range []bool{false, true} {
		local := getLocalVersions(isNode, nil)
		for offered, expected := range map[version.Range]greeting{
			local:                                    {Version: local.Max},
			{Min: local.Min - 2, Max: local.Min}:     {Version: local.Min},
			{Min: local.Max, Max: local.Max + 2}:     {Version: local.Max},
			{Min: local.Min - 2, Max: local.Min - 1}: {Version: local.Min, Status: statusUnsupportedVersion},
			{Min: local.Max + 1, Max: local.Max + 2}: {Version: local.Max, Status: statusUnsupportedVersion},
		} {
			conn, err := DialTCP(t.Context(), server.address)
			require.NoError(t, err)
			sent, received := preamble{Magic: getMagic()}, greeting{}
			sent.offerVersions(isNode, offered)
			require.NoError(t, binary.Write(conn, binary.BigEndian, sent))
			require.NoError(t, binary.Read(conn, binary.BigEndian, &received))
			require.NoError(t, conn.Close())
			assert.Equal(t, expected, greeting{Version: received.Version, Status: received.Status}, "isNode %t, offered %s", isNode, offered)
			assert.Equal(t, expected.Status == statusAccepted, received.checkCompatibility(offered) == nil)
		}
	}
}

func TestCallerRefusesAVersionThatItHasNotOffered(t *testing.T) {
	received := greeting{Magic: getMagic(), Version: peerProtocolVersion}
	require.EqualError(t, received.checkCompatibility(version.Range{Min: 200, Max: 201}),
		fmt.Sprintf("the server speaks protocol version %d, and this program version 200-201: upgrade the server", peerProtocolVersion))
}
