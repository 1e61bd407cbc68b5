package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R13: the survivor is restored to before a revocation and a creation, and the other nodes need 2 s to write them back.
func TestReadsOfForcedSystemBucketIncludeEntriesOfReachableNodes(t *testing.T) {
	for name, check := range map[string]func(s *scenario, survivor *directory.Directory, revokedKey string, created *routing.Config){
		"key": func(s *scenario, survivor *directory.Directory, revokedKey string, _ *routing.Config) {
			key, err := survivor.LookupAccessKey(s.t.Context(), revokedKey)
			require.NoError(s.t, err)
			require.Nil(s.t, key)
		},
		"name": func(s *scenario, survivor *directory.Directory, _ string, created *routing.Config) {
			_, err := survivor.LookupName(s.t.Context(), created.Name)
			require.NoError(s.t, err)
		},
		"config": func(s *scenario, survivor *directory.Directory, _ string, created *routing.Config) {
			config, err := survivor.ReadConfig(s.t.Context(), created.PartitionID)
			require.NoError(s.t, err)
			require.NotNil(s.t, config)
		},
		"refresh": func(s *scenario, survivor *directory.Directory, revokedKey string, _ *routing.Config) {
			require.NoError(s.t, survivor.Refresh(s.t.Context()))
			_, isFound := survivor.AccessKeys.Get(revokedKey)
			require.False(s.t, isFound)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				revokedKey := s.createCopiedKey("h")
				restore := s.takeFileBackups("h")
				require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
				var created *routing.Config
				s.loseDirectoryWrites(func() {
					var err error
					created, err = s.createBucket("a", lostBucket, []string{"a", "b", "c"})
					require.NoError(s.t, err)
					restore("h")
				})
				scans := s.network.rejectMessages(matchRequests(wire.MethodScan), matchSender("a", "b", "c", "d", "e"))
				s.forceSystemRecovery()
				time.AfterFunc(2*time.Second, scans.releaseMessages)
				check(s, s.getMachine("h").getNode().Directory, revokedKey, created)
			})
		})
	}
}

func TestBucketIsNotReportedMissingWhileItsNodesAreDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseBucketName()
		time.Sleep(nameChangeDelay)
		survivor := s.getMachine("h").getNode().Directory
		_, err := survivor.LookupName(s.t.Context(), lostBucket)
		require.ErrorContains(s.t, err, "nodes [a b c] have not restored the directory")
		s.markDraining("a", "b", "c")
		_, err = survivor.LookupName(s.t.Context(), lostBucket)
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err), "%v", err)
	})
}

// The survivor knows only the deleted bucket that had the name before.
func TestRecreatedBucketIsNotReportedMissingWhileItsNodesAreDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deleted, err := s.createBucket("h", lostBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		require.NoError(s.t, s.deleteBucket("h", deleted.PartitionID))
		time.Sleep(observationTime)
		s.loseBucketName()
		time.Sleep(nameChangeDelay)
		survivor := s.getMachine("h").getNode().Directory
		require.Equal(s.t, routing.StatusDeleted, survivor.GetConfigByName(lostBucket).Status)
		_, err = survivor.LookupName(s.t.Context(), lostBucket)
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		s.markDraining("a", "b", "c")
		_, err = survivor.LookupName(s.t.Context(), lostBucket)
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err), "%v", err)
	})
}
