package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestVerificationComparesMarkersAndNoncurrentVersions(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		principal := rpc.Principal{AccessKey: s.createKey(mainBucket, adminapi.RightRead).AccessKey}
		reader := adminapi.NewClient(&endpoint{network: s.network, name: "reader", principal: principal}, []string{"e"})
		values := s.network.rejectMessages(matchValues(), matchReceiver("c"), matchBucket(s.partitionID))
		f.job.Dispatcher = s.newClientVia(stepTimeout, "a").dispatcher
		f.putText("key", "noncurrent")
		f.deleteKey("key")
		result, err := reader.VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.Len(s.t, result.Differences, 2)
		require.Equal(s.t, []string{"key", "key"}, []string{result.Differences[0].Key, result.Differences[1].Key})
		require.Contains(s.t, result.Differences[0].Copies["a"], "deleted")
		require.Equal(s.t, "noncurrent version: absent", result.Differences[1].Copies["c"])

		values.releaseMessages()
		s.healCluster()
		result, err = reader.VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.True(s.t, result.IsMatch, "%+v", result)
		require.Equal(s.t, adminapi.VerifiedCopy{NodeID: "a"}, result.Copies[0])
	})
}
