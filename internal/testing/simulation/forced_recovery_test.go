package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const lostBucket = "lost"

// loseDirectoryWrites runs write while h is down, lets every other node copy the result, and then destroys f and g.
func (s *scenario) loseDirectoryWrites(write func()) {
	s.t.Helper()
	s.crashMachines("h")
	write()
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		if running := s.getMachine(name).getNode(); running != nil {
			require.NoError(s.t, running.Directory.Refresh(s.t.Context()))
		}
	}
	s.getMachine("f").wipeDisk()
	s.getMachine("g").wipeDisk()
	time.Sleep(observationTime) // The messages to h time out.
	s.startMachines("h", "f", "g")
}

func (s *scenario) forceSystemRecovery() {
	s.t.Helper()
	s.waitForCheck(func() error { // A node that has lost all its heartbeat partners restarts first.
		_, err := s.forceRecover("h", routing.SystemBucketID, "h", []string{"f", "g"}, s.listStoppedSources(routing.SystemBucketID)...)
		return err
	})
	s.waitForCondition("h serves", func() bool {
		return s.getMachine("h").getNode().Replicas.GetReplica(routing.SystemBucketID).IsVoter()
	})
}

func (s *scenario) waitForEveryDirectory(description string, isTrue func(*directory.Directory) bool) {
	s.t.Helper()
	s.waitForCondition(description, func() bool {
		return !slices.ContainsFunc(s.names, func(name string) bool { return !isTrue(s.getMachine(name).getNode().Directory) })
	})
}

func (s *scenario) updateAccessKey(via, id string, key *directory.AccessKey) {
	s.t.Helper()
	require.NoError(s.t, s.runCommand(via, func(ctx context.Context, running *node.Node) error {
		return running.Directory.AccessKeys.Update(ctx, id, func(*directory.AccessKey) (*directory.AccessKey, error) { return key, nil })
	}))
}

// R13: the survivor has missed a creation, a config, a new key and a revocation.
func TestForcedSystemRecoveryRestoresEntriesFromCopies(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.updateAccessKey("h", "revoked", &directory.AccessKey{ID: "revoked"})
		s.healCluster()
		var created, labelled *routing.Config
		s.loseDirectoryWrites(func() {
			var err error
			created, err = s.createBucket("e", lostBucket, []string{"a", "b", "c"})
			require.NoError(t, err)
			labelled, err = s.proposeLabel("e", "X")
			require.NoError(t, err)
			s.updateAccessKey("e", "created", &directory.AccessKey{ID: "created"})
			s.updateAccessKey("e", "revoked", nil)
		})
		s.forceSystemRecovery()
		time.Sleep(nameChangeDelay)
		_, err := s.createBucket("h", lostBucket, []string{"c", "d", "e"})
		require.Equal(t, wire.CodeAlreadyExists, wire.GetCode(err), "%v", err)
		s.waitForEveryDirectory("every copy has the lost entries", func(copied *directory.Directory) bool {
			_, hasCreated := copied.AccessKeys.Get("created")
			_, hasRevoked := copied.AccessKeys.Get("revoked")
			return hasCreated && !hasRevoked && copied.IsRecorded(labelled) && copied.GetConfigByName(lostBucket).IsEqual(created)
		})
		s.updateAccessKey("h", "created", nil)
		s.waitForEveryDirectory("the restored key is revoked", func(copied *directory.Directory) bool {
			_, isFound := copied.AccessKeys.Get("created")
			return !isFound
		})
		s.healCluster()
	})
}

// Only e, which wrote the entry, can write it back.
func TestRestoredEntryKeepsItsTimeAndWriter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		readEntry := func(name string) object.Entry {
			running := s.getMachine(name).getNode()
			stored, err := running.Store.GetEntry(running.Replicas.GetReplica(routing.SystemBucketID).GetSourceID(), "key/created")
			require.NoError(s.t, err)
			return stored.Entry
		}
		s.waitForRegistration()
		var expected object.Entry
		s.loseDirectoryWrites(func() {
			s.crashMachines("a", "b", "c", "d")
			s.updateAccessKey("e", "created", &directory.AccessKey{ID: "created"})
			expected = readEntry("f")
		})
		s.forceSystemRecovery()
		s.waitForCondition("h has the entry", func() bool { return readEntry("h").Version == expected.Version })
		require.NotZero(s.t, expected.ModifiedAt)
		require.Equal(s.t, []any{expected.ModifiedAt, expected.WriterID}, []any{readEntry("h").ModifiedAt, readEntry("h").WriterID})
	})
}

// R13: every node that knows the bucket is down while its name is taken again.
func TestBucketWhoseNameWasLostYieldsToLaterBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var lost *routing.Config
		s.waitForRegistration()
		s.loseDirectoryWrites(func() {
			s.crashMachines("d", "e")
			var err error
			lost, err = s.createBucket("a", lostBucket, []string{"a", "b", "c"})
			require.NoError(t, err)
		})
		s.crashMachines("a", "b", "c")
		s.startMachines("d", "e")
		s.forceSystemRecovery()
		s.markDraining("a", "b", "c")
		s.network.removeFaults() // Dropped announcements would raise their timeout above that of a step.
		time.Sleep(nameChangeDelay)
		later, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
		require.NoError(t, err)
		s.startMachines("a", "b", "c")
		s.waitForEveryDirectory("the name has one bucket", func(copied *directory.Directory) bool {
			known := copied.GetConfig(lost.PartitionID)
			return copied.GetConfigByName(lostBucket).IsEqual(later) && known != nil && known.Status == routing.StatusDeleted
		})
		s.healCluster()
	})
}

