package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestStatusNamesTheCommandForRestartedSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("a", "b", "c", "f", "g")
		s.startMachines("a", "b")
		time.Sleep(observationTime)
		getCondition := func() adminapi.Condition {
			status, err := s.newAdminVia("a").GetStatus(s.t.Context(), adminapi.StatusRequest{})
			require.NoError(s.t, err)
			require.Equal(s.t, mainBucket, status.Buckets[1].Name) // The system bucket is first.
			return status.Buckets[1].Condition
		}
		condition := getCondition()
		require.Equal(s.t, adminapi.HealthWaiting, condition.Health)
		require.Equal(s.t, "reelstore node confirm-disk a && reelstore node confirm-disk b", condition.Command)
		require.NoError(s.t, s.confirmDisk("a"))
		require.NoError(s.t, s.confirmDisk("b"))
		s.waitForVoter("a")
		s.waitForVoter("b")
		require.Equal(s.t, adminapi.HealthDegraded, getCondition().Health)
	})
}

func TestNodeWithoutDirectoryLeavesStatusToOthers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("b", "c", "d", "f", "g", "h")
		s.getMachine("f").wipeDisk()
		s.startMachines("f")
		s.waitForCondition("f has the system config", func() bool { return s.getMachine("f").getNode().Directory.GetSystemConfig() != nil })
		time.Sleep(time.Minute) // A source of the system bucket takes over the placer within this time.
		_, err := s.newAdminVia("f").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.ErrorContains(s.t, err, "node f has no copy of the directory")
		status, err := s.newAdminVia("f", "a").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(s.t, err)
		require.Equal(s.t, adminapi.HealthWaiting, status.Health)
		require.Len(s.t, status.Nodes, len(s.machines))
	})
}
