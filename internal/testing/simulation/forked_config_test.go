package simulation

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// runUndoneConfigScenario is runSplitScenario without the final check of the promises, which an undone config violates at once.
func runUndoneConfigScenario(t *testing.T, script func(*scenario)) {
	synctest.Test(t, func(t *testing.T) {
		var simulated *cluster
		defer func() { simulated.close() }()
		script(startSizedScenario(t, func(created *cluster) { simulated = created }, 10))
	})
}

// undoMovesWithMark has a and b acknowledge testKey and move the bucket to b, d and e. It then restores a with its mark, and leaves it down.
func (s *scenario) undoMovesWithMark() {
	s.undoChangesWithMark(func() {
		s.putUnrecorded()
		s.moveSource("c", "d")
		s.moveSource("a", "e")
	})
}

// undoChangesWithMark runs change, restores a with its mark to before that, and leaves it down.
func (s *scenario) undoChangesWithMark(change func()) {
	host := s.getMachine("a")
	host.crashProcess()
	disk, mark := host.takeSnapshot(), host.mark.Clone()
	s.resumeMachines("a")
	s.waitForVoter("a")
	time.Sleep(observationTime) // The peers of a reconnect.
	change()
	time.Sleep(checkpointDelay)
	s.crashMachines("a")
	host.restoreDisk(disk)
	host.mark = mark
	host.hasRestoredMark.Store(true)
}

// a and c reach no witness of the restore, but they reach the system bucket, which has recorded the moves.
func TestDirectoryKeepsMovesThatRestoredMarkHasUndone(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("c")
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints), matchCrossing("a", "b"))
		s.undoMovesWithMark()
		s.isolateMachines("b", "d", "e")
		s.startMachines("a", "c")
		s.waitForCondition("a and c have installed the moves", func() bool {
			return formatSources(s.getReplica("a").GetConfig()) == "bde" && formatSources(s.getReplica("c").GetConfig()) == "bde"
		})
		s.healCluster()
		require.True(s.t, s.isTestKeyKept())
	})
}

// sourceMove moves a source of the main bucket, or of the system bucket.
type sourceMove struct {
	from, to string
	isSystem bool
}

// configBranch is what one side of a fork does. Its function receives the name of a node on that side.
type configBranch struct {
	moves []sourceMove
	write func(via string)
}

func (s *scenario) runBranch(via string, branch configBranch) {
	for _, move := range branch.moves {
		time.Sleep(observationTime) // The peers of a reconnect, and each source installs the config.
		partitionID := s.partitionID
		if move.isSystem {
			partitionID = routing.SystemBucketID
		}
		_, err := s.startMove(via, partitionID, move.from, move.to, 0)
		require.NoError(s.t, err)
		s.waitForCondition("the move has committed", func() bool {
			return s.getPartitionReplica(via, partitionID).GetConfig().FindSource(routing.NodeID(move.from)) == nil
		})
	}
	branch.write(via)
}

// forkConfigs runs undone without c, i and j, and restores a with its mark. It then runs later on only those four nodes, of which
// a and c are a quorum of the bucket and of the system bucket. It returns once a has detected the restore.
func (s *scenario) forkConfigs(undone, later configBranch) {
	s.waitForRegistration()
	for index, name := range []string{"a", "b", "c"} {
		s.movePartitionSource(routing.SystemBucketID, systemNames[index], name)
	}
	s.healCluster()
	isolation := s.isolateMachines("c", "i", "j")
	s.undoChangesWithMark(func() { s.runBranch("b", undone) })
	s.isolateMachines("a", "c", "i", "j")
	isolation.stopCapturing()
	s.resumeMachines("a")
	s.runBranch("c", later)
	s.removeFaults()
	s.waitForSnapshotDetection()
}

// waitForSingleBranch waits until all nodes with data of the partition are the sources of one config.
func (s *scenario) waitForSingleBranch(partitionID routing.PartitionID) {
	s.t.Helper()
	s.waitForCondition("the sources of one branch are discarded", func() bool {
		expected := s.getPartitionReplica("b", partitionID).GetConfig()
		return !slices.ContainsFunc(s.machines, func(host *machine) bool {
			local := s.getPartitionReplica(host.name, partitionID)
			return local != nil && local.HasData() && (!local.GetConfig().IsEqual(expected) || !local.IsVoter())
		})
	})
}

// writeText writes a tombstone if text is "".
func (s *scenario) writeText(via, key, text string) {
	s.t.Helper()
	entry := dispatch.DescribeInlineBody([]byte(text))
	entry.Key, entry.IsTombstone = key, text == ""
	_, err := s.getMachine(via).getNode().Dispatcher.Write(s.t.Context(), mainBucket, &entry, []byte(text), dispatch.WriteOptions{})
	require.NoError(s.t, err)
}

