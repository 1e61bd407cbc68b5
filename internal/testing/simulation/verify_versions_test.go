package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func (s *scenario) newAdminWithRight(right adminapi.Right) *adminapi.Client {
	principal := rpc.Principal{AccessKey: s.createKey(mainBucket, right).AccessKey}
	return adminapi.NewClient(&endpoint{network: s.network, name: "operator", principal: principal}, []string{"e"})
}

func TestReaderVerifiesOnlyBucketWithoutVersions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putOn("a", "b", "c")
		s.healCluster()
		result, err := s.newAdminWithRight(adminapi.RightRead).VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.True(s.t, result.IsMatch, "%+v", result)
	})
	runVersionScenario(t, func(s *scenario) {
		s.healCluster()
		result, err := s.newAdminWithRight(adminapi.RightRead).VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.False(s.t, result.IsMatch)
		require.Contains(s.t, result.Copies[0].Error, "needs the admin right")
	})
}

func TestVerificationComparesMarkersAndNoncurrentVersions(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		admin := s.newAdminWithRight(adminapi.RightAdmin)
		values := s.network.rejectMessages(matchValues(), matchReceiver("c"), matchBucket(s.partitionID))
		f.job.Dispatcher = s.newClientVia(stepTimeout, "a").dispatcher
		f.putText("key", "noncurrent")
		f.deleteKey("key")
		result, err := admin.VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.Len(s.t, result.Differences, 2)
		require.Equal(s.t, []string{"key", "key"}, []string{result.Differences[0].Key, result.Differences[1].Key})
		require.Contains(s.t, result.Differences[0].Copies["a"], "deleted")
		require.Equal(s.t, "noncurrent version: absent", result.Differences[1].Copies["c"])

		values.releaseMessages()
		s.healCluster()
		result, err = admin.VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.True(s.t, result.IsMatch, "%+v", result)
		require.Equal(s.t, adminapi.VerifiedCopy{NodeID: "a"}, result.Copies[0])
	})
}
