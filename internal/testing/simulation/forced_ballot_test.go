package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func matchForcedPrepare() filter {
	return matchAll(matchRequests(wire.MethodConfigPaxos), func(m *message) bool { return m.decodeRequest().(*wire.ConfigPaxosRequest).ForcedProposal != nil })
}

// matchForcedAnnouncement selects the pushes of a forced config that its survivor has installed.
func matchForcedAnnouncement() filter {
	return matchAll(matchRequests(wire.MethodExchangeConfig), func(m *message) bool {
		request := m.decodeRequest().(*wire.ExchangeConfigRequest)
		return request.ForcedBallot == nil && request.Config.WasForced()
	})
}

// interruptRecovery starts a forced recovery through f, and crashes that node once a message that matches step is in transit.
func (s *scenario) interruptRecovery(survivor string, destinations []string, step ...filter) (held *interceptor) {
	held = s.network.holdMessages(append(step, matchSender("f"))...)
	waitForCommand := startCall(func() error {
		_, err := s.forceRecoveryVia("f", survivor, destinations)
		return err
	})
	s.waitForCapture(held)
	s.crashMachines("f")
	held.stopCapturing()
	_ = waitForCommand() // It has succeeded if the other announcements have reached a majority.
	return held
}

func TestForcedRecoveryContinuesAfterCrashAtEachStep(t *testing.T) {
	for stepName, step := range map[string]filter{
		"no promise":       matchForcedPrepare(),
		"one promise":      matchAll(matchForcedPrepare(), matchReceiver("c")),
		"all promises":     matchForcedOffer(),
		"installed":        matchForcedAnnouncement(),
		"partly announced": matchAll(matchForcedAnnouncement(), matchReceiver("b", "d")),
	} {
		for _, survivor := range []string{"b", "c"} {
			t.Run(stepName+", then survivor "+survivor, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.waitForRegistration()
					expected := s.putOn("b", "c")
					s.leaveTwoSurvivors()
					held := s.interruptRecovery("c", []string{"d", "e"}, step)
					if _, err := s.forceRecoveryVia("g", survivor, []string{"g", "h"}); err != nil {
						require.True(s.t, s.getReplica("c").GetConfig().WasForced(), "%v", err)
					}
					held.releaseMessages()
					s.healCluster()
					require.NoError(s.t, s.checkSingleForcedSuccessor(nil))
					s.requireRead(expected)
				})
			})
		}
	}
}

func TestDelayedOfferIsRefusedAfterConfigChange(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putOn("b", "c")
		s.leaveTwoSurvivors()
		offer := s.interruptRecovery("c", []string{"d", "e"}, matchForcedOffer())
		require.NoError(s.t, s.confirmDisk("b"))
		require.NoError(s.t, s.confirmDisk("c"))
		s.waitForVoter("b")
		s.waitForVoter("c")
		offer.releaseMessages()
		time.Sleep(time.Second)
		require.False(s.t, s.getConfig().WasForced())
	})
}

// a and b could regain a quorum and take writes that c, with the offer still in transit, never sees.
func TestSourcesThatPromisedForcedBallotWaitForItsSurvivor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putOn("b", "c")
		s.leaveTwoSurvivors()
		s.network.removeFaults()
		s.interruptRecovery("c", []string{"d", "e"}, matchForcedOffer())
		isolation := s.isolateMachines("c")
		s.startMachines("a", "f")
		require.NoError(s.t, s.confirmDisk("a"))
		require.NoError(s.t, s.confirmDisk("b"))
		time.Sleep(2 * observationTime)
		s.requireReadRefused("a", "b")
		require.Contains(s.t, s.getReplica("b").GetProgress().WaitReason, "survivor of an interrupted forced recovery")
		isolation.releaseMessages()
		s.waitForVoter("a")
		s.waitForVoter("b")
		written := s.putOn("a", "b")
		s.healCluster()
		require.False(s.t, s.getConfig().WasForced())
		s.requireRead(written)
	})
}

