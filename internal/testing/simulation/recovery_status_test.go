package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// R12: all three sources are up, so nothing but the system bucket explains the wait.
func TestStatusNamesSystemBucketAsCauseOfWait(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("a", "b", "f", "g")
		s.startMachines("a", "b")
		time.Sleep(observationTime)
		status, err := s.newAdminVia("a").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(t, err)
		require.Equal(t, mainBucket, status.Buckets[1].Name) // The system bucket is first.
		require.Equal(t, adminapi.HealthWaiting, status.Buckets[1].Health)
		require.Contains(t, status.Buckets[1].Reason, "recover by themselves, provided that bucket _system serves")
		s.startMachines("f", "g")
		s.waitForVoter("a")
		s.waitForVoter("b")
	})
}