// requireStoredBody waits until every source holds expected under key. The body of a tombstone is "".
func (s *scenario) requireStoredBody(key, expected string) {
	s.t.Helper()
	s.waitForCondition("every source holds the expected body of key "+key, func() bool {
		return !slices.ContainsFunc(s.getReplica("b").GetConfig().Sources, func(source routing.Source) bool {
			store := s.getMachine(string(source.NodeID)).getNode().Store
			stored, inline, err := store.ReadEntry(source.ID, key, object.Range{})
			require.NoError(s.t, err)
			body := string(inline)
			for _, extent := range stored.Extents {
				for index := range extent.CountChunks() {
					chunk, err := store.ReadChunk(source.ID, object.ChunkID{Blob: extent.Blob, Index: index}, object.Range{})
					require.NoError(s.t, err)
					body += string(chunk)
				}
			}
			return body != expected
		})
	})
}

var (
	undoneMoves = []sourceMove{{from: "c", to: "d"}, {from: "a", to: "e"}, {"c", "d", true}, {"a", "e", true}}
	laterMoves  = []sourceMove{{from: "b", to: "i"}, {from: "a", to: "j"}, {"b", "i", true}, {"a", "j", true}}
)

func TestConfigsForkedByRestoredMarkConverge(t *testing.T) {
	for name, test := range map[string]struct{ undoneCount, laterCount int }{
		"both list a": {1, 1}, "equal versions without a common node": {2, 2}, "undone branch is ahead": {2, 1},
		"system bucket forks too": {3, 3}, "system configs without a common node": {4, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runUndoneConfigScenario(t, func(s *scenario) {
				for _, key := range []string{"overwritten-b", "overwritten-c", "deleted-b", "deleted-c", "unchanged"} {
					s.writeText("e", key, "initial")
				}
				write := func(via string) {
					for _, key := range []string{"created-" + via, "overwritten-" + via, "conflict"} {
						s.writeText(via, key, via)
					}
					s.writeText(via, "deleted-"+via, "")
					s.storeChunkedObject(s.getMachine(via).getNode().Dispatcher, "chunked-"+via, []byte(strings.Repeat(via, object.MaxInlineSize+1)))
				}
				s.forkConfigs(configBranch{undoneMoves[:test.undoneCount], write}, configBranch{laterMoves[:test.laterCount], write})
				time.Sleep(stepTimeout)
				undone, later := s.getReplica("b").GetConfig(), s.getReplica("c").GetConfig()
				require.True(s.t, undone.IsEqual(later), "b has config %v, and c has %v", undone, later)
				s.waitForSingleBranch(s.partitionID)
				s.requireStoredBody("unchanged", "initial")
				for _, via := range []string{"b", "c"} {
					for _, prefix := range []string{"created-", "overwritten-"} {
						s.requireStoredBody(prefix+via, via)
					}
					s.requireStoredBody("chunked-"+via, strings.Repeat(via, object.MaxInlineSize+1))
					s.requireStoredBody("deleted-"+via, "")
				}
				if s.getReplica("a").HasData() || s.getReplica("c").HasData() { // The repair of a forked key prefers the restored disk.
					s.requireStoredBody("conflict", "c")
				} else {
					s.requireStoredBody("conflict", "b")
				}
			})
		})
	}
}

// Each side revokes one key, and writes the other at a higher version than its revocation.
func TestMergeOfForkedSystemBucketKeepsRevocations(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		otherIDs := map[string]string{"b": "c", "c": "b"}
		for id := range otherIDs {
			s.updateAccessKey("e", id, &directory.AccessKey{Secret: "initial"})
		}
		write := func(via string) {
			s.updateAccessKey(via, via, nil)
			s.updateAccessKey(via, otherIDs[via], &directory.AccessKey{Secret: "first"})
			s.updateAccessKey(via, otherIDs[via], &directory.AccessKey{Secret: "second"})
		}
		s.forkConfigs(configBranch{undoneMoves[2:3], write}, configBranch{laterMoves[2:3], write})
		s.waitForSingleBranch(routing.SystemBucketID)
		for _, host := range s.machines {
			for id := range otherIDs {
				key, err := host.getNode().Directory.AccessKeys.Read(s.t.Context(), id)
				require.NoError(s.t, err)
				require.Nil(s.t, key, "key %s on node %s", id, host.name)
			}
		}
	})
}

