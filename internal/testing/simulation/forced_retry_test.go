package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The survivor installs the forced config, but its reply is lost. The client's next attempt finds a quorum.
func TestRepeatedAttemptDoesNotDenyItsForcedRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		expected := s.putOn("b", "c")
		s.leaveTwoSurvivors()
		replies := s.network.dropMessages(func(m *message) bool {
			return m.response != nil && m.request.Method == wire.MethodExchangeConfig && m.decodeRequest().(*wire.ExchangeConfigRequest).ForcedBallot != nil
		})
		_, err := s.runForceRecoverCommand("c")
		require.True(s.t, replies.hasCaptured())
		require.True(s.t, s.getConfig().WasForced())
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(err), "%v", err)
		require.ErrorContains(s.t, err, "reelstore bucket show main")
		s.healCluster()
		s.requireRead(expected)
	})
}

// R19: the survivor has synced from the other copy, and then returns with a disk that lacks the result.
func TestSurvivorThatRestartsAfterItsSyncIsPlannedAgain(t *testing.T) {
	for name, isWiped := range map[string]bool{"wiped": true, "restored": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				expected := s.putOn("a", "b")
				s.blockSyncs("c", "a")
				syncs := s.blockSyncs("c", "b")
				s.leaveTwoSurvivors()
				restore := s.takeBackups("c")
				syncs.releaseMessages()
				replies := s.network.holdMessages(func(m *message) bool {
					return m.response != nil && m.request.Method == wire.MethodAdmin && bytes.Contains(m.request.Header, []byte("bucket.sync-survivor"))
				})
				waitForCommand := startCall(func() error {
					_, err := s.runForceRecoverCommand("c")
					return err
				})
				s.waitForCapture(replies)
				if isWiped {
					s.getMachine("c").wipeDisk()
				} else {
					restore()
				}
				s.startMachines("c")
				replies.releaseMessages()
				require.NoError(s.t, waitForCommand())
				s.waitForCondition("the rebuild has ended", func() bool { return !s.getConfig().IsMoving() })
				s.requireRead(expected)
			})
		})
	}
}

func TestRebuildContinuesAfterPowerCutOfAllMachines(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		expected := s.putOn("a", "b")
		s.leaveTwoSurvivors()
		backfills := s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodVerify), matchBucket(s.partitionID), func(m *message) bool { return m.from != "c" })
		_, err := s.runForceRecoverCommand("c")
		require.NoError(s.t, err)
		for _, host := range s.machines {
			host.cutPower()
		}
		backfills.releaseMessages()
		s.startMachines(s.names[1:]...)
		s.waitForCondition("the rebuild has ended", func() bool { return !s.getConfig().IsMoving() })
		s.requireRead(expected)
	})
}

// The disks of a and b are intact, so the operator may confirm them. Only the directory can tell them of the recovery.
func TestConfirmedDisksOfAbandonedSourcesDoNotServe(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putOn("a", "b", "c")
		abandoned := s.getConfig()
		s.crashMachines("a", "b")
		require.NoError(s.t, s.forceRecovery("c", "d", "e"))
		s.waitForSources("cde")
		expected := s.putOn("c", "d")
		time.Sleep(observationTime)
		s.crashMachines("c", "d", "e")
		s.startMachines("a", "b")
		require.NoError(s.t, s.confirmDisk("a"))
		require.NoError(s.t, s.confirmDisk("b"))
		require.Error(s.t, s.writeWithConfig(abandoned, "lost"))
		s.healCluster()
		s.requireRead(expected)
	})
}

// R19: b is named as destroyed, but starts between the command's poll and its ballot. It alone holds the write.
func TestNamedSourceThatStartsDuringCommandIsSynced(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		expected := s.putOn("a", "b")
		s.crashMachines("a", "b")
		time.Sleep(observationTime)
		checks := s.network.holdMessages(matchRequests(wire.MethodAdmin), matchSender(s.names...), func(m *message) bool {
			return bytes.Contains(m.request.Header, []byte(adminapi.OperationCheckQuorum))
		})
		operator := &endpoint{network: s.network, name: "operator", principal: rpc.Principal{IsPeer: true}}
		waitForCommand := startCall(func() error {
			return adminapi.Send(s.t.Context(), operator, "e", stepTimeout, adminapi.Envelope{Operation: adminapi.OperationForceRecover},
				adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: []routing.NodeID{"a", "b"}, IsConfirmed: true}, nil)
		})
		s.waitForCapture(checks)
		s.startMachines("b")
		time.Sleep(time.Second)
		checks.releaseMessages()
		require.NoError(s.t, waitForCommand())
		s.waitForCondition("the rebuild has ended", func() bool { return !s.getConfig().IsMoving() })
		s.requireRead(expected)
	})
}
