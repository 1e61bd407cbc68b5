package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R19: two commands name different survivors. The offer of the first arrives while the second is at one of its steps.
func TestConcurrentSystemRecoveriesGiveOneClusterID(t *testing.T) {
	for _, survivor := range []routing.NodeID{"g", "h"} {
		for name, isStep := range map[string]filter{"promises": matchRequests(wire.MethodConfigPaxos), "offer": matchForcedOffer()} {
			t.Run(fmt.Sprintf("survivor %s before its %s", survivor, name), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.waitForRegistration()
					written := s.putOn("a", "b")
					s.loseDirectoryWrites(func() {})
					time.Sleep(observationTime)
					// d and e then run their commands themselves. The offer of a placer that is the survivor would be no message.
					s.network.rejectMessages(matchRequests(wire.MethodAdmin), matchSender("d", "e"), func(m *message) bool {
						return bytes.Contains(m.request.Header, []byte(adminapi.OperationPing))
					})
					firstOffer := s.network.holdMessages(matchForcedOffer(), matchFirst())
					waitForFirst := startCall(func() error { return s.runSystemRecoveryCommand("d") })
					s.waitForCapture(firstOffer)
					secondStep := s.network.holdMessages(isStep)
					waitForSecond := startCall(func() error {
						operator := adminapi.NewClient(&endpoint{network: s.network, name: "operator", principal: rpc.Principal{IsPeer: true}}, []string{"e"})
						_, err := operator.ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: routing.SystemBucketName, Survivor: survivor, IsConfirmed: true})
						return err
					})
					s.waitForCapture(secondStep)
					firstOffer.releaseMessages()
					time.Sleep(2 * baseLatency)
					secondStep.releaseMessages()
					firstErr, secondErr := waitForFirst(), waitForSecond()
					require.True(s.t, (firstErr == nil) != (secondErr == nil), "expected one success, got %v and %v", firstErr, secondErr)
					s.waitForOneCluster(s.names...)
					s.healCluster()
					s.requireRead(written)
				})
			})
		}
	}
}

// R19: node a answers two recoveries, but restarts before it has stored the config of either.
func TestNodeFollowsTwoInvitationsAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.loseDirectoryWrites(func() {})
		time.Sleep(observationTime)
		for _, name := range s.names { // Every node connects to a now, since a new connection needs a heartbeat (R18).
			_, err := s.newAdminVia(name).GetStatus(s.t.Context(), adminapi.StatusRequest{})
			require.NoError(s.t, err)
		}
		formerID := s.getClusterID("a")
		isNotAdmin := func(m *message) bool { return m.request.Method != wire.MethodAdmin }
		inbound := s.network.rejectMessages(isNotAdmin, matchReceiver("a"))
		outbound := s.network.rejectMessages(isNotAdmin, matchSender("a"))
		otherNames := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return name == "a" })
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h") })
		s.waitForOneCluster("h")
		time.Sleep(observationTime)
		for _, source := range s.getMachine("h").getNode().Directory.GetSystemConfig().Sources {
			if source.NodeID != "h" && source.NodeID != "a" {
				s.getMachine(string(source.NodeID)).wipeDisk()
				s.startMachines(string(source.NodeID))
			}
		}
		time.Sleep(observationTime)
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h") })
		s.waitForOneCluster(otherNames...)
		require.Equal(s.t, formerID, s.getClusterID("a"))
		s.crashMachines("a")
		inbound.releaseMessages()
		outbound.releaseMessages()
		s.startMachines("a")
		s.waitForOneCluster(s.names...)
	})
}
