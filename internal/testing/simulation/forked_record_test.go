package simulation

import (
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// createLegacyRecord returns the entry of the record "test/id" after casCount conditional writes of disk format 2.
func createLegacyRecord(value string, casCount uint64, modifiedAt time.Time) replica.Item {
	body := []byte(`"` + value + `"`)
	return replica.Item{Body: body, Entry: &object.Entry{Key: "test/id", Version: object.Version{CASCount: casCount}, ModifiedAt: modifiedAt.UnixNano(),
		Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}}
}

func TestUpgradeKeepsBothSidesOfForkedRecord(t *testing.T) {
	for name, test := range map[string]struct {
		lostCASCount uint64
		survivorAge  time.Duration
		expected     string
		forkedCount  int
	}{
		"one version":                   {2, 0, "surviving", 1},
		"the lost version is higher":    {5, 0, "surviving", 1},
		"the survivor is merely behind": {5, time.Hour, "lost", 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
				s.waitForRegistration()
				s.loseDirectoryWrites(func() {
					s.crashMachines("d", "e")
					running := s.getMachine("a").getNode()
					require.NoError(s.t, running.Reconfigurer.Coordinator.WriteVersioned(s.t.Context(), running.Directory.GetSystemConfig(),
						createLegacyRecord("lost", test.lostCASCount, time.Now())))
				})
				s.crashMachines("a", "b", "c")
				s.startMachines("d", "e")
				s.forceLegacySystemRecovery()
				system, surviving := s.getMachine("h").getNode().Replicas.GetReplica(routing.SystemBucketID), createLegacyRecord("surviving", 2, time.Now().Add(-test.survivorAge))
				s.waitForCheck(func() error { return system.Apply(system.GetConfig().Version, surviving) })
				s.waitForCondition("the rebuild ends", func() bool { return !s.monitor.getNewestConfig(routing.SystemBucketName).IsJoint() })
				s.healCluster()
				s.waitForEveryDirectory("each copy has the expected value, and keeps the other", func(copied *directory.Directory) bool {
					value, isFound := directory.NewTable[string](copied, "test").Get("id")
					forked := directory.NewTable[directory.ForkedRecord](copied, "forked").List()
					return isFound && *value == test.expected && len(forked) == test.forkedCount && (len(forked) == 0 || forked[0].Value == `"lost"`)
				})
			})
		})
	}
}
