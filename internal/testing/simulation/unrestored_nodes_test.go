package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R13: only a, b and c, which are down, know a bucket and an access key.
func TestListsAndUnknownKeysAreUnavailableWhileNodesHaveNotRestored(t *testing.T) {
	for name, isLost := range map[string]bool{"the nodes return": false, "the nodes are drained": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				revokedKey := s.createCopiedKey("h")
				require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
				s.loseDirectoryWrites(func() {
					s.crashMachines("d", "e")
					_, err := s.createBucket("a", lostBucket, []string{"a", "b", "c"})
					require.NoError(s.t, err)
					s.updateAccessKey("a", "lost", &directory.AccessKey{ID: "lost"})
				})
				s.crashMachines("a", "b", "c")
				s.startMachines("d", "e")
				s.forceSystemRecovery()
				time.Sleep(observationTime)
				ctx, admin, survivor := s.t.Context(), s.newAdminVia("h"), s.getMachine("h").getNode().Directory
				_, bucketsErr := admin.ListBuckets(ctx)
				_, namesErr := admin.ListBucketNames(ctx)
				_, configsErr := admin.ListConfigs(ctx, "")
				_, keysErr := admin.ListKeys(ctx)
				_, lookupErr := survivor.LookupAccessKey(ctx, "lost")
				_, handshakeErr := survivor.LookupHandshakeKey(ctx, "lost")
				for index, err := range []error{bucketsErr, namesErr, configsErr, keysErr, lookupErr, handshakeErr, admin.RevokeKey(ctx, "lost")} {
					require.ErrorContains(s.t, err, "nodes [a b c] have not restored the directory", "request %d", index)
				}
				require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(lookupErr))
				key, err := survivor.LookupAccessKey(ctx, revokedKey)
				require.NoError(s.t, err)
				require.Nil(s.t, key)

				expectedCount := 1
				if isLost {
					s.markDraining("a", "b", "c")
				} else {
					expectedCount++
					s.startMachines("a", "b", "c")
				}
				var names []adminapi.BucketName
				s.waitForCheck(func() (err error) {
					names, err = admin.ListBucketNames(ctx)
					return err
				})
				require.Len(s.t, names, expectedCount)
				s.waitForCheck(func() error { return survivor.ConfirmKeys(ctx) }) // Every node has rebooted.
				s.waitForCheck(func() (err error) {
					key, err = survivor.LookupAccessKey(ctx, "lost")
					return err
				})
				require.Equal(s.t, isLost, key == nil)
			})
		})
	}
}

// R13: the survivor is restored to before a revocation, and all nodes that hold it are down.
func TestKeysAreSuspendedWhileOnlyStoppedNodesCanHoldRevocations(t *testing.T) {
	holders := []string{"a", "b", "c", "d", "e"}
	for name, isLost := range map[string]bool{"the nodes return": false, "the nodes are drained": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				_, err := s.newAdminVia("h").UpdateLimits(s.t.Context(), adminapi.LimitsRequest{MovesPerNode: new(0)})
				require.NoError(s.t, err)
				s.updateAccessKey("h", "valid", &directory.AccessKey{ID: "valid"})
				revokedKey := s.createCopiedKey("h")
				restore := s.takeFileBackups("h")
				require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
				s.loseDirectoryWrites(func() {
					restore("h")
					time.AfterFunc(time.Second, func() { s.crashMachines(holders...) })
				})
				s.forceSystemRecovery()
				for deadline := time.Now().Add(observationTime); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
					for _, name := range []string{"f", "g", "h"} {
						copied := s.getMachine(name).getNode().Directory
						_, err := copied.LookupAccessKey(s.t.Context(), revokedKey)
						require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "node %s: %v", name, err)
						_, err = copied.LookupOperatorKey(s.t.Context(), revokedKey)
						require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "node %s: %v", name, err)
						_, isFound := copied.GetAccessKey(revokedKey)
						require.False(s.t, isFound, "node %s", name)
					}
				}
				survivor := s.getMachine("h").getNode().Directory
				operator := adminapi.NewClient(s.getMachine("g").getNode().Reconfigurer.Caller.Transport, []string{"h"})
				s.updateAccessKey("h", "new", &directory.AccessKey{ID: "new"})
				key, err := survivor.LookupAccessKey(s.t.Context(), "new")
				require.NotNil(s.t, key, "%v", err)

				if isLost {
					require.ErrorContains(s.t, operator.ConfirmKeys(s.t.Context()), "have not restored the directory")
					for _, name := range holders {
						require.NoError(s.t, survivor.Nodes.Update(s.t.Context(), name, func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
							record.IsDraining, record.DrainAt = true, time.Now().Add(time.Hour).UnixNano()
							return record, nil
						}))
					}
					time.Sleep(observationTime)
					_, err = survivor.LookupAccessKey(s.t.Context(), revokedKey)
					require.ErrorContains(s.t, err, "reelstore key confirm", "a drain confirms no key")
					require.NoError(s.t, survivor.AccessKeys.Update(s.t.Context(), revokedKey, func(*directory.AccessKey) (*directory.AccessKey, error) { return nil, nil }))
				} else {
					s.startMachines(holders...) // After their reboots, these disks may have been restored too.
				}
				s.waitForCheck(func() error { return operator.ConfirmKeys(s.t.Context()) })
				s.waitForCheck(func() (err error) {
					key, err = survivor.LookupAccessKey(s.t.Context(), "valid")
					return err
				})
				require.NotNil(s.t, key)
				key, err = survivor.LookupAccessKey(s.t.Context(), revokedKey)
				require.NoError(s.t, err)
				require.Nil(s.t, key)
			})
		})
	}
}

// R13: the survivor h and a share a bucket, and both are restored to before a revocation.
func TestKeysAreSuspendedIfSurvivorAndItsPeerAreRestored(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		_, err := s.createBucket("a", "shared", []string{"a", "b", "h"})
		require.NoError(s.t, err)
		revokedKey := s.createCopiedKey("a", "h")
		restore := s.takeFileBackups("a", "h")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), revokedKey))
		s.crashMachines(s.names...)
		restore("a", "h")
		s.getMachine("f").wipeDisk()
		s.getMachine("g").wipeDisk()
		s.startMachines("a", "f", "g", "h")
		s.forceSystemRecovery()
		for _, name := range []string{"h", "a"} {
			s.waitForCheck(func() error { return s.getMachine(name).getNode().Directory.Refresh(s.t.Context()) })
			clientError, operatorError := s.lookUpKey(name, revokedKey)
			require.ErrorContains(s.t, clientError, "have not restored the directory", "node %s", name)
			require.ErrorContains(s.t, operatorError, "have not restored the directory", "node %s", name)
		}
	})
}

// The command ends as soon as the survivor has installed the forced config.
func TestInterruptedSystemRecoveryDoesNotWaitForAbandonedSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("f", "g")
		survivor := s.getMachine("h")
		forced, err := survivor.getNode().Directory.GetSystemConfig().ForceRebuild(survivor.getDestination(), s.listDestinations([]string{"d", "e"}), time.Now().UnixNano())
		require.NoError(s.t, err)
		require.NoError(s.t, survivor.getNode().Replicas.Install(forced))
		time.Sleep(nameChangeDelay)
		_, err = survivor.getNode().Directory.LookupName(s.t.Context(), lostBucket)
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err), "%v", err)
	})
}
