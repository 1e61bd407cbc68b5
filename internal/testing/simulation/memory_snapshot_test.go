package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const restoredMemoryIssue = "A machine that is restored with its memory votes until it reaches a witness"

// checkpointDelay suffices for a node to offer a new checkpoint to each of its witnesses.
const checkpointDelay = 10 * time.Second

// restoreWithMark restores the disk and the mark of a, which undoes a write that only a and b hold. Both are down afterwards.
// uninformed receive no checkpoint of a between the snapshot and the restore.
func (s *scenario) restoreWithMark(uninformed ...string) (acknowledged *content) {
	return s.undoWritesWithMark(1, uninformed...)
}

// undoWritesWithMark is restoreWithMark for writeCount writes of testKey. It returns the last one.
func (s *scenario) undoWritesWithMark(writeCount int, uninformed ...string) (acknowledged *content) {
	s.undoWithMark(func() {
		for range writeCount {
			acknowledged = s.putOn("a", "b")
		}
	}, uninformed...)
	return acknowledged
}

// undoWithMark is restoreWithMark for the writes of write.
func (s *scenario) undoWithMark(write func(), uninformed ...string) {
	s.putOn("a", "b", "c")
	host := s.getMachine("a")
	host.crashProcess()
	disk, mark := host.takeSnapshot(), host.mark.Clone()
	isolation := s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints), matchCrossing(uninformed...))
	s.resumeMachines("a")
	s.waitForVoter("a")
	votes := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
	defer votes.releaseMessages()
	write()
	time.Sleep(checkpointDelay)
	s.crashMachines("a", "b")
	host.restoreDisk(disk)
	host.mark = mark
	host.hasRestoredMark.Store(true)
	isolation.releaseMessages()
}

func (s *scenario) waitForSnapshotDetection() {
	s.t.Helper()
	host := s.getMachine("a")
	s.waitForCondition("a has detected the restore and restarted", func() bool { return !host.hasRestoredMark.Load() && host.getNode() != nil })
}

func TestSourceWithRestoredMarkRestartsAsLostBesideWitness(t *testing.T) {
	runScenario(t, func(s *scenario) {
		acknowledged := s.restoreWithMark()
		s.startMachines("a")
		s.requireReadRefused("c")
		s.waitForCondition("a has detected the restore", func() bool { return s.getReplica("a").GetStanding().IsLost })
		s.requireReadRefused("a", "c")
		s.healCluster()
		s.requireHolder("a", acknowledged)
		s.requireRead(acknowledged)
	})
}

func TestNodeWithoutSharedBucketProvesRestoredMark(t *testing.T) {
	runScenario(t, func(s *scenario) {
		acknowledged := s.restoreWithMark("c")
		s.getMachine("a").resumeProcess()
		s.waitForSnapshotDetection()
		s.requireReadRefused("a", "c")
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// Before b returns, a assigns the lost feed sequences again and restarts. The first replies of b are lost.
func TestReturningSourceProvesRestoredMarkAndKeepsItsWrites(t *testing.T) {
	runScenario(t, func(s *scenario) {
		acknowledged := s.restoreWithMark("c", "d", "e", "f", "g", "h")
		s.resumeMachines("a")
		s.waitForVoter("a")
		later := s.writeOn(s.newPut("later"), "a", "c")
		s.addFillerRows("a")
		s.crashMachines("a")
		s.resumeMachines("a")
		requests := s.network.dropMessages(matchSender("b"), matchReceiver("a"))
		s.resumeMachines("b")
		time.Sleep(checkpointDelay)
		require.True(s.t, s.getMachine("a").hasRestoredMark.Load())
		requests.releaseMessages()
		s.waitForSnapshotDetection()
		s.healCluster()
		for _, name := range []string{"a", "b", "c"} {
			s.requireHolder(name, acknowledged)
			s.requireHolder(name, later)
		}
	})
}

// Before b returns, a and c choose a second successor of the version that the undone write has replaced.
func TestKeyThatForkedAfterRestoredMarkConverges(t *testing.T) {
	checkWriteAfterUndoneWrites(t, 1, func(s *scenario, later *content) {
		for _, name := range []string{"a", "b", "c"} {
			s.requireHolder(name, later)
		}
	})
}

func checkWriteAfterUndoneWrites(t *testing.T, undoneCount int, check func(s *scenario, later *content)) {
	for name, isChunked := range map[string]bool{"inline": false, "chunked": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.undoWritesWithMark(undoneCount, "c", "d", "e", "f", "g", "h")
				s.resumeMachines("a")
				s.waitForVoter("a")
				put := s.newPut(testKey)
				put.isChunked = isChunked
				later := s.writeOn(put, "a", "c")
				s.resumeMachines("b")
				s.waitForSnapshotDetection()
				s.healCluster()
				time.Sleep(observationTime)
				check(s, later)
			})
		})
	}
}

// Two undone writes have a higher version than the one that follows the restore.
func TestWriteAfterRestoredMarkOutlastsTwoUndoneWrites(t *testing.T) {
	checkWriteAfterUndoneWrites(t, 2, func(s *scenario, later *content) {
		var actual [][16]byte
		for _, name := range []string{"a", "b", "c"} {
			stored, err := s.getReplica(name).GetEntry(s.getConfig().Version, testKey)
			require.NoError(s.t, err)
			actual = append(actual, stored.MD5)
		}
		knownbug.ExpectFailure(s.t, restoredMemoryIssue, func(t require.TestingT) {
			require.Equal(t, [][16]byte{later.md5, later.md5, later.md5}, actual)
		})
	})
}

