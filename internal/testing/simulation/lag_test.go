package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const defaultDeadTimeout = 10 * time.Minute

// runLagScenario is runScenario with anti-entropy running and a placer that has taken over.
func runLagScenario(t *testing.T, script func(*scenario)) {
	runScenario(t, func(s *scenario) {
		s.removeFaults()
		time.Sleep(10 * time.Second)
		script(s)
		s.healCluster()
	})
}

func (s *scenario) putLargeObjects(prefix string, count int) {
	s.t.Helper()
	sender := s.newClientVia(3 * time.Second)
	for index := range count {
		key := fmt.Sprint(prefix, index)
		require.NoError(s.t, sender.writeObject(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 64<<10, false)}))
	}
}

func (s *scenario) fillDisks(names ...string) {
	for _, name := range names {
		s.getMachine(name).diskFaults.isFull.Store(true)
	}
	time.Sleep(2 * time.Second)
}

// requireHealth requires that the cluster's status and the main bucket both show expected, and returns the bucket.
func (s *scenario) requireHealth(expected adminapi.Health) *adminapi.Bucket {
	s.t.Helper()
	bucket, err := s.newAdminVia("d").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
	require.NoError(s.t, err)
	require.Equal(s.t, expected, bucket.Health, bucket.Reason)
	status, err := s.newAdminVia("d").GetStatus(s.t.Context(), adminapi.StatusRequest{})
	require.NoError(s.t, err)
	require.Equal(s.t, expected, status.Health, "%+v", status.Buckets)
	return bucket
}

func (s *scenario) waitForReplacement(name routing.NodeID) {
	s.t.Helper()
	s.waitForCondition("the lagging source is replaced", func() bool { return s.getConfig().FindSource(name) == nil && !s.getConfig().IsMoving() })
}

func TestCopyOnFullDiskIsDegradedAndReplaced(t *testing.T) {
	runLagScenario(t, func(s *scenario) {
		s.putLargeObjects("before", 5)
		s.fillDisks("c")
		time.Sleep(5 * time.Second)
		s.requireHealth(adminapi.HealthOK)
		s.putLargeObjects("after", 5)
		time.Sleep(5 * time.Second)
		bucket := s.requireHealth(adminapi.HealthDegraded)
		require.Regexp(s.t, "c lags by .* because its disk is nearly full", bucket.Reason)
		require.NotEmpty(s.t, bucket.Sources[2].Copy.Lag)
		time.Sleep(15 * time.Second)
		s.waitForReplacement("c")
		s.requireHealth(adminapi.HealthOK)
		require.EqualValues(s.t, 10, s.getReplica(string(s.getConfig().Move.To)).GetSummary().ObjectCount)
	})
}

func TestLaggingCopyStaysWhileNoNodeHasRoom(t *testing.T) {
	runLagScenario(t, func(s *scenario) {
		s.fillDisks("c", "d", "e", "f", "g", "h")
		s.putLargeObjects("key", 5)
		time.Sleep(2 * time.Minute)
		require.EqualValues(s.t, 1, s.requireHealth(adminapi.HealthDegraded).Version)
		_, err := s.newAdminVia("d").MoveBucket(s.t.Context(), adminapi.MoveRequest{Name: mainBucket, From: "c", To: "d"})
		require.Equal(s.t, wire.CodeDiskFull, wire.GetCode(err))
		require.ErrorContains(s.t, err, "needs 321 KiB, and node d has room for 0 B")
		s.getMachine("c").diskFaults.isFull.Store(false)
		time.Sleep(5 * time.Second)
		require.EqualValues(s.t, 1, s.requireHealth(adminapi.HealthOK).Version)
	})
}

func TestMoveIsAbortedWhenItsDestinationFillsUp(t *testing.T) {
	runLagScenario(t, func(s *scenario) {
		s.putLargeObjects("key", 5)
		s.fillDisks("d")
		_, err := s.startMove("a", s.partitionID, "a", "d", 0)
		require.NoError(s.t, err)
		time.Sleep(35 * time.Second)
		require.Contains(s.t, s.getConfig().Move.AbortReason, "destination d is nearly full")
	})
}

func TestCopyThatLagsForAnotherCauseIsDegradedAndReplaced(t *testing.T) {
	for name, methods := range map[string]filter{
		"failed pulls":     matchRequests(wire.MethodInstancePaxos, wire.MethodBackfill),
		"no announcements": matchRequests(wire.MethodInstancePaxos, wire.MethodAnnounce),
	} {
		t.Run(name, func(t *testing.T) {
			runLagScenario(t, func(s *scenario) {
				s.network.dropMessages(methods, matchCrossing("c"))
				s.writeOn(s.newPut(testKey), "a", "b")
				time.Sleep(20 * time.Second)
				s.requireHealth(adminapi.HealthOK)
				time.Sleep(20 * time.Second)
				require.Contains(s.t, s.requireHealth(adminapi.HealthDegraded).Reason, "c lags by")
				time.Sleep(defaultDeadTimeout - time.Minute)
				require.EqualValues(s.t, 1, s.getConfig().Version)
				time.Sleep(20 * time.Second)
				s.waitForReplacement("c")
			})
		})
	}
}

func TestCopyDoesNotLagWhileItCanSyncFromOneVoter(t *testing.T) {
	runLagScenario(t, func(s *scenario) {
		s.blockSyncs("c", "a")
		s.blockSyncs("b", "a")
		s.writeOn(s.newPut("acknowledged"), "a", "b")
		time.Sleep(5 * time.Second)
		s.writeOn(s.newPut("unacknowledged"), "a")
		time.Sleep(time.Minute)
		s.requireHealth(adminapi.HealthOK)
	})
}