func TestChildOfReplacedBranchStopsVoting(t *testing.T) {
	var isChildVoting bool
	runUndoneConfigScenario(t, func(s *scenario) {
		var childID routing.PartitionID
		s.forkConfigs(configBranch{write: func(via string) {
			s.writeText(via, testKey, via)
			childID = s.completeSplit("m", "fgh")
		}, moves: undoneMoves[:1]}, configBranch{laterMoves[:2], s.raiseVersions})
		s.waitForSingleBranch(s.partitionID)
		require.True(s.t, s.getReplica("c").GetConfig().Interval.IsWhole())
		isChildVoting = s.getPartitionReplica("f", childID).IsVoter()
	})
	knownbug.ExpectFailure(t, "A machine that is restored with its memory can fork a bucket", func(t require.TestingT) { require.False(t, isChildVoting) })
}

// raiseVersions gives the branch of via more versions than the other branch has.
func (s *scenario) raiseVersions(via string) {
	for range 10 {
		_, err := s.getMachine(via).getNode().Reconfigurer.RaiseVersion(s.t.Context(), s.partitionID)
		require.NoError(s.t, err)
	}
}

// forkWithPrivateBranch forks a public bucket. The replaced branch makes it private, and then writes the key "secret".
func (s *scenario) forkWithPrivateBranch(undone, later []sourceMove) {
	setPublicRead := func(via string, isPublic bool) {
		require.NoError(s.t, s.getMachine(via).getNode().Admin.UpdateSettings(s.t.Context(), mainBucket, func(settings *routing.Settings) { settings.IsPublicRead = isPublic }))
	}
	setPublicRead("b", true)
	s.forkConfigs(configBranch{undone, func(via string) {
		setPublicRead(via, false)
		s.writeText(via, "secret", via)
	}}, configBranch{later, s.raiseVersions})
}

func TestMergeOfPrivateBranchMakesBucketPrivate(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.forkWithPrivateBranch(undoneMoves[:1], laterMoves[:2])
		s.waitForSingleBranch(s.partitionID)
		s.requireStoredBody("secret", "b")
		require.Equal(s.t, "cij", formatSources(s.getReplica("c").GetConfig()))
		require.False(s.t, s.getReplica("c").GetConfig().Settings.IsPublicRead)
	})
}

// An earlier release gave two forced recoveries from one config the same epoch, as RaiseEpoch does.
func TestBranchesOfTwoForcedRecoveriesAreNotMerged(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.writeText("e", "kept", "initial")
		runInNextEpoch := func(branch configBranch) configBranch {
			return configBranch{write: func(via string) {
				s.runBranch(via, configBranch{branch.moves[:1], func(string) {
					_, err := s.getMachine(via).getNode().Reconfigurer.Propose(s.t.Context(), s.partitionID,
						func(current *routing.Config) (*routing.Config, error) { return current.RaiseEpoch(), nil })
					require.NoError(s.t, err)
				}})
				s.runBranch(via, configBranch{branch.moves[1:], branch.write})
			}}
		}
		s.forkConfigs(runInNextEpoch(configBranch{undoneMoves[:1], func(via string) { s.writeText(via, "kept", "") }}),
			runInNextEpoch(configBranch{laterMoves[:2], s.raiseVersions}))
		s.waitForSingleBranch(s.partitionID)
		s.requireStoredBody("kept", "initial")
	})
}

func TestForkWithoutRemovedSourceKeepsBucketPrivate(t *testing.T) {
	var isPublic bool
	runUndoneConfigScenario(t, func(s *scenario) {
		s.forkWithPrivateBranch(nil, nil)
		s.waitForSingleBranch(s.partitionID)
		s.requireStoredBody("secret", "b")
		isPublic = s.getReplica("b").GetConfig().Settings.IsPublicRead
	})
	knownbug.ExpectFailure(t, "A machine that is restored with its memory can fork a bucket", func(t require.TestingT) { require.False(t, isPublic) })
}

func TestNameCreatedOnBothBranchesHasOneBucket(t *testing.T) {
	var bucketCount int
	runUndoneConfigScenario(t, func(s *scenario) {
		sourceNames, partitionIDs := map[string][]string{"b": {"b", "d", "e"}, "c": {"c", "i", "j"}}, map[string]routing.PartitionID{}
		create := func(via string) {
			created, err := s.createBucket(via, "duplicate", sourceNames[via])
			require.NoError(s.t, err)
			partitionIDs[via] = created.PartitionID
		}
		s.forkConfigs(configBranch{undoneMoves[2:], create}, configBranch{laterMoves[2:], create})
		s.waitForSingleBranch(routing.SystemBucketID)
		time.Sleep(observationTime)
		for via, partitionID := range partitionIDs {
			if config := s.getPartitionReplica(via, partitionID).GetConfig(); config.Status != routing.StatusDeleted && config.Name == "duplicate" {
				bucketCount++
			}
		}
	})
	knownbug.ExpectFailure(t, "A machine that is restored with its memory can fork a bucket", func(t require.TestingT) { require.Equal(t, 1, bucketCount) })
}
