package simulation

import (
	"context"
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// nameChangeDelay exceeds the time for which names cannot change after a forced recovery of the system bucket.
const nameChangeDelay = 20 * time.Second

// loseBucketName forces a recovery of the system bucket while only a, b and c, which are down, know a bucket with one object.
func (s *scenario) loseBucketName() (lost *routing.Config) {
	s.waitForRegistration()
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

func TestRightsOnLostBucketDoNotPassToReusedName(t *testing.T) {
	runScenario(t, func(s *scenario) {
		earlierKey := s.createKey(lostBucket, adminapi.RightWrite)
		lost := s.loseBucketName()
		s.markDraining("a", "b", "c")
		time.Sleep(nameChangeDelay)
		require.NoError(s.t, s.getMachine("h").getNode().Directory.ConfirmKeys(s.t.Context())) // Only rebooted nodes remain.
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

// markDraining gives nodes up, as a drain does, but schedules their moves for a time after the scenario.
func (s *scenario) markDraining(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.waitForCheck(func() error {
			return s.runCommand("h", func(ctx context.Context, running *node.Node) error {
				return running.Directory.Nodes.Update(ctx, name, func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
					record.IsDraining, record.DrainAt = true, time.Now().Add(time.Hour).UnixNano()
					return record, nil
				})
			})
		})
	}
	_, err := s.newAdminVia("h").UpdateLimits(s.t.Context(), adminapi.LimitsRequest{MovesPerNode: new(0)})
	require.NoError(s.t, err)
}

func TestBucketKeepsItsNameWhileItsNodesAreDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		lost := s.loseBucketName()
		time.Sleep(nameChangeDelay)
		_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
		require.ErrorContains(s.t, err, "nodes [a b c] have not restored the directory")
		s.startMachines("a", "b", "c")
		time.Sleep(observationTime)
		for _, name := range []string{"a", "b", "c"} {
			local := s.getMachine(name).getNode().Replicas.GetReplica(lost.PartitionID)
			require.Equal(s.t, routing.StatusOpen, local.GetConfig().Status)
			require.EqualValues(s.t, 1, local.GetSummary().ObjectCount)
		}
		require.Equal(s.t, lost.PartitionID, s.getMachine("h").getNode().Directory.GetConfigByName(lostBucket).PartitionID)
		s.crashMachines("a") // It has restored its entries.
		_, err = s.createBucket("h", secondBucket, []string{"d", "e", "h"})
		require.NoError(s.t, err)
	})
}

func TestCreationDoesNotWaitForAbandonedSystemSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("f", "g")
		_, err := s.forceRecover("h", routing.SystemBucketID, "h", []string{"d", "e"}, s.listStoppedSources(routing.SystemBucketID)...)
		require.NoError(s.t, err)
		time.Sleep(nameChangeDelay)
		_, err = s.createBucket("h", secondBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
	})
}

// The key is requested before any node has written the name back.
func TestNewKeyHasRightOnRestoredName(t *testing.T) {
	runScenario(t, func(s *scenario) {
		lost := s.loseBucketName()
		scans := s.network.rejectMessages(matchRequests(wire.MethodScan), matchSender("a", "b", "c"))
		s.startMachines("a", "b", "c")
		time.AfterFunc(100*time.Millisecond, scans.releaseMessages)
		held := s.network.holdMessages(matchRequests(wire.MethodRestoreDirectory))
		time.AfterFunc(200*time.Millisecond, held.releaseMessages)
		key, err := s.getMachine("e").getNode().Directory.LookupAccessKey(s.t.Context(), s.issueKey(lostBucket, adminapi.RightWrite).AccessKey)
		require.NoError(s.t, err)
		require.True(s.t, key.HasRight(lost, directory.RightWrite), "generations %v", key.Generations)
	})
}

// supersedeSplitBucket reuses the name of a bucket whose root, on a, b and c, and child, on i, j and k, are down. stale holds
// the client that has written each key.
func (s *scenario) supersedeSplitBucket() (lost *routing.Config, stale map[string]*dispatch.Dispatcher) {
	stale = map[string]*dispatch.Dispatcher{}
	holders, keys := []string{"a", "b", "c", "i", "j", "k"}, []string{lowerKey, testKey}
	s.waitForRegistration()
	s.loseDirectoryWrites(func() {
		s.crashMachines("d", "e", "l")
		var err error
		lost, err = s.createBucket("a", lostBucket, holders[:3])
		require.NoError(s.t, err)
		_, err = s.startSplit("a", lost.PartitionID, splitPoint, holders[3:])
		require.NoError(s.t, err)
		time.Sleep(observationTime)
		for _, key := range keys {
			stale[key] = s.newClientVia(time.Second).dispatcher
			_, err := stale[key].Write(s.t.Context(), lostBucket, &object.Entry{Key: key, MD5: md5.Sum(nil)}, nil, dispatch.WriteOptions{})
			require.NoError(s.t, err)
		}
	})
	s.crashMachines(holders...)
	s.startMachines("d", "e", "l")
	s.forceSystemRecovery()
	s.markDraining(holders...)
	s.network.removeFaults() // Dropped announcements would raise their timeout above that of a step.
	time.Sleep(nameChangeDelay)
	_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
	require.NoError(s.t, err)
	return lost, stale
}

