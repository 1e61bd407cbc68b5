package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// forceSystemRecoveryFromBackup restores h, wipes f and g, and forces the system bucket while all other nodes are down. It then starts those.
func (s *scenario) forceSystemRecoveryFromBackup(restore func(names ...string)) {
	s.crashMachines(s.names...)
	restore("h")
	s.getMachine("f").wipeDisk()
	s.getMachine("g").wipeDisk()
	s.startMachines(systemNames...)
	s.forceSystemRecovery()
	s.startMachines(slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return slices.Contains(systemNames, name) })...)
	time.Sleep(observationTime)
}

// R13: the survivor's backup follows a forced recovery of disk format 2, and precedes the epoch that the upgrade raises for it.
func TestSystemRecoveryFromBackupSkipsEpochOfUpgrade(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
		s.waitForRegistration()
		validKey, revokedKey := s.createCopiedKey("h"), s.createCopiedKey("h")
		legacy := s.getMachine("h").getNode().Directory.GetSystemConfig().CreateSuccessor()
		legacy.Version += 1_000_000
		require.True(s.t, legacy.LacksForcedEpoch())
		isolation := s.network.rejectMessages(matchSender(systemNames...), matchReceiver(systemNames...))
		for _, name := range systemNames {
			require.NoError(s.t, s.getMachine(name).getNode().Replicas.Install(legacy))
		}
		restore := s.takeFileBackups("h")
		isolation.releaseMessages()
		time.Sleep(observationTime)
		require.NoError(s.t, s.newAdminVia("h").RevokeKey(s.t.Context(), revokedKey))
		s.forceSystemRecoveryFromBackup(restore)
		s.requireRevokedOn(revokedKey, s.names...)
		for _, name := range s.names {
			require.NoError(s.t, errors.Join(s.lookUpKey(name, validKey)), "node %s", name)
		}
	})
}

// R7: one backup of each survivor restores the bucket and the system bucket twice, so no running node knows of the first recovery.
func TestSecondRecoveryFromOneBackupKeepsItsWrites(t *testing.T) {
	for name, age := range map[string]time.Duration{"new bucket": 0, "after ten years": 10 * 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				restore := s.takeFileBackups("c", "h")
				recoverAndWrite := func() object.Version {
					s.crashMachines(s.names...)
					restore("c", "h")
					for _, name := range []string{"a", "b", "f", "g"} {
						s.getMachine(name).wipeDisk()
					}
					for _, name := range s.names {
						s.getMachine(name).clockOffset.Store(int64(age))
					}
					s.startMachines("h", "f", "g", "c", "a", "b")
					s.forceSystemRecovery()
					time.Sleep(observationTime)
					_, err := s.forceRecoveryVia("c", "c", []string{"a", "b"})
					require.NoError(s.t, err)
					time.Sleep(observationTime)
					version := s.createEmptyObject("c")
					s.healCluster()
					time.Sleep(observationTime) // d and e copy the directory.
					return version
				}
				lostVersion, keptVersion := recoverAndWrite(), recoverAndWrite()
				require.True(s.t, lostVersion.IsBelow(keptVersion), "%s does not precede %s", lostVersion, keptVersion)
				found, err := s.newClientVia(time.Second, "a").dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
				require.NoError(s.t, err)
				require.Equal(s.t, keptVersion, found.Entry.Version)
			})
		})
	}
}

// The delayed config has the later time, and so the higher version.
func TestSurvivorRefusesConcurrentForcedConfigOfHigherVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.loseTwoDisks(false)
		s.getMachine("f").clockOffset.Store(int64(time.Minute))
		offer := s.network.holdMessages(matchRequests(wire.MethodExchangeConfig), matchSender("f"), func(m *message) bool {
			return m.decodeRequest().(*wire.ExchangeConfigRequest).Config.WasForced()
		})
		waitForDelayed := startCall(func() error {
			_, err := s.forceRecoveryVia("f", "c", []string{"a", "b"})
			return err
		})
		s.waitForCapture(offer)
		_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
		require.NoError(s.t, err)
		offer.releaseMessages()
		require.ErrorContains(s.t, waitForDelayed(), "another forced recovery")
		s.waitForSources("cde")
	})
}
