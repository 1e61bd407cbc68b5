package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// createCopiedKey returns a new admin key once each of names is ready and has copied it.
func (s *scenario) createCopiedKey(names ...string) string {
	accessKey := s.createKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
	for _, name := range names {
		running := s.getMachine(name).getNode()
		s.waitForCondition(name+" has copied the key", func() bool {
			_, isFound := running.Directory.AccessKeys.Get(accessKey)
			return isFound && running.Directory.HasRefreshed()
		})
	}
	return accessKey
}

// lookUpKey returns the errors of the lookups of accessKey on name for a client and for an operator.
func (s *scenario) lookUpKey(name, accessKey string) (clientError, operatorError error) {
	require.NoError(s.t, s.runCommand(name, func(ctx context.Context, running *node.Node) error {
		_, clientError = running.Directory.LookupAccessKey(ctx, accessKey)
		_, operatorError = running.Directory.LookupOperatorKey(ctx, accessKey)
		return nil
	}))
	return clientError, operatorError
}

// a and d share no bucket, so both may lose their disks.
func TestEmptyOrRestoredNodeDoesNotConfirmRevokedKey(t *testing.T) {
	for name, isWiped := range map[string]bool{"restored": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				accessKey := s.createCopiedKey("a", "d")
				restore := s.takeBackups("a", "d")
				require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
				if restore(); isWiped {
					s.getMachine("d").wipeDisk()
				}
				s.isolateMachines("a", "d")
				s.startMachines("a", "d")
				clientError, operatorError := s.lookUpKey("a", accessKey)
				require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(clientError))
				require.ErrorContains(s.t, operatorError, "--secret-file")
			})
		})
	}
}

// a and b share a bucket, so at most one of their disks is restored.
func TestRebootedSourcesOfOneBucketConfirmKey(t *testing.T) {
	for name, names := range map[string][]string{"on one of them": {"a", "b"}, "on another node": {"d", "a", "b"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				accessKey := s.createCopiedKey(names...)
				s.isolateMachines(names...)
				for _, name := range names {
					s.getMachine(name).cutPower()
				}
				s.startMachines(names...)
				clientError, operatorError := s.lookUpKey(names[0], accessKey)
				require.NoError(s.t, clientError)
				require.NoError(s.t, operatorError)
			})
		})
	}
}

// The disk images of a and b are in the states that a power cut before the revocation would have left, which the fault model does
// not cover. They refuse the key once they reach the cluster.
func TestTwoRestoredImagesRefuseRevokedKeyOnContact(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createCopiedKey("a", "b")
		restore := s.takeBackups("a", "b")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
		restore()
		isolation := s.isolateMachines("a", "b")
		s.startMachines("a", "b")
		_, _ = s.lookUpKey("a", accessKey)
		isolation.releaseMessages()
		time.Sleep(observationTime)
		s.requireRevokedOn(accessKey, "a", "b")
	})
}

// takeFileBackups is takeBackups for a restore that writes each file again, as tar and cp do.
func (s *scenario) takeFileBackups(names ...string) (restore func(names ...string)) {
	backups := map[string]*vfs.MemFS{}
	for _, name := range names {
		backups[name] = s.getMachine(name).takeSnapshot()
	}
	return func(names ...string) {
		for _, name := range names {
			restored := vfs.NewCrashableMem()
			_, err := vfs.Clone(backups[name], restored, dataDirectory, dataDirectory, vfs.CloneSync)
			require.NoError(s.t, err)
			require.NoError(s.t, seglog.SyncDirectory(restored, restored.PathDir(dataDirectory)))
			s.getMachine(name).restoreDisk(restored)
			s.getMachine(name).cutPower()
		}
	}
}

func TestTwoSourcesRestoredFromFilesRefuseRevokedKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		revokedKey, validKey := s.createCopiedKey("a", "b"), s.createCopiedKey("a", "b")
		restore := s.takeFileBackups("a", "b")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
		restore("a", "b")
		isolation := s.isolateMachines("a", "b")
		for range 2 { // The evidence outlasts a reboot.
			s.getMachine("a").cutPower()
			s.getMachine("b").cutPower()
			s.startMachines("a", "b")
			clientError, operatorError := s.lookUpKey("a", revokedKey)
			require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(clientError))
			require.ErrorContains(s.t, operatorError, "--secret-file")
		}
		isolation.releaseMessages()
		s.waitForCheck(func() error { return errors.Join(s.lookUpKey("a", validKey)) })
	})
}

func TestRebootedSourceAndSourceRestoredFromFilesConfirmKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createCopiedKey("a", "b")
		s.takeFileBackups("a")("a")
		s.getMachine("b").cutPower()
		s.isolateMachines("a", "b")
		s.startMachines("a", "b")
		for _, name := range []string{"a", "b"} {
			require.NoError(s.t, errors.Join(s.lookUpKey(name, accessKey)))
		}
	})
}

// a and b are restored one after the other while the system bucket is unreachable. c then stops before any key is used.
func TestSourcesThatRecoveredWithoutSystemBucketKnowRevocations(t *testing.T) {
	runScenario(t, func(s *scenario) {
		revokedKey, validKey := s.createCopiedKey("a", "b", "c"), s.createCopiedKey("a", "b", "c")
		restore := s.takeFileBackups("a", "b")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
		s.removeFaults()
		s.isolateMachines("a", "b", "c")
		for _, name := range []string{"a", "b"} {
			restore(name)
			s.startMachines(name)
			s.waitForVoter(name)
			time.Sleep(observationTime)
		}
		s.crashMachines("c")
		require.NoError(s.t, errors.Join(s.lookUpKey("a", validKey)))
		key, err := s.getMachine("a").getNode().Directory.LookupAccessKey(s.t.Context(), revokedKey)
		require.Nil(s.t, key, "error: %v", err)
	})
}
