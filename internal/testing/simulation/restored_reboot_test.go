package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// rebootRepeatedly cuts the power of names and starts them, count times. Each time it waits until the config of
// partitionID names their new incarnations.
func (s *scenario) rebootRepeatedly(partitionID routing.PartitionID, count int, names ...string) {
	for range count {
		for _, name := range names {
			s.getMachine(name).cutPower()
		}
		s.startMachines(names...)
		for _, name := range names {
			replicas := s.getMachine(name).getNode().Replicas
			s.waitForCondition("the config names the incarnation of "+name, func() bool {
				return replicas.GetReplica(partitionID).GetConfig().FindSource(routing.NodeID(name)).Incarnation == replicas.GetIncarnation()
			})
		}
	}
}

func TestRestoredSystemDisksStayBlockedAfterReboots(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restoreTwoSystemDisks()
		s.rebootRepeatedly(routing.SystemBucketID, 3, "f", "g")
		time.Sleep(observationTime)
		for _, name := range []string{"f", "g"} {
			require.False(s.t, s.getMachine(name).getNode().Replicas.GetReplica(routing.SystemBucketID).IsVoter(), name)
		}
	})
}

// Only the stored feed positions of c prove the restores, and c shows them after the last reboot.
func TestRestoredDisksBlockBucketAfterReboots(t *testing.T) {
	for name, rebootCount := range map[string]int{"two": 2, "more than the recent incarnations": 10} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.network.dropMessages(matchRequests(wire.MethodExchangeCheckpoints))
				restore := s.takeBackups("a", "b")
				s.putOn("a", "b", "c")
				require.NoError(s.t, s.syncCopy("c", "a"))
				require.NoError(s.t, s.syncCopy("c", "b"))
				isolation := s.isolateMachines("c")
				s.putOn("a", "b")
				restore()
				s.getMachine("c").cutPower()
				isolation.releaseMessages()
				feeds := s.network.rejectMessages(matchRequests(wire.MethodFeed), matchBucket(s.partitionID))
				s.startMachines("c")
				for range rebootCount {
					s.rebootRepeatedly(s.partitionID, 1, "a", "b")
					for _, name := range []routing.NodeID{"a", "b"} {
						incarnation := s.getMachine(string(name)).getNode().Replicas.GetIncarnation()
						s.getMachine("c").getNode().Replicas.RecordWitness(name, incarnation, 1) // As an announcement does.
					}
				}
				feeds.releaseMessages()
				time.Sleep(observationTime)
				require.False(s.t, s.getReplica("a").IsVoter())
				require.True(s.t, s.getReplica("a").GetStanding().IsLost)
				require.True(s.t, s.getReplica("b").GetStanding().IsLost)
				s.requireReadRefused()
			})
		})
	}
}

// a and b were each restored once, and have recovered. Power cuts then interrupt the recovery of all three.
func TestRecoveredRestoresDoNotBlockBucketAfterPowerCuts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, name := range []string{"a", "b"} {
			restore := s.takeBackups(name)
			s.putOn("a", "b", "c")
			require.NoError(s.t, s.syncCopy("c", name))
			restore()
			s.startMachines(name)
			s.waitForVoter(name)
			s.waitForCheck(func() error { return s.syncCopy("c", name) }) // c may not have the config that ended the recovery yet.
		}
		written := s.putOn("a", "b")
		feeds := s.network.rejectMessages(matchRequests(wire.MethodFeed), matchBucket(s.partitionID))
		s.rebootRepeatedly(s.partitionID, 10, "a", "b", "c")
		feeds.releaseMessages()
		s.healCluster()
		s.requireRead(written)
	})
}
