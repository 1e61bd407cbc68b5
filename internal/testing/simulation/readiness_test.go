package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *scenario) newStatusClient() *adminapi.Client {
	return adminapi.NewClient(&endpoint{network: s.network, name: "admin", principal: rpc.Principal{IsPeer: true}}, []string{"e"})
}

// a holds a copy of an ordinary bucket, and f only one of the system bucket.
func TestRestartedNodeThatReachesNoPeerIsNotReady(t *testing.T) {
	for _, name := range []string{"a", "f"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				host := s.getMachine(name)
				s.waitForCheck(host.getNode().CheckReadiness)
				host.crashProcess()
				isolation := s.isolateMachines(name)
				s.startMachines(name)
				time.Sleep(time.Minute)
				require.Error(s.t, host.getNode().CheckReadiness())
				isolation.stopCapturing()
				s.waitForCheck(host.getNode().CheckReadiness)
			})
		})
	}
}

// The feed of the node's own empty copy of the system bucket ends at once, and names none of its buckets.
func TestWipedSystemSourceIsNotReadyBeforeItsCopiesVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		config, err := s.createBucket("e", "second", []string{"a", "b", "f"})
		require.NoError(s.t, err)
		s.healCluster()
		host := s.getMachine("f")
		host.wipeDisk()
		s.network.rejectMessages(matchRequests(wire.MethodFeed), matchSender("f"), matchReceiver("g", "h"))
		s.startMachines("f")
		time.Sleep(time.Minute)
		require.ErrorContains(s.t, host.getNode().CheckReadiness(), "copying the directory")
		s.removeFaults()
		s.waitForCheck(host.getNode().CheckReadiness)
		require.True(s.t, host.getNode().Replicas.GetReplica(config.PartitionID).IsVoter())
	})
}

func TestVerificationRejectsAnotherNodeAtAddressOfSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.getMachine("c").crashProcess()
		s.getMachine("b").crashProcess()
		s.restartAt(map[string]string{"b": "c"})
		time.Sleep(observationTime)
		result, err := s.newStatusClient().VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.False(s.t, result.IsMatch)
		require.Contains(s.t, result.Copies[2].Error, "node b answers")
		s.restartAt(map[string]string{"c": "b"})
	})
}

func TestVerificationIncludesCopiesOfForcedRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.loseTwoDisks(false)
		s.blockSyncs("d", "c")
		require.NoError(s.t, s.forceRecovery("c", "d", "e"))
		result, err := s.newStatusClient().VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.Len(s.t, result.Copies, 3)
		require.False(s.t, result.IsMatch)
	})
}

func TestObjectThatNoCopyCanReadDegradesItsBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForHealth := func(expected adminapi.Health) {
			s.waitForCheck(func() error {
				shown, err := s.newStatusClient().ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
				if err == nil && shown.Health != expected {
					return fmt.Errorf("health is %s (%s), expected %s", shown.Health, shown.Reason, expected)
				}
				return err
			})
		}
		s.putDamagedObject(false)
		waitForHealth(adminapi.HealthDegraded)
		s.putOn("a", "b", "c")
		waitForHealth(adminapi.HealthOK)
	})
}

// One batch of the directory's feed can hold a bucket's first config, which names the node, and its newest, which does not.
func TestInstallOfOutdatedAndNewestConfigKeepsTheNewest(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first := *s.getConfig()
		s.moveSource("a", "d")
		newest := *s.getConfig()
		s.isolateMachines("a")
		replicas := s.getMachine("a").getNode().Replicas
		for index, batch := range [][]routing.Config{{first, newest}, {newest, first}} {
			first.PartitionID++ // Node a has no state for this ID, as after the replacement of its disk.
			for position := range batch {
				batch[position].PartitionID, batch[position].Name = first.PartitionID, fmt.Sprint("other-", index)
			}
			require.NoError(s.t, replicas.Install(&batch[0], &batch[1]))
			require.Equal(s.t, newest.Version, replicas.GetReplica(first.PartitionID).GetConfig().Version)
		}
	})
}