// startRacingRecovery destroys a and b after they have chosen the commit of a split unnoticed, and holds the forced config
// on its way to c.
func (s *scenario) startRacingRecovery() (committed *routing.Config, held *interceptor, waitForCommand func() error) {
	s.stopSplitBefore(routing.SplitCommitted)
	committed, err := s.getConfig().CommitSplit(routing.MoveRecord{})
	require.NoError(s.t, err)
	s.getMachine("a").wipeDisk()
	s.getMachine("b").wipeDisk()
	s.network.rejectMessages(matchReceiver("a", "b"))
	held = s.network.holdMessages(matchRequests(wire.MethodExchangeConfig), matchReceiver("c"), func(m *message) bool {
		return m.decodeRequest().(*wire.ExchangeConfigRequest).Config.WasForced()
	})
	waitForCommand = startCall(func() error {
		_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
		return err
	})
	s.waitForCapture(held)
	return committed, held, waitForCommand
}

func (s *scenario) deliverToChildSources(config *routing.Config) {
	for name := range strings.SplitSeq(childSourceNames, "") {
		require.NoError(s.t, s.getMachine(name).getNode().Replicas.Install(config))
	}
}

// R14: the commit reaches the child's sources after the command has asked them.
func TestForcedRecoveryFencesChildSources(t *testing.T) {
	t.Run("the forced config reaches the survivor first", func(t *testing.T) {
		runSplitScenario(t, func(s *scenario) {
			expected := s.putOn("a", "c")
			committed, held, waitForCommand := s.startRacingRecovery()
			s.deliverToChildSources(committed.GetCarriedChild())
			for name := range strings.SplitSeq(childSourceNames, "") {
				require.True(t, s.getMachine(name).getNode().Replicas.GetReplica(committed.Split.ChildID).GetConfig().IsView(), "node %s serves the child", name)
			}
			held.releaseMessages()
			require.NoError(t, waitForCommand())
			s.waitForSources("cde")
			s.waitForCondition("the child is discarded", func() bool { return !s.getMachine("i").hasData(committed.Split.ChildID) })
			s.requireRead(expected)
		})
	})
	t.Run("the commit reaches the survivor first", func(t *testing.T) {
		runSplitScenario(t, func(s *scenario) {
			committed, held, waitForCommand := s.startRacingRecovery()
			s.deliverToChildSources(committed)
			s.waitForCheck(func() error {
				child := committed.GetCarriedChild()
				return errors.Join(s.getMachine("i").checkVoter(child), s.getMachine("j").checkVoter(child))
			})
			written := s.newPut(testKey)
			require.NoError(t, s.newClientVia(time.Second, "j").writeObject(written))
			held.releaseMessages()
			require.NoError(t, waitForCommand())
			require.Equal(t, splitPoint, s.getConfig().Interval.End)
			s.healCluster()
			s.requireRead(written.content)
		})
	})
}

// R11: a and b are down during the forced recovery, and then start with their data, cut off from all other nodes.
func TestAbandonedSourcesDoNotServeAfterRestart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		require.NoError(t, s.forceRecovery("c", "d", "e"))
		s.waitForSources("cde")
		written := s.putOn("c", "d", "e")
		time.Sleep(observationTime) // The pushes to a and b time out.
		s.isolateMachines("a", "b")
		s.startMachines("a", "b")
		time.Sleep(observationTime)
		s.requireReadRefused("a", "b")
		require.Error(t, s.newClientVia(time.Second, "a", "b").writeObject(s.newPut(testKey)))
		s.healCluster()
		s.requireRead(written)
	})
}

// a and b keep running behind a partition, which the operator has mistaken for their destruction. What they accept is lost,
// but it never reaches the recovered bucket, and they stop once they reach any other node.
func TestCutOffSourcesDoNotAffectRecoveredBucket(t *testing.T) {
	runUncheckedScenario(t, 10, func(s *scenario) {
		s.waitForRegistration()
		s.writeText("c", testKey, "before")
		time.Sleep(time.Second) // The third source stores the write.
		s.waitForAnnouncements("a", "b")
		abandoned := s.getConfig()
		s.isolateMachines("a", "b")
		s.requireSilentNodes("e", adminapi.ForceRecoverRequest{Name: mainBucket}, "a b", "main --destroyed a,b")
		_, err := s.forceRecover("e", s.partitionID, "c", []string{"d", "e"}, "a", "b")
		require.NoError(s.t, err)
		s.waitForSources("cde")
		s.writeText("c", testKey, "recovered")
		s.writeText("a", testKey, "cut off")
		s.writeText("a", testKey, "cut off again")
		s.healCluster()
		require.Equal(s.t, "recovered", s.readTestKeyText(s.newDispatcherWithConfig(abandoned)))
		require.NoError(s.t, s.writeWithConfig(abandoned, "redirected"))
		require.Equal(s.t, "redirected", s.readTestKeyText(s.getMachine("c").getNode().Dispatcher))
	})
}

// R19: only the directory knows every source, so the command changes nothing without it.
func TestForcedRecoveryNeedsSystemBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.crashMachines("a", "b", "f", "g")
		require.ErrorContains(t, s.forceRecovery("c", "d", "e"), "it must be recovered first")
		require.False(t, s.getConfig().WasForced())
		s.startMachines("f", "g")
		s.waitForCheck(func() error { return s.forceRecovery("c", "d", "e") })
	})
}