// All three sources have restarted and accepted the successor that names their incarnations. No proposer knows that yet.
func TestForcedRecoveryFinishesAcceptedSuccessor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		base := s.getConfig()
		s.crashMachines("a", "b", "c")
		s.network.rejectMessages(matchSender("a", "b", "c"), func(m *message) bool {
			return m.response != nil && m.request.Method == wire.MethodConfigPaxos && m.to != "e" && m.decodeRequest().(*wire.ConfigPaxosRequest).Value != nil
		})
		s.startMachines("a", "b", "c")
		s.waitForCondition("a has accepted a successor", func() bool {
			_, accepted := s.getReplica("a").GetAcceptedSuccessor()
			return accepted != nil
		})
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender("a", "b", "c"))
		require.Equal(s.t, base.Version, s.getConfig().Version)
		_, err := s.getMachine("e").getNode().Reconfigurer.ForceRecover(s.t.Context(), s.partitionID,
			reconfig.Forcing{Survivor: s.getMachine("c").getDestination(), Destinations: s.listDestinations([]string{"d", "e"}), SyncedVersion: base.Version})
		require.Equal(s.t, wire.CodeConflict, wire.GetCode(err), "%v", err)
		require.Equal(s.t, base.Version+1, s.getConfig().Version)
	})
}

// The second command does not reach b, which is the survivor of the first.
func TestForcedRecoveryWithFewerRespondersIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.leaveTwoSurvivors()
		offer := s.interruptRecovery("b", []string{"d", "e"}, matchForcedOffer())
		s.network.rejectMessages(matchSender("g"), matchReceiver("b"))
		_, err := s.forceRecover("g", s.partitionID, "c", []string{"g", "h"}, "a")
		require.ErrorContains(s.t, err, "nodes [b] do not answer")
		offer.releaseMessages()
		s.healCluster()
		require.NoError(s.t, s.checkSingleForcedSuccessor(nil))
	})
}

// installOnlyOnSurvivor leaves a forced config, from a clock that is an hour ahead, on c and on informed alone. It then stops c.
func (s *scenario) installOnlyOnSurvivor(informed ...string) (first *routing.Config) {
	s.waitForRegistration()
	s.leaveTwoSurvivors()
	s.getMachine("f").clockOffset.Store(int64(time.Hour))
	s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig, wire.MethodReplicate, wire.MethodProbe), matchSender(append(informed, "c")...))
	s.network.rejectMessages(matchSender("b"), matchReceiver(append(informed, "c")...))
	s.interruptRecovery("c", []string{"d", "e"}, matchForcedAnnouncement())
	first = s.getReplica("c").GetConfig()
	require.True(s.t, first.WasForced())
	for _, name := range informed {
		require.NoError(s.t, s.getMachine(name).getNode().Replicas.Install(first))
	}
	s.crashMachines("c")
	s.network.rejectMessages(matchReceiver("c"))
	return first
}

func TestDestroyedSurvivorReturnsBelowLaterRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first := s.installOnlyOnSurvivor()
		second, err := s.forceRecoveryVia("g", "b", []string{"g", "h"}, "a", "c")
		require.NoError(s.t, err)
		require.Greater(s.t, second.Epoch, first.Epoch)
		s.waitForSources("bgh")
		written := s.putOn("g", "h")
		s.healCluster()
		s.waitForSources("bgh")
		s.requireRead(written)
	})
}

// d may have acknowledged writes together with c.
func TestForcedRecoveryAsksDestinationsOfInterruptedOne(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installOnlyOnSurvivor("d")
		isolation := s.isolateMachines("d")
		_, err := s.forceRecoveryVia("g", "b", []string{"g", "h"}, "a", "c")
		require.ErrorContains(s.t, err, "nodes [d] do not answer")
		isolation.releaseMessages()
		_, err = s.forceRecoveryVia("g", "b", []string{"g", "h"}, "a", "c")
		require.Equal(s.t, wire.CodeAlreadyExists, wire.GetCode(err), "%v", err)
	})
}

