package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// putUnrecorded writes testKey outside the history, so that its loss is no violation of the scenario.
func (s *scenario) putUnrecorded() {
	s.t.Helper()
	body := []byte("body")
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = testKey
	_, err := s.getMachine("e").getNode().Dispatcher.Write(s.t.Context(), mainBucket, &entry, body, dispatch.WriteOptions{})
	require.NoError(s.t, err)
}

// isTestKeyKept waits until the partition of testKey has two voters and no move, and reports whether a running source holds the key.
func (s *scenario) isTestKeyKept() (isKept bool) {
	s.t.Helper()
	s.waitForCondition("the partition has recovered", func() bool {
		config, voterCount := s.getOwner(testKey), 0
		isKept = false
		for _, source := range config.Sources {
			if host := s.getMachine(string(source.NodeID)); host.getNode() != nil && host.checkVoter(config) == nil {
				voterCount, isKept = voterCount+1, isKept || !isLacking(host.getNode().Store, source.ID, config, testKey, confirmedWrite{version: object.Version{CASCount: 1}})
			}
		}
		return voterCount >= 2 && !config.IsMoving()
	})
	return isKept
}

func (s *scenario) runForceRecoverCommand(survivor routing.NodeID) (*adminapi.ForceRecoverReply, error) {
	return s.newAdminVia("e").ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: s.listStoppedNodes(), Survivor: survivor, IsConfirmed: true})
}

// forceBesideIntactMajority forces the recovery of a bucket whose root has lost a and b. Its child has lost i, and k has rebooted.
// j and k each hold a write that the other lacks. It reports whether that of k is kept.
func (s *scenario) forceBesideIntactMajority(canCatchUp bool) (isKept bool) {
	s.waitForRegistration()
	childID := s.completeSplit(splitPoint, childSourceNames)
	blockFeeds := func() { s.network.rejectMessages(matchRequests(wire.MethodFeed), matchBucket(childID)) }
	blockFeeds()
	pushes := s.network.rejectMessages(matchValues(), matchReceiver("k"))
	require.NoError(s.t, s.newClientVia(time.Second, "j").writeObject(s.newPut("other")))
	require.NoError(s.t, s.newClientVia(time.Second, "j").writeObject(s.newPut("other/second"))) // The survivor has the most objects.
	time.Sleep(time.Second)
	pushes.stopCapturing()
	s.network.rejectMessages(matchReceiver("j"))
	s.putUnrecorded()
	s.crashMachines("a", "b", "i")
	s.getMachine("k").cutPower()
	time.Sleep(time.Second) // The pushes to j are rejected.
	if s.network.removeFaults(); !canCatchUp {
		blockFeeds()
	}
	s.startMachines("k")
	time.Sleep(2 * observationTime)
	require.Equal(s.t, canCatchUp, s.getPartitionReplica("j", childID).GetSummary().Fingerprint == s.getPartitionReplica("k", childID).GetSummary().Fingerprint)
	reply, err := s.runForceRecoverCommand("")
	require.NoError(s.t, err)
	require.True(s.t, reply.Partitions[0].IsStarted)
	s.network.removeFaults()
	require.NoError(s.t, s.confirmDisk("k"))
	return s.isTestKeyKept()
}

func TestForcedRecoveryKeepsWritesOfIntactMajority(t *testing.T) {
	runSplitScenario(t, func(s *scenario) { require.True(s.t, s.forceBesideIntactMajority(true)) })
}

func TestForcedRecoveryKeepsWritesOfLaggingIntactMajority(t *testing.T) {
	var isKept bool
	runSplitScenario(t, func(s *scenario) { isKept = s.forceBesideIntactMajority(false) })
	require.True(t, isKept)
}

