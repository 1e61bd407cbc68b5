package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestStopIsUnsafeWhileRemainingSourcesCannotReachEachOther(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.removeFaults()
		checkStop := func() *adminapi.StopCheck {
			check, err := s.newAdminVia("e").CheckStop(s.t.Context(), []routing.NodeID{"a"})
			require.NoError(s.t, err)
			return check
		}
		s.waitForCondition("a may stop", func() bool { return checkStop().IsSafe })
		s.network.dropMessages(matchSender("b", "c"), matchReceiver("b", "c"))
		check := checkStop()
		require.False(s.t, check.IsSafe)
		require.Contains(s.t, check.Reason, "cannot reach it")
		s.removeFaults()
		s.waitForCondition("a may stop", func() bool { return checkStop().IsSafe })
	})
}

func TestDrainDoesNotCountDeadNodesAsRemaining(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restartWithShortDeadTimeout()
		s.crashMachines("a", "b", "c", "d", "e")
		admin := adminapi.NewClient(s.getMachine("f").getNode().Reconfigurer.Caller.Transport, systemNames)
		s.waitForCondition("five nodes are dead", func() bool {
			status, err := admin.GetStatus(s.t.Context(), adminapi.StatusRequest{})
			return err == nil && !slices.ContainsFunc(status.Nodes[:5], func(node adminapi.Node) bool { return node.State != adminapi.NodeDead })
		})
		_, err := admin.DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: "g"})
		require.ErrorContains(s.t, err, "only 2 would remain")
		_, err = admin.DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: "d"})
		require.NoError(s.t, err)
	})
}