// The first command's survivor is b, and the second has fenced the child's sources for c. The commit then reaches all but b.
func TestChildStaysFencedForEachConcurrentSurvivor(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.waitForRegistration()
		childID, _ := s.stopSplitBefore(routing.SplitCommitted)
		committed, err := s.getConfig().CommitSplit(routing.MoveRecord{})
		require.NoError(s.t, err)
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), func(m *message) bool { return m.from != "f" })
		s.leaveTwoSurvivors()
		s.interruptRecovery("b", []string{"d", "e"}, matchForcedOffer())
		s.startMachines("f")
		s.interruptRecovery("c", []string{"d", "e"}, matchForcedPrepare())
		isolation := s.isolateMachines("b")
		s.deliverToChildSources(committed)
		s.waitForCondition("c has installed the commit", func() bool { return s.getReplica("c").GetConfig().Version == committed.Version })
		time.Sleep(observationTime)
		require.True(s.t, s.getPartitionReplica("i", childID).GetConfig().IsView(), "the child serves, although b may still override it")
		isolation.releaseMessages()
		s.waitForCheck(func() error { return s.getMachine("i").checkVoter(committed.GetCarriedChild()) })
	})
}

// The survivor c fails long after the discard grace, before any destination has copied the bucket.
func TestAbandonedCopyOutlastsSurvivorOfUnfinishedRebuild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		expected := s.putOn("b", "c")
		s.leaveTwoSurvivors()
		backfills := s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodVerify), matchBucket(s.partitionID),
			func(m *message) bool { return m.from != "c" })
		first, err := s.runForceRecoverCommand("c")
		require.NoError(s.t, err)
		require.NotContains(s.t, first.Destinations, routing.NodeID("b"))
		time.Sleep(observationTime)
		later := s.writeOn(s.newPut("later"), "c", string(first.Destinations[0]))
		s.getMachine("c").wipeDisk()
		backfills.releaseMessages()
		time.Sleep(observationTime)
		shown, err := s.newAdminVia("e").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
		require.NoError(s.t, err)
		require.Equal(s.t, "reelstore bucket force-recover main --destroyed c", shown.Command)
		s.crashMachines("b")
		time.Sleep(observationTime)
		s.requireSilentNodes("e", adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: []routing.NodeID{"a", "c"}}, "b", "main --destroyed a,b,c")
		s.startMachines("b")
		time.Sleep(observationTime)
		_, err = s.runForceRecoverCommand("")
		require.NoError(s.t, err)
		s.healCluster()
		s.requireRead(expected)
		s.requireHolder(string(s.getConfig().Sources[1].NodeID), later)
	})
}

// The abandoned source b receives the forced config only after the rebuild has ended, and the directory sends it no later one.
func TestAbandonedCopyIsDiscardedAfterLateForcedConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		require.NoError(s.t, s.forceRecovery("c", "d", "e"))
		s.waitForSources("cde")
		time.Sleep(observationTime) // The pushes to a and b time out.
		isolation := s.network.rejectMessages(matchSender("b"))
		s.network.rejectMessages(matchReceiver("b"), matchRequests(wire.MethodExchangeConfig, wire.MethodAnnounce))
		s.startMachines("b")
		require.NoError(s.t, s.getMachine("b").getNode().Replicas.Install(s.monitor.listForcedConfigs()[0]))
		s.network.rejectMessages(matchSender("b"), func(m *message) bool { return !matchBucket(s.partitionID)(m) })
		isolation.releaseMessages()
		s.waitForCondition("b installs the config that has ended the rebuild", func() bool { return !s.getReplica("b").GetConfig().IsRebuilding() })
		s.healCluster()
	})
}
