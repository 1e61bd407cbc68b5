package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *scenario) waitForRecovering(name string) {
	s.t.Helper()
	s.waitForCondition(name+" is recovering", func() bool { return s.getConfig().FindSource(routing.NodeID(name)).IsRecovering })
}

// R1 and R11: a write is on a and b, and a is wiped. a and c are no quorum, before or after a's incarnation is named.
func TestWipedSourceDoesNotVote(t *testing.T) {
	for name, isNamed := range map[string]bool{"unnamed incarnation": false, "recovering": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				written := s.putOn("a", "b")
				s.blockSyncs("a", "b")
				s.getMachine("a").wipeDisk()
				if isNamed {
					s.startMachines("a")
					s.waitForRecovering("a")
				}
				s.isolateMachines("b")
				s.startMachines("a")
				time.Sleep(observationTime)
				s.requireReadRefused("c", "a")
				s.healCluster()
				s.requireHolder("a", written)
			})
		})
	}
}

// R8: while a recovers, a write that only b receives overwrites the acknowledged entry. It does so either between the
// entry's row and its fetch, or before the page with that row, which moves the row past the first page's head.
func TestSyncDeliversOverwrittenEntry(t *testing.T) {
	for name, isHeld := range map[string]filter{
		"before the fetch": matchRequests(wire.MethodBackfill),
		"before the end page": matchAll(matchRequests(wire.MethodFeed),
			func(m *message) bool { return m.decodeRequest().(*wire.FeedRequest).Cursor.Sequence > 0 }),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.addFillerRows("b", "c")
				s.putOn("a", "b")
				held := s.network.holdMessages(matchSender("a"), matchReceiver("b"), isHeld, func(m *message) bool {
					fetch, isFetch := m.decodeRequest().(*wire.FetchRequest)
					return !isFetch || bytes.Contains(wire.Encode(fetch), []byte(testKey))
				})
				s.getMachine("a").wipeDisk()
				s.startMachines("a")
				s.waitForCapture(held)
				overwrite := s.writeTimestampedOn(s.newPut(testKey), "b")
				held.releaseMessages()
				s.waitForVoter("a")
				s.requireHolder("a", overwrite)
			})
		})
	}
}

// R8: an overwrite moves a key's row past c's cursor on b. b is rolled back, so the row is behind the cursor again.
func TestCursorRestartsAfterRollback(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, b := s.putOn("a", "b"), s.getMachine("b")
		s.addFillerRows("a", "b", "c")
		snapshot := b.takeSnapshot()
		s.writeTimestampedOn(s.newPut(testKey), "b")
		secondPage := s.network.rejectMessages(matchRequests(wire.MethodFeed), matchSender("c"), matchBucket(s.partitionID),
			func(m *message) bool { return m.decodeRequest().(*wire.FeedRequest).Cursor.Sequence > 3000 })
		require.Error(s.t, s.syncCopy("c", "b"))
		secondPage.releaseMessages()

		b.restoreDisk(snapshot)
		b.cutPower()
		s.startMachines("b")
		s.waitForVoter("b")
		s.waitForVoter("c")
		require.NoError(s.t, s.syncCopy("c", "b"))
		s.requireHolder("c", written)
	})
}

// The mark advances on every fsync: a and c choose a config on an otherwise idle bucket, and a is restored to just before.
func TestRestoredAcceptorCannotChooseAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockDirectoryWrites()
		snapshot, isolation := s.getMachine("a").takeSnapshot(), s.isolateMachines("b")
		_, err := s.proposeLabel("c", "X")
		require.NoError(s.t, err)
		s.getMachine("c").crashProcess()
		s.getMachine("a").restoreDisk(snapshot)
		isolation.releaseMessages()
		s.startMachines("a")
		_, err = s.proposeLabel("b", "Y")
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		s.healCluster()
		require.Equal(s.t, "X", s.getConfig().Settings.CORS)
	})
}

// The mark names an incarnation: a is wiped, so its mark is small, and is then restored from a backup with a longer log.
func TestBackupAfterWipeIsNotProven(t *testing.T) {
	runScenario(t, func(s *scenario) {
		a := s.getMachine("a")
		snapshot, written := a.takeSnapshot(), s.putOn("a", "b")
		isolation := s.isolateMachines("a")
		a.wipeDisk()
		s.startMachines("a")
		a.restoreDisk(snapshot)
		isolation.releaseMessages()
		s.isolateMachines("b")
		s.startMachines("a")
		s.requireReadRefused("c", "a")
		s.healCluster()
		s.requireRead(written)
	})
}

// loseTwoDisks wipes a and then b. In between a reboots, so that its disk no longer looks empty.
func (s *scenario) loseTwoDisks(isFirstLossNamed bool) {
	syncs, a := s.blockSyncs("a", "b", "c"), s.getMachine("a")
	proposals := s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), func(*message) bool { return !isFirstLossNamed })
	a.wipeDisk()
	s.startMachines("a")
	time.Sleep(time.Second)
	require.Equal(s.t, isFirstLossNamed, s.getConfig().FindSource("a").IsLost)
	a.cutPower()
	s.getMachine("b").wipeDisk()
	syncs.releaseMessages()
	proposals.releaseMessages()
	s.startMachines("a", "b")
	time.Sleep(observationTime)
}

// "lost" is durable, on the disk and in the config: both copies of a write are gone, and it must not read as absent.
func TestTwoLostDisksBlockBucket(t *testing.T) {
	for name, isFirstLossNamed := range map[string]bool{"lost on the disk": false, "lost in the config": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b")
				s.loseTwoDisks(isFirstLossNamed)
				s.requireReadRefused()
			})
		})
	}
}