// R13: an operator has given up the nodes of a split bucket, its name is taken, and they return.
func TestBucketWhoseNameWasTakenIsRenamed(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		lost, stale := s.supersedeSplitBucket()
		s.startMachines("a", "b", "c", "i", "j", "k")
		newName := lost.DeriveRecoveredName()
		s.waitForEveryDirectory("both partitions have the new name", func(copied *directory.Directory) bool {
			child := copied.FindPartition(lost.PartitionID, testKey)
			return child != nil && !child.IsRoot() && child.Name == newName
		})
		s.healCluster()
		fresh := s.newClientVia(time.Second).dispatcher
		for key := range stale {
			_, err := fresh.Get(s.t.Context(), newName, key, dispatch.GetOptions{})
			require.NoError(s.t, err)
			_, err = stale[key].Get(s.t.Context(), lostBucket, key, dispatch.GetOptions{})
			require.Equal(s.t, wire.CodeNotFound, wire.GetCode(err), "the old name must lead to the later bucket: %v", err)
		}
		_, err := s.createBucket("h", newName, []string{"d", "e", "h"})
		require.Equal(s.t, wire.CodeAlreadyExists, wire.GetCode(err), "%v", err)
	})
}

func TestSoleSourceOfBucketWhoseNameWasTakenCanBeRecovered(t *testing.T) {
	runScenario(t, func(s *scenario) {
		lost := s.loseBucketName()
		s.markDraining("a", "b", "c")
		time.Sleep(nameChangeDelay)
		_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
		require.NoError(s.t, err)
		s.startMachines("a")
		time.Sleep(nameChangeDelay)
		require.EqualValues(s.t, 1, s.getMachine("a").getNode().Replicas.GetReplica(lost.PartitionID).GetSummary().ObjectCount)
		operator, newName := s.newAdminVia("h"), lost.DeriveRecoveredName()
		shown, err := operator.ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: newName})
		require.NoError(s.t, err)
		require.Equal(s.t, "reelstore bucket force-recover "+newName+" --destroyed b,c", shown.Command)
		_, err = operator.ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: newName, Destroyed: s.listStoppedNodes()})
		require.NoError(s.t, err)
		reply, err := operator.ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: newName, Destroyed: s.listStoppedNodes(), IsConfirmed: true})
		require.NoError(s.t, err)
		ctx, cancel := context.WithTimeout(s.t.Context(), stepTimeout)
		defer cancel()
		_, err = operator.WaitForMove(ctx, reply.Config, nil)
		require.NoError(s.t, err)
		s.waitForCheck(func() error {
			_, err := s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), newName, testKey, dispatch.GetOptions{})
			return err
		})
		_, err = s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), lostBucket, testKey, dispatch.GetOptions{})
		require.Equal(s.t, wire.CodeNotFound, wire.GetCode(err), "the old name must lead to the later bucket: %v", err)
	})
}

func TestCreationThatWaitsForUnrestoredNodesIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseBucketName()
		time.Sleep(nameChangeDelay)
		_, err := s.newAdminVia("h").CreateBucket(s.t.Context(), adminapi.CreateBucketRequest{Name: secondBucket})
		require.ErrorContains(s.t, err, "have not restored the directory")
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
	})
}

func TestBucketWhoseNameWasTakenIsRenamedWithoutLostPartition(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		lost, _ := s.supersedeSplitBucket()
		s.startMachines("a", "b", "c")
		time.Sleep(nameChangeDelay)
		s.waitForCheck(func() error {
			_, err := s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), lost.DeriveRecoveredName(), lowerKey, dispatch.GetOptions{})
			return err
		})
		s.startMachines("i", "j", "k")
		s.waitForCheck(func() error {
			_, err := s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), lost.DeriveRecoveredName(), testKey, dispatch.GetOptions{})
			return err
		})
	})
}
