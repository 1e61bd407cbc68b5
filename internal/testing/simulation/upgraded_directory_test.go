package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// stopInFormat2 is crashInFormat2 after a refresh.
func (s *scenario) stopInFormat2(name string) {
	require.NoError(s.t, s.getMachine(name).getNode().Directory.Refresh(s.t.Context()))
	s.crashInFormat2(name)
}

// crashInFormat2 stops the node on name, and leaves its disk with format version 2 and without the record of a refresh.
func (s *scenario) crashInFormat2(name string) {
	host := s.getMachine(name)
	require.NoError(s.t, host.getNode().Store.Update(func(transaction *storage.Transaction) error {
		transaction.DeleteRecord("refreshed-incarnation")
		return nil
	}))
	s.crashMachines(name)
	for _, path := range []string{dataDirectory + "/IDENTITY", dataDirectory + "/IDENTITY.copy"} {
		file, err := host.getFilesystem().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(s.t, err)
		content, err := io.ReadAll(file)
		require.NoError(s.t, err)
		line, _, _ := bytes.Cut(content, []byte("\n"))
		line = bytes.Replace(line, []byte(`"FormatVersion":4`), []byte(`"FormatVersion":2`), 1)
		_, err = file.WriteAt(fmt.Appendf(line, "\n%08x\n", object.ComputeChecksum(line)), 0)
		require.NoError(s.t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func TestUpgradedNodesConfirmKeyWithoutSystemBucket(t *testing.T) {
	for name, isRebooted := range map[string]bool{"restarted": false, "rebooted, and so perhaps restored": true} {
		t.Run(name, func(t *testing.T) {
			runUnfinalizedScenario(t, func(s *scenario) {
				s.waitForRegistration()
				accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
				for _, name := range []string{"a", "b", "c"} {
					if s.stopInFormat2(name); isRebooted {
						s.getMachine(name).cutPower()
					}
				}
				s.crashMachines("d", "e", "f", "g", "h")
				s.startMachines("a", "b", "c")
				key, err := s.getMachine("a").getNode().Directory.LookupAccessKey(s.t.Context(), accessKey)
				require.Equal(s.t, isRebooted, key == nil, "%v", err)
			})
		})
	}
}

// The earlier release has started on the restored disk, and so has written a mark that proves it current.
func TestRestoredNodeRefusesRevokedKeyAfterUpgrade(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) {
		s.waitForRegistration()
		revokedKey := s.createCopiedKey("a")
		restore := s.takeBackups("a")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
		restore()
		s.isolateMachines("a")
		s.startMachines("a")
		s.crashInFormat2("a")
		s.startMachines("a")
		clientError, operatorError := s.lookUpKey("a", revokedKey)
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(clientError))
		require.ErrorContains(s.t, operatorError, "--secret-file")
	})
}

// Nodes a to e are down and not drained. The forced recovery of the earlier release has ended, so only its version gap remains.
func TestUpgradeWithRebootsSuspendsNoKeyAfterEarlierForcedRecovery(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
		s.waitForRegistration()
		sources := []string{"f", "g", "h"}
		accessKey := s.createCopiedKey(sources...)
		forced := s.getMachine("h").getNode().Directory.GetSystemConfig().CreateSuccessor()
		forced.Version += 1_000_000
		require.True(s.t, forced.LacksForcedEpoch())
		s.crashMachines("a", "b", "c", "d", "e")
		isolation := s.network.rejectMessages(matchSender(sources...), matchReceiver(sources...))
		for _, name := range sources {
			require.NoError(s.t, s.getMachine(name).getNode().Replicas.Install(forced))
			s.crashInFormat2(name)
			s.getMachine(name).cutPower()
		}
		isolation.releaseMessages()
		s.startMachines(sources...)
		for _, name := range sources {
			require.NoError(s.t, waitUntil(progressTimeout, func() error { return s.getMachine(name).getNode().Directory.Refresh(s.t.Context()) }))
			require.NoError(s.t, errors.Join(s.lookUpKey(name, accessKey)))
		}
	})
}
