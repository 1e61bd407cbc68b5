package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestRemovedIDAndLoopbackAddressAreDiagnosed(t *testing.T) {
	nodes := []*directory.NodeRecord{
		{Destination: routing.Destination{NodeID: "loopback", Address: "127.0.0.1:7400"}},
		{Destination: routing.Destination{NodeID: "remote", Address: "192.0.2.1:7400"}},
		{Destination: routing.Destination{NodeID: "removed", Address: "192.0.2.2:7400"}, IsRemoved: true},
	}
	require.Empty(t, diagnoseRegistration("remote", nodes))
	require.Empty(t, diagnoseRegistration("loopback", nodes[:1]))
	require.Contains(t, diagnoseRegistration("loopback", nodes), "set --address")
	require.Contains(t, diagnoseRegistration("removed", nodes), "another --id")
}
