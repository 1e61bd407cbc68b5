package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
)

// R13: the survivor lacks the revocation of the first admin key, and a command runs while its holders are down.
func TestCommandsAfterForcedRecoveryReviveNoKey(t *testing.T) {
	holders := []string{"a", "b", "c", "d", "e"}
	for _, name := range []string{"init", "revoke", "revoke after an interrupted one"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				ctx := s.t.Context()
				s.waitForRegistration()
				first, err := s.newAdminVia("h").InitializeCluster(ctx, []string{"f", "g", "h"})
				require.NoError(s.t, err)
				other := s.issueKey(directory.AllBuckets, adminapi.RightAdmin)
				s.issueKey(directory.AllBuckets, adminapi.RightAdmin)
				beginRevocation := func() {
					require.NoError(s.t, s.getMachine("h").getNode().Directory.AccessKeys.CheckSerially(ctx, first.AccessKey, func() error { return nil }))
				}
				beginRevocation()
				time.Sleep(time.Second)
				restore := s.takeFileBackups("h")
				require.NoError(s.t, s.newAdminVia("f").RevokeKey(ctx, first.AccessKey))
				s.loseDirectoryWrites(func() {
					restore("h")
					time.AfterFunc(time.Second, func() { s.crashMachines(holders...) })
				})
				s.forceSystemRecovery()
				time.Sleep(nameChangeDelay)
				switch admin := adminapi.NewClient(s.getMachine("h").getNode().Reconfigurer.Caller.Transport, []string{"h"}); name {
				case "init":
					_, err = admin.InitializeCluster(ctx, []string{"f", "g", "h"})
					require.NoError(s.t, err)
				case "revoke":
					require.ErrorContains(s.t, admin.RevokeKey(ctx, other.AccessKey), "is revoked")
				default:
					beginRevocation()
					require.ErrorContains(s.t, admin.RevokeKey(ctx, other.AccessKey), "have not restored the directory")
				}
				s.startMachines(holders...)
				time.Sleep(observationTime)
				s.requireRevokedOn(first.AccessKey, s.names...)
			})
		})
	}
}
