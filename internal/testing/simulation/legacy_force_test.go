package simulation

import (
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// forceLegacySystemRecovery forces the system bucket from h as disk format 2 does, without an epoch.
func (s *scenario) forceLegacySystemRecovery() {
	s.startMachines("h")
	time.Sleep(time.Second)
	survivor := s.getMachine("h")
	forced, err := survivor.getNode().Directory.GetSystemConfig().ForceRebuild(survivor.getDestination(), s.listDestinations([]string{"d", "e"}), time.Now().UnixNano())
	require.NoError(s.t, err)
	forced.Epoch = 0
	require.NoError(s.t, survivor.getNode().Replicas.Install(forced))
}

func TestDirectoryIsRestoredAfterForcedRecoveryOfEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
		s.waitForRegistration()
		s.loseDirectoryWrites(func() {
			_, err := s.createBucket("a", lostBucket, []string{"a", "b", "c"})
			require.NoError(s.t, err)
		})
		s.forceLegacySystemRecovery()
		s.healCluster()
		s.waitForEveryDirectory("the name is restored", func(copied *directory.Directory) bool { return copied.GetConfigByName(lostBucket) != nil })
	})
}

const laterBucketID, lostBucketID routing.PartitionID = 1<<63 | 1, 1<<63 | 2

// legacyBucket describes a bucket of disk format 1 or 2 that is called lostBucket.
type legacyBucket struct {
	firstVersion, version uint64
	key                   string // Of its only object, or "" if it is empty.
}

// installLegacyBucket creates bucket on sources. It returns the config, and the entry of the name, which it does not store.
func (s *scenario) installLegacyBucket(bucket legacyBucket, partitionID routing.PartitionID, sources ...string) (*routing.Config, replica.Item) {
	config, err := routing.NewConfig(partitionID, lostBucket, bucket.version, s.listDestinations(sources), time.Now().UnixNano())
	require.NoError(s.t, err)
	config.Epoch, config.FirstVersion = 0, bucket.firstVersion
	for _, name := range sources {
		replicas := s.getMachine(name).getNode().Replicas
		require.NoError(s.t, replicas.Install(config))
		if bucket.key != "" {
			entry := &object.Entry{Key: bucket.key, Version: object.Version{Timestamp: 1}}
			require.NoError(s.t, replicas.GetReplica(partitionID).Apply(config.Version, replica.Item{Entry: entry}))
		}
	}
	body := wire.Encode(config)
	return config, replica.Item{Body: body, Entry: &object.Entry{Key: "name/" + lostBucket, Version: object.Version{CASCount: 1},
		Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}}
}

// reuseNameInEarlierRelease leaves lost, which only a, b and c know, and later, whose name entry has the same version.
// It returns the recovered name of lost.
func (s *scenario) reuseNameInEarlierRelease(lost, later legacyBucket) string {
	require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
	s.waitForRegistration()
	var recoveredName string
	s.loseDirectoryWrites(func() {
		s.crashMachines("d", "e")
		config, item := s.installLegacyBucket(lost, lostBucketID, "a", "b", "c")
		running := s.getMachine("a").getNode()
		require.NoError(s.t, running.Reconfigurer.Coordinator.WriteVersioned(s.t.Context(), running.Directory.GetSystemConfig(), item))
		recoveredName = config.DeriveRecoveredName()
	})
	s.crashMachines("a", "b", "c")
	s.startMachines("d", "e")
	_, item := s.installLegacyBucket(later, laterBucketID, "d", "e", "h")
	system := s.getMachine("h").getNode().Replicas.GetReplica(routing.SystemBucketID)
	s.forceLegacySystemRecovery()
	s.waitForCheck(func() error { return system.Apply(system.GetConfig().Version, item) })
	s.startMachines("a", "b", "c")
	return recoveredName
}