// c has missed a write. The destination d of a scheduled move has copied it before a and b fail.
func TestForcedRecoveryKeepsBackfilledCopy(t *testing.T) {
	var isKept bool
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		_, err := s.startMove("e", s.partitionID, "c", "d", time.Hour)
		require.NoError(s.t, err)
		s.crashMachines("c")
		s.putUnrecorded()
		time.Sleep(2 * observationTime)
		require.True(s.t, s.isLiveOn("d", testKey))
		s.blockSyncs("d", "a", "b")
		time.Sleep(time.Second) // An unanswered request would occupy d for its whole transfer timeout.
		s.crashMachines("a", "b")
		s.network.removeFaults()
		s.blockSyncs("d", "a", "b")
		s.startMachines("c")
		time.Sleep(2 * observationTime)
		_, err = s.runForceRecoverCommand("")
		require.NoError(s.t, err)
		isKept = s.isTestKeyKept()
	})
	require.True(t, isKept)
}

// loseAllButBackfilledCopy leaves testKey only on the destination d of a scheduled move, and starts c with an empty disk.
func (s *scenario) loseAllButBackfilledCopy() {
	s.waitForRegistration()
	s.putUnrecorded()
	_, err := s.startMove("e", s.partitionID, "c", "d", time.Hour)
	require.NoError(s.t, err)
	s.waitForCondition("d has copied the key", func() bool { return s.getReplica("d") != nil && s.isLiveOn("d", testKey) })
	s.blockSyncs("d", "a", "b")
	time.Sleep(time.Second) // An unanswered request would occupy d for its whole transfer timeout.
	s.crashMachines("a", "b")
	s.getMachine("c").wipeDisk()
	s.startMachines("c")
	time.Sleep(2 * observationTime)
}

func TestEmptySurvivorImportsBackfilledCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseAllButBackfilledCopy()
		_, err := s.runForceRecoverCommand("")
		require.NoError(s.t, err)
		require.True(s.t, s.isTestKeyKept())
	})
}

func TestFailedSurvivorSyncNeedsExplicitSurvivor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseAllButBackfilledCopy()
		s.blockSyncs("c", "d")
		_, err := s.runForceRecoverCommand("")
		require.ErrorContains(s.t, err, "--survivor c")
		require.False(s.t, s.getConfig().WasForced())
		statement, err := s.newAdminVia("e").ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: s.listStoppedNodes(), Survivor: "c"})
		require.NoError(s.t, err)
		require.Contains(s.t, statement.Warning, "because of --survivor, the rest is lost")
		require.NotContains(s.t, statement.Warning, "erase their", "the abandoned nodes also hold other buckets")
		result, err := s.runForceRecoverCommand("c")
		require.NoError(s.t, err)
		require.False(s.t, s.isTestKeyKept())
		require.Contains(s.t, result.Warning, "That copy has failed")
		require.NotContains(s.t, result.Warning, "are kept")
	})
}

// The runbook "Every copy is lost" of docs/guide/forced-recovery.md.
func TestBucketWithoutCopiesIsDeletedThroughEmptyNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putUnrecorded()
		key, admin := s.createKey(mainBucket, adminapi.RightRead), s.newAdminVia("e")
		s.crashMachines("b", "c")
		s.getMachine("a").wipeDisk()
		time.Sleep(2 * observationTime)
		_, err := s.runForceRecoverCommand("")
		require.ErrorContains(s.t, err, "holds no reachable copy")
		require.Error(s.t, admin.RevokeKey(s.t.Context(), key.AccessKey))

		s.restartAt(map[string]string{"a": "a2"})
		s.waitForCheck(func() error {
			_, err := s.runForceRecoverCommand("")
			return err
		})
		require.False(s.t, s.isTestKeyKept())
		require.NoError(s.t, admin.DeleteBucket(s.t.Context(), mainBucket))
		for _, nodeID := range []routing.NodeID{"b", "c"} {
			s.requireDrained(nodeID)
			require.NoError(s.t, admin.RemoveNode(s.t.Context(), nodeID))
		}
		require.NoError(s.t, admin.RevokeKey(s.t.Context(), key.AccessKey))
	})
}
