package wire

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestOnlyTheRecipientRunsACall(t *testing.T) {
	mux, runCount := &Mux{Identity: NewIdentity("a")}, 0
	Register(mux, MethodProbe, func(context.Context, *rpc.Call, *Fence) (Reply, error) {
		runCount++
		return Reply{}, nil
	})
	mux.RegisterNonBlocking(MethodProbe, func(*rpc.Call, func(*rpc.Call)) bool { return true })
	for index, step := range []struct {
		clusterID         uint32
		nodeID            routing.NodeID
		isRun             bool
		expectedClusterID uint32
	}{
		{2, "b", false, 0}, {2, "", true, 0}, {0, "a", true, 0},
		{1, "a", true, 1},
		{2, "a", false, 1}, {2, "", false, 1}, {1, "b", false, 1}, {0, "b", false, 1}, {1, "", true, 1}, {0, "", true, 1},
	} {
		runCount = 0
		call := &rpc.Call{Principal: rpc.Principal{IsPeer: true}, ReceivedAt: time.Now(), Request: rpc.Request{Method: MethodProbe,
			Header: Encode(new(Fence)), Timeout: time.Minute, Recipient: rpc.Recipient{ClusterID: step.clusterID, NodeHash: HashNodeID(step.nodeID)}},
			Respond: func(response rpc.Response) { require.Equal(t, !step.isRun, IsMisdirected(response), "step %d", index) }}
		require.Equal(t, step.isRun, mux.TryServeCall(call, nil), "step %d", index)
		mux.ServeCall(t.Context(), call)
		require.Equal(t, step.isRun, runCount == 1, "step %d", index)
		require.Equal(t, step.expectedClusterID, mux.Identity.GetClusterID(), "step %d", index)
	}
}

func TestNodeFollowsOnlyChainsOfItsInvitations(t *testing.T) {
	for clusterID, isMember := range map[uint32]bool{1: false, 2: true, 3: true, 4: true, 5: false, 6: false, 7: false} {
		identity := NewIdentity("a")
		identity.JoinCluster(2)
		identity.SetInvitations([]Invitation{{3, 4}, {1, 2}, {2, 3}, {1, 5}, {6, 7}})
		require.Equal(t, isMember, identity.JoinCluster(clusterID), "cluster %d", clusterID)
	}
}