// waitForObjectOnAllNodes returns an error unless each node finds key in bucket within stepTimeout.
func (s *scenario) waitForObjectOnAllNodes(bucket, key string) error {
	return waitUntil(stepTimeout, func() error {
		for _, name := range s.names {
			if _, err := s.getMachine(name).getNode().Dispatcher.Get(s.t.Context(), bucket, key, dispatch.GetOptions{}); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestBucketWhoseNameEarlierReleaseReusedIsRenamed(t *testing.T) {
	for name, test := range map[string]struct{ lost, later legacyBucket }{
		"lost has the higher version":   {legacyBucket{1, 9, "lost"}, legacyBucket{1, 1, "later"}},
		"lost is of disk format 1":      {legacyBucket{0, 9, "lost"}, legacyBucket{1, 1, "later"}},
		"disk format 1, lost is ahead":  {legacyBucket{0, 9, "lost"}, legacyBucket{0, 1, "later"}},
		"disk format 1, later is ahead": {legacyBucket{0, 1, "lost"}, legacyBucket{0, 9, "later"}},
		"lost is empty":                 {legacyBucket{1, 9, ""}, legacyBucket{1, 1, "later"}},
		"later was created twice":       {legacyBucket{1, 1, "lost"}, legacyBucket{9, 9, "later"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				recoveredName := s.reuseNameInEarlierRelease(test.lost, test.later)
				require.NoError(s.t, s.waitForObjectOnAllNodes(lostBucket, test.later.key))
				if test.lost.key != "" {
					require.NoError(s.t, s.waitForObjectOnAllNodes(recoveredName, test.lost.key))
				}
				s.crashMachines(s.names...)
				s.healCluster()
				require.NoError(s.t, s.waitForObjectOnAllNodes(lostBucket, test.later.key))
			})
		})
	}
}

// The system bucket's entry of the name holds the bucket that yields.
func TestLostBucketWithHigherFirstVersionKeepsReusedName(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.reuseNameInEarlierRelease(legacyBucket{9, 9, "lost"}, legacyBucket{1, 1, ""})
		require.NoError(s.t, s.waitForObjectOnAllNodes(lostBucket, "lost"))
		s.waitForEveryDirectory("the empty bucket is deleted", func(copied *directory.Directory) bool {
			later := copied.GetConfig(laterBucketID)
			return later != nil && later.Status == routing.StatusDeleted
		})
		time.Sleep(nameChangeDelay)
		_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
		require.Equal(s.t, wire.CodeAlreadyExists, wire.GetCode(err), "%v", err)
	})
}

func TestLookupOfFormerNameDoesNotReturnRenamedBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		config, err := routing.NewConfig(lostBucketID, lostBucket, 1, s.listDestinations([]string{"a", "b", "c"}), 1)
		require.NoError(s.t, err)
		copied := s.getMachine("e").getNode().Directory
		copied.AdvanceConfig(config)
		copied.AdvanceConfig(config.ReopenAs(config.DeriveRecoveredName()))
		_, err = copied.LookupName(s.t.Context(), lostBucket)
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err), "%v", err)
		s.crashMachines("e") // Only its memory holds those configs.
	})
}

func TestBackupOfSurvivorDoesNotReviveObjectThatEarlierReleaseLost(t *testing.T) {
	var readErr error
	runLegacyScenario(t, func(s *scenario) {
		s.storeEmptyObject("lost", object.Version{Timestamp: 1})
		survivor := s.getMachine("c")
		backup := survivor.takeSnapshot()
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).wipeDisk()
		}
		s.startMachines("a", "b", "c")
		time.Sleep(observationTime)
		forced, err := s.getConfig().ForceRebuild(survivor.getDestination(), s.listDestinations([]string{"d", "e"}), time.Now().UnixNano())
		require.NoError(s.t, err)
		forced.Epoch = 0
		require.NoError(s.t, survivor.getNode().Directory.RecordConfig(s.t.Context(), forced))
		s.observeMachines()
		s.healCluster()
		survivor.restoreDisk(backup)
		s.healCluster()
		_, readErr = s.newClientVia(time.Second, "c").dispatcher.Get(s.t.Context(), mainBucket, "lost", dispatch.GetOptions{})
		require.Contains(s.t, []wire.Code{wire.CodeOK, wire.CodeNotFound}, wire.GetCode(readErr), "%v", readErr)
	})
	require.Error(t, readErr)
}