func (s *scenario) forceRecovery(survivor string, destinations ...string) error {
	_, err := s.forceRecover("e", s.partitionID, survivor, destinations, s.listStoppedSources(s.partitionID)...)
	return err
}

func TestForcedRecoveryRebuildsFromSurvivor(t *testing.T) {
	for name, destinations := range map[string][]string{"on spare nodes": {"d", "e"}, "on the wiped nodes": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				written := s.putOn("a", "c")
				require.Equal(s.t, wire.CodeInvalid, wire.GetCode(s.forceRecovery("c", "d", "e")), "the bucket still has a quorum")
				s.loseTwoDisks(false)
				require.NoError(s.t, s.forceRecovery("c", destinations...))
				s.healCluster()
				s.waitForSources("c" + destinations[0] + destinations[1])
				s.requireHolder(destinations[0], written)
				s.requireRead(s.putOn(destinations...))
			})
		})
	}
}

// With one source down and a second rebooted, the bucket waits until an operator confirms the rebooted disk.
func TestConfirmedDiskEndsWait(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		s.getMachine("b").crashProcess()
		s.getMachine("a").cutPower()
		s.startMachines("a")
		time.Sleep(observationTime)
		s.requireReadRefused()
		require.NoError(s.t, s.confirmDisk("a"))
		s.waitForVoter("a")
		s.requireRead(written)
		s.healCluster()
	})
}

func TestConfirmationOfLostDiskHasNoEffect(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		s.getMachine("b").crashProcess()
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		require.NoError(s.t, s.confirmDisk("a"))
		time.Sleep(observationTime)
		s.requireReadRefused()
	})
}

// R11 and R12: every machine loses power, and one of the write's two holders comes back from a backup.
func TestClusterRecoversFromPowerCut(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshot, written := s.getMachine("a").takeSnapshot(), s.putOn("a", "b")
		s.getMachine("a").restoreDisk(snapshot)
		for _, host := range s.machines {
			host.cutPower()
		}
		s.startMachines("a", "c", "d", "e", "f", "g", "h")
		time.Sleep(observationTime)
		s.requireReadRefused()
		s.blockSyncs("a", "b")
		s.blockSyncs("c", "b")
		s.startMachines("b")
		time.Sleep(observationTime)
		s.requireReadRefused()
		s.healCluster()
		s.requireRead(written)
	})
}

// R12: c is cut off. a is moved away and wiped, and b is restored to before the move. a, b and c form a recovery quorum
// of the old config, and only the directory knows that it has a successor.
func TestRecoveryQuorumConsultsDirectory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshot, isolation := s.getMachine("b").takeSnapshot(), s.isolateMachines("c")
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		written, committed := s.putOn("b", "d"), s.getConfig()
		s.waitForCondition("a is drained", func() bool { return !s.getMachine("a").hasData(s.partitionID) })

		s.blockDirectoryFeed("a", "b", "c")
		s.getMachine("d").crashProcess()
		s.getMachine("a").wipeDisk()
		s.getMachine("b").restoreDisk(snapshot)
		s.getMachine("b").cutPower()
		isolation.releaseMessages()
		s.startMachines("a", "b")
		s.waitForCondition("b installs the committed config", func() bool { return s.getReplica("b").GetConfig().IsEqual(committed) })
		s.healCluster()
		s.requireRead(written)
	})
}

// R12 for the system bucket: h is cut off while f and g choose a config, and both are then restored to before it.
func TestSystemRecoveryQuorumConsultsOtherNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		f, g := s.getMachine("f"), s.getMachine("g")
		first, second, isolation := f.takeSnapshot(), g.takeSnapshot(), s.isolateMachines("h")
		_, err := s.proposeConfig("e", routing.SystemBucketID, func(current *routing.Config, _ int64) (*routing.Config, error) {
			return current.CreateSuccessor(), nil
		})
		require.NoError(s.t, err)
		// Otherwise the other nodes would push the config before any source could propose.
		pushes := s.network.rejectMessages(matchSender("a", "b", "c", "d", "e"), func(m *message) bool {
			return m.response == nil && m.request.Method != wire.MethodHeartbeat
		})
		s.network.rejectMessages(matchRequests(wire.MethodFeed), matchBucket(routing.SystemBucketID), matchSender("a", "b", "c", "d", "e"))
		f.restoreDisk(first)
		g.restoreDisk(second)
		f.cutPower()
		g.cutPower()
		s.getMachine("h").crashProcess()
		isolation.releaseMessages()
		s.startMachines(systemNames...)
		time.Sleep(observationTime)
		pushes.releaseMessages()
		s.healCluster()
	})
}

// R12 for the system bucket: a recovery quorum with a lost source needs an answer from every node, or else an operator.
func TestSystemBucketWithLostDiskWaitsForEveryNode(t *testing.T) {
	for name, endWait := range map[string]func(*scenario){
		"the node returns":      func(s *scenario) { s.startMachines("e") },
		"the disk is confirmed": func(s *scenario) { require.NoError(s.t, s.confirmDisk("g")) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForCondition("e is registered", s.getMachine("e").getNode().IsRegistered)
				s.crashMachines("e")
				s.getMachine("f").wipeDisk()
				s.getMachine("g").cutPower()
				s.startMachines("f", "g")
				time.Sleep(observationTime)
				require.EqualValues(s.t, 1, s.monitor.getNewestConfig(routing.SystemBucketName).Version)
				endWait(s)
				s.waitForCheck(func() error { return s.getMachine("f").checkVoter(s.monitor.getNewestConfig(routing.SystemBucketName)) })
				s.healCluster()
			})
		})
	}
}
