package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// R13: every disk is restored to before a revocation or wiped, so the recovery waits for no node.
func TestKeysStaySuspendedUntilConfirmedIfNoNodeHoldsTheRevocation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		revokedKey := s.createCopiedKey("h")
		restore := s.takeFileBackups("h")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
		s.crashMachines(s.names...)
		restore("h")
		for _, name := range s.names {
			if name != "h" {
				s.getMachine(name).wipeDisk()
			}
		}
		s.startMachines(s.names...)
		s.forceSystemRecovery()
		survivor := s.getMachine("h").getNode().Directory
		s.waitForCheck(func() error { return survivor.Refresh(s.t.Context()) })
		s.waitForCheck(func() error { return survivor.CheckRestored(s.t.Context(), "a revocation") })
		time.Sleep(observationTime)
		clientError, operatorError := s.lookUpKey("h", revokedKey)
		require.ErrorContains(s.t, clientError, "reelstore key confirm")
		require.ErrorContains(s.t, operatorError, "reelstore key confirm")

		operator := adminapi.NewClient(s.getMachine("g").getNode().Reconfigurer.Caller.Transport, []string{"h"})
		require.NoError(s.t, operator.ConfirmKeys(s.t.Context()))
		key, err := survivor.LookupAccessKey(s.t.Context(), revokedKey)
		require.NotNil(s.t, key, "%v", err)
	})
}
