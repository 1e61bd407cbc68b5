package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// nameChangeDelay exceeds the time for which names cannot change after a forced recovery of the system bucket.
const nameChangeDelay = 20 * time.Second

// loseBucketName forces a recovery of the system bucket while only a, b and c, which are down, know a bucket with one object.
func (s *scenario) loseBucketName() (lost *routing.Config) {
	s.loseDirectoryWrites(func() {
		s.crashMachines("d", "e")
		var err error
		lost, err = s.createBucket("a", lostBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
	})
	for _, name := range []string{"a", "b", "c"} {
		s.waitForCondition("the copy exists", func() bool { return s.getMachine(name).getNode().Replicas.GetReplica(lost.PartitionID) != nil })
	}
	item := replica.Item{Entry: &object.Entry{Key: testKey, Version: object.Version{Timestamp: 1}}}
	require.NoError(s.t, s.getMachine("a").getNode().Reconfigurer.Coordinator.WriteVersioned(s.t.Context(), lost, item))
	time.Sleep(time.Second)
	s.crashMachines("a", "b", "c")
	s.startMachines("d", "e")
	s.forceSystemRecovery()
	return lost
}

// R13: nodes that the survivor cannot ask get time to write their names back.
func TestNameIsNotFreeRightAfterForcedSystemRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		lost := s.loseBucketName()
		waitForCreation := startCall(func() error {
			_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
			return err
		})
		time.Sleep(observationTime)
		s.startMachines("a", "b", "c")
		err := waitForCreation()
		require.Contains(s.t, []wire.Code{wire.CodeUnavailable, wire.CodeAlreadyExists}, wire.GetCode(err), "%v", err)
		s.waitForEveryDirectory("the name is restored", func(copied *directory.Directory) bool {
			named := copied.GetConfigByName(lostBucket)
			return named != nil && named.PartitionID == lost.PartitionID
		})
	})
}

func TestBucketWhoseNameWasTakenKeepsItsObjects(t *testing.T) {
	var named, lost *routing.Config
	runScenario(t, func(s *scenario) {
		lost = s.loseBucketName()
		time.Sleep(nameChangeDelay)
		_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
		require.NoError(s.t, err)
		s.startMachines("a", "b", "c")
		time.Sleep(time.Minute)
		for _, name := range []string{"a", "b", "c"} {
			local := s.getMachine(name).getNode().Replicas.GetReplica(lost.PartitionID)
			require.Equal(s.t, routing.StatusSealed, local.GetConfig().Status)
			require.EqualValues(s.t, 1, local.GetSummary().ObjectCount)
		}
		named = s.getMachine("h").getNode().Directory.GetConfigByName(lostBucket)
	})
	if !t.Failed() {
		knownbug.ExpectFailure(t, "A bucket can lose its name after a forced recovery of the system bucket", func(t require.TestingT) {
			require.Equal(t, lost.PartitionID, named.PartitionID)
		})
	}
}

func TestRightsOnLostBucketDoNotPassToReusedName(t *testing.T) {
	runScenario(t, func(s *scenario) {
		earlierKey := s.createKey(lostBucket, adminapi.RightWrite)
		lost := s.loseBucketName()
		time.Sleep(nameChangeDelay)
		laterKey := s.issueKey(lostBucket, adminapi.RightWrite)
		later, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
		require.NoError(s.t, err)
		for accessKey, expected := range map[string][]bool{earlierKey.AccessKey: {true, false}, laterKey.AccessKey: {false, true}} {
			key, err := s.getMachine("h").getNode().Directory.LookupAccessKey(s.t.Context(), accessKey)
			require.NoError(s.t, err)
			require.Equal(s.t, expected, []bool{key.HasRight(lost, directory.RightRead), key.HasRight(later, directory.RightRead)})
		}
	})
}