// The clock of a is ahead, so its side of the fork has a later time than the write that b and c acknowledge after the detection.
func TestForkRepairKeepsLaterWriteDespiteClockSkew(t *testing.T) {
	for name, isDelete := range map[string]bool{"put": false, "delete": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.restoreWithMark("c", "d", "e", "f", "g", "h")
				s.resumeMachines("a")
				s.waitForVoter("a")
				host := s.getMachine("a")
				host.clockOffset.Store(int64(10 * time.Minute))
				s.putOn("a", "c")
				feeds := s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodScan), matchSender("a"))
				s.resumeMachines("b")
				s.waitForSnapshotDetection()
				s.crashMachines("a")
				feeds.releaseMessages()
				s.waitForVoter("b")
				later := s.newPut(testKey)
				if isDelete {
					later.content = nil
				}
				expected := s.writeOn(later, "b", "c")
				s.resumeMachines("a")
				s.healCluster()
				time.Sleep(observationTime)
				s.requireRead(expected)
			})
		})
	}
}

// a imports the second undone write before it detects the restore.
func TestWriteAfterRestoredMarkOutlastsImportBeforeDetection(t *testing.T) {
	var expected, actual [16]byte
	runScenario(t, func(s *scenario) {
		s.undoWritesWithMark(2, "c", "d", "e", "f", "g", "h")
		s.resumeMachines("a")
		s.waitForVoter("a")
		expected = s.putOn("a", "c").md5
		exchanges := s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		s.resumeMachines("b")
		s.waitForVoter("b")
		isolation := s.isolateMachines("c")
		_, err := s.newClientVia(time.Second, "a").dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		isolation.releaseMessages()
		exchanges.releaseMessages()
		s.waitForSnapshotDetection()
		s.healCluster()
		time.Sleep(observationTime)
		stored, err := s.getReplica("c").GetEntry(s.getConfig().Version, testKey)
		require.NoError(s.t, err)
		actual = stored.MD5
		s.putOn("a", "b", "c") // The final reads of the scenario must not show the loss.
	})
	knownbug.ExpectFailure(t, restoredMemoryIssue, func(t require.TestingT) { require.Equal(t, expected, actual) })
}

// No config names the incarnation of the reboot, because b and c are down.
func TestWitnessesProveRestoredMarkAfterReboot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		host := s.getMachine("a")
		s.crashMachines("a", "c")
		disk, mark := host.takeSnapshot(), host.mark.Clone()
		s.resumeMachines("a")
		s.waitForVoter("a")
		acknowledged := s.putOn("a", "b")
		time.Sleep(checkpointDelay)
		s.crashMachines("b")
		host.cutPower()
		s.resumeMachines("a")
		time.Sleep(checkpointDelay)
		s.crashMachines("a")
		host.restoreDisk(disk)
		host.mark = mark
		host.hasRestoredMark.Store(true)
		host.resumeProcess()
		s.waitForSnapshotDetection()
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// A client that finds its upload missing repeats it with other metadata.
func TestForkWithEqualBodiesConverges(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restoreWithMark("c", "d", "e", "f", "g", "h")
		isolation := s.isolateMachines("b")
		s.resumeMachines("b")
		undone, body, err := s.getMachine("b").getNode().Store.ReadEntry(s.getReplica("b").GetSourceID(), testKey, object.Range{})
		require.NoError(s.t, err)
		s.crashMachines("b")
		isolation.releaseMessages()
		s.resumeMachines("a")
		s.waitForVoter("a")
		later := &object.Entry{Key: testKey, Size: undone.Size, Checksum: undone.Checksum, MD5: undone.MD5,
			Attributes: append(undone.Attributes, object.Attribute{Name: "x-amz-meta-attempt", Value: "2"})}
		_, err = s.newClientVia(time.Second, "a").dispatcher.Write(s.t.Context(), mainBucket, later, body, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		s.resumeMachines("b")
		s.waitForSnapshotDetection()
		s.healCluster()
		s.waitForCondition("b has the later metadata", func() bool {
			stored, err := s.getReplica("b").GetEntry(s.getConfig().Version, testKey)
			return err == nil && slices.Equal(later.Attributes, stored.Attributes)
		})
	})
}

func TestForkConvergesWithoutRestoredDisk(t *testing.T) {
	var expected, actual [16]byte
	runScenario(t, func(s *scenario) {
		s.restoreWithMark("c", "d", "e", "f", "g", "h")
		s.resumeMachines("a")
		s.waitForVoter("a")
		expected = s.putOn("a", "c").md5
		s.resumeMachines("b")
		s.waitForSnapshotDetection()
		s.getMachine("a").wipeDisk()
		s.removeFaults()
		s.resumeMachines("a")
		s.waitForVoter("a")
		time.Sleep(observationTime)
		stored, err := s.getReplica("b").GetEntry(s.getConfig().Version, testKey)
		require.NoError(s.t, err)
		actual = stored.MD5
	})
	require.Equal(t, expected, actual)
}
