package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These tests cover the coordinator's side of rules W1 to W6.

// countMessages counts the delivered messages that match.
func (s *scenario) countMessages(filters ...filter) *atomic.Int32 {
	count := new(atomic.Int32)
	s.network.dropMessages(matchAll(filters...), func(*message) bool { return count.Add(1) < 0 })
	return count
}

func matchPrepares() filter {
	return matchAll(matchRequests(wire.MethodInstancePaxos), func(m *message) bool { return !m.isAccept() })
}

// chooseUnnoticed lets b and c choose w, unknown to its coordinator, b.
func (s *scenario) chooseUnnoticed(w write) *content {
	s.t.Helper()
	accepts := s.network.dropMessages(matchValues(), matchReceiver("a"))
	defer accepts.releaseMessages()
	votes := s.network.dropMessages(matchSender("c"), func(m *message) bool { return m.response != nil && m.request.Method == wire.MethodInstancePaxos })
	defer votes.releaseMessages()
	require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.newClientVia(50*time.Millisecond, "b").writeObject(w)))
	return w.content
}

// startHeldPut returns once coordinator has issued the token of w. The put follows when finish is called.
func (s *scenario) startHeldPut(w write, coordinator string) (finish func() error) {
	writer := s.newClientVia(dispatch.DefaultTimeout, coordinator)
	held := s.network.holdMessages(matchRequests(wire.MethodPut), matchSender(writer.name))
	wait := startCall(func() error { return writer.writeObject(w) })
	s.waitForCapture(held)
	return func() error {
		held.releaseMessages()
		return wait()
	}
}

func TestWriteNeedsNeitherPrepareNorWriteBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		extraCount := s.countMessages(matchBucket(s.partitionID), func(m *message) bool { return matchPrepares()(m) || matchRequests(wire.MethodReplicate)(m) })
		acceptCount := s.countMessages(matchValues(), matchBucket(s.partitionID))
		writer, create := s.newClientVia(time.Second, "a"), s.newCreate()
		replace := s.newPut(testKey)
		replace.condition, replace.expected = history.IfValue, create.content
		writes := []write{create, replace, {bucket: mainBucket, key: testKey}, s.newPut(testKey)}
		for _, w := range writes {
			require.NoError(s.t, writer.writeObject(w))
		}
		time.Sleep(commitTime)
		require.Zero(s.t, extraCount.Load())
		require.EqualValues(s.t, 2*len(writes), acceptCount.Load())
		for _, name := range []string{"a", "b", "c"} {
			s.requireHolder(name, writes[3].content)
		}
	})
}

// W3: e is no source, and chooses one for each request.
func TestForwardedPutReachesIssuerOfItsToken(t *testing.T) {
	runScenario(t, func(s *scenario) {
		prepareCount, writer := s.countMessages(matchPrepares(), matchBucket(s.partitionID)), s.newClientVia(time.Second)
		s.network.rejectMessages(matchSender(writer.name), func(m *message) bool { return m.to != "e" })
		for index := range 20 {
			require.NoError(s.t, writer.writeObject(s.newPut(fmt.Sprint(index))))
		}
		require.Zero(s.t, prepareCount.Load())
	})
}

// W5: b and c have accepted a write, and no source has committed it.
func TestEveryKindOfReadFindsUncommittedWrite(t *testing.T) {
	reads := map[string]func(s *scenario, coordinator string, older, expected *content){
		"get": func(s *scenario, coordinator string, _, expected *content) { s.requireRead(expected, coordinator) },
		"batch": func(s *scenario, coordinator string, _, expected *content) {
			answer, err := s.readBatchVia(coordinator, wire.BatchQuery{Key: testKey, MustResolve: true})
			require.NoError(s.t, err)
			if expected == nil {
				require.Equal(s.t, wire.BatchNotFound, answer.Outcome)
			} else {
				require.Equal(s.t, expected.md5, answer.Entry.MD5)
			}
		},
		"listing": func(s *scenario, coordinator string, _, expected *content) {
			listed, err := s.newClientVia(time.Second, coordinator).listObjects(mainBucket, dispatch.ListOptions{})
			require.NoError(s.t, err)
			if expected == nil {
				require.Empty(s.t, listed)
			} else {
				require.Equal(s.t, []history.ListedKey{{Key: testKey, Digest: history.ComputeDigest(expected.md5)}}, listed)
			}
		},
		"condition": func(s *scenario, coordinator string, older, _ *content) {
			w := s.newCreate()
			if older != nil {
				w.condition, w.expected = history.IfValue, older
			}
			require.Contains(s.t, []wire.Code{wire.CodePreconditionFailed, wire.CodeNotFound}, wire.GetCode(s.newClientVia(time.Second, coordinator).writeObject(w)))
		},
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			for _, kind := range []string{"create", "overwrite", "delete"} {
				for _, quorum := range []string{"ab", "ba", "bc"} {
					runScenario(t, func(s *scenario) {
						var older *content
						w := s.newPut(testKey)
						if kind != "create" {
							older = s.putOn("a", "b", "c")
						}
						if kind == "delete" {
							w.content = nil
						}
						s.chooseUnnoticed(w)
						s.isolateMachines(map[string]string{"ab": "c", "ba": "c", "bc": "a"}[quorum])
						read(s, quorum[:1], older, w.content)
					})
				}
			}
		})
	}
}

// W5: a read that three sources answer never waits for a disk.
func TestReadOfUncommittedWriteStoresNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		chosen := s.chooseUnnoticed(s.newPut(testKey))
		writeCount := s.countMessages(matchValues(), matchBucket(s.partitionID))
		for _, coordinator := range []string{"a", "b", "c"} {
			s.requireRead(chosen, coordinator)
		}
		require.Zero(s.t, writeCount.Load())
	})
}

// W5: a and b have chosen a value, and a then loses its disk. c knows only its writer, and b lacks the notice.
func TestReadWritesBackChosenValueThatHasOneCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.dropMessages(matchRequests(wire.MethodCommit), matchReceiver("b"))
		chosen := s.putOn("a", "b")
		s.getMachine("a").wipeDisk()
		time.Sleep(time.Millisecond) // The monitor counts a process that stops during the read as a holder.
		s.requireRead(chosen, "b")
		s.requireHolder("c", chosen)
	})
}

// W5: the votes predate the config version, so only Paxos can decide the values. Each message takes as long as on a saturated node.
func TestConcurrentListingsOfUndecidedValuesSucceed(t *testing.T) {
	const keyCount = 20
	runScenario(t, func(s *scenario) {
		votes := s.network.dropMessages(func(m *message) bool { return m.response != nil && m.request.Method == wire.MethodInstancePaxos }, matchBucket(s.partitionID))
		var waits []func() error
		for index := range keyCount {
			writer, put := s.newClientVia(20*time.Millisecond, "a"), s.newPut(fmt.Sprint(index))
			waits = append(waits, startCall(func() error { return writer.writeObject(put) }))
		}
		for _, wait := range waits {
			require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(wait()))
		}
		_, err := s.proposeLabel("a", "next")
		require.NoError(s.t, err)
		votes.releaseMessages()
		s.delayMessages(func(*message) time.Duration { return 20 * time.Millisecond }, matchRequests(wire.MethodInstancePaxos))
		prepareCount := s.countMessages(matchPrepares(), matchBucket(s.partitionID))
		waits = nil
		for index := range 24 {
			lister := s.newClientVia(dispatch.DefaultTimeout, s.names[index%3])
			waits = append(waits, startCall(func() error {
				_, err := lister.listObjects(mainBucket, dispatch.ListOptions{})
				return err
			}))
		}
		for _, wait := range waits {
			require.NoError(s.t, wait())
		}
		require.Less(s.t, prepareCount.Load(), int32(keyCount*24), "a prepare phase is two messages")
	})
}

// W5: only a has accepted x. c, which has promised the ballot of y, imports x, and so gives it no vote.
func TestImportedValueIsNoVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a")
		isolation, y := s.isolateMachines("a"), s.newCreate()
		finishY := s.startHeldPut(y, "b")
		isolation.releaseMessages()
		require.NoError(s.t, s.syncCopy("c", "a"))
		isolation = s.isolateMachines("b")
		x, err := s.readVia("a")
		require.NoError(s.t, err)
		require.NotNil(s.t, x)
		isolation.releaseMessages()
		s.isolateMachines("a")
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(finishY()))
		s.requireRead(x, "c")
	})
}

// W1: the second token voids the ballot of the first, whose put must then find the value of the second.
func TestLaterTokenPreemptsPreparedBallot(t *testing.T) {
	for _, isFirstPutFirst := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.network.dropMessages(matchRequests(wire.MethodCommit))
			s.isolateMachines("b")
			first, second := s.newCreate(), s.newCreate()
			finishes := []func() error{s.startHeldPut(first, "a"), s.startHeldPut(second, "c")}
			winner := first
			if !isFirstPutFirst {
				winner, finishes = second, []func() error{finishes[1], finishes[0]}
			}
			require.NoError(s.t, finishes[0]())
			require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(finishes[1]()))
			s.requireRead(winner.content, "a")
		})
	}
}

// W1: b gives the second token no promise, because it cannot report the first value until its fsync has ended.
func TestTokenBesideUnsyncedAcceptPreparesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchSender("a", "c"), matchReceiver("a", "c"))
		first, second := s.newCreate(), s.newCreate()
		finishFirst := s.startHeldPut(first, "a")
		s.getMachine("c").getNode().Replicas.Promises.ObserveRound(1 << 20) // b would grant the second ballot.
		s.getMachine("b").diskFaults.syncLatency.Store(int64(20 * time.Millisecond))
		waitForFirst := startCall(finishFirst)
		time.Sleep(5 * time.Millisecond)
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(s.newClientVia(time.Second, "c").writeObject(second)))
		require.NoError(s.t, waitForFirst())
		s.requireRead(first.content)
	})
}

// W3: a and b accept the first value, unknown to its proposer. The second must not follow under the same ballot.
func TestPreparedBallotCarriesOneValue(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first, second := s.newCreate(), s.newCreate()
		finishFirst, finishSecond := s.startHeldPut(first, "a"), s.startHeldPut(second, "a")
		faults := s.network.rejectMessages(func(m *message) bool {
			return m.request.Method == wire.MethodInstancePaxos && (m.response != nil || m.to == "c")
		})
		isFirstAttempt := matchFirst()
		s.network.dropMessages(matchRequests(wire.MethodPut), func(m *message) bool {
			return m.decodeRequest().(*wire.PutRequest).Entry.MD5 == first.content.md5 && !isFirstAttempt(m)
		})
		waitForFirst := startCall(finishFirst)
		s.waitForCapture(faults)
		time.Sleep(10 * time.Millisecond)
		faults.releaseMessages()
		s.writeOn(s.newPut("other"), "a", "b", "c") // a finds its peers reachable again.
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(finishSecond()))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(waitForFirst()))
		s.requireRead(first.content)
	})
}

// W3: a put that follows its token late is refused without a quorum, like one whose token has prepared nothing.
func TestLatePutWithoutQuorumIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		put, writer := s.newPut(testKey), s.newClientVia(stepTimeout/2, "a")
		entry, inline, err := writer.uploadContent(s.t.Context(), put)
		require.NoError(s.t, err)
		entry.Key = testKey
		_, err = writer.dispatcher.Write(s.t.Context(), mainBucket, &entry, inline, dispatch.WriteOptions{BeforeStore: func() error {
			time.Sleep(1100 * time.Millisecond)
			s.isolateMachines("a")
			return nil
		}})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		require.Nil(s.t, s.getReplica("a").FindAccepted(testKey))
	})
}

// W6: every client may use every source.
func TestRacingWritesOfOneKeyShareInstances(t *testing.T) {
	const clientCount, writeCount = 16, 8
	for _, syncLatency := range []time.Duration{0, 900 * time.Millisecond} {
		t.Run(fmt.Sprint(syncLatency, " per fsync"), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				for _, name := range []string{"a", "b", "c"} {
					s.getMachine(name).diskFaults.syncLatency.Store(int64(syncLatency))
				}
				var waits []func() error
				tokenCount := s.countMessages(matchRequests(wire.MethodToken))
				for range clientCount {
					writer := s.newClientVia(stepTimeout / 2)
					var puts []write
					for range writeCount / (1 + int(syncLatency/(300*time.Millisecond))) {
						puts = append(puts, s.newPut(testKey))
					}
					waits = append(waits, startCall(func() (err error) {
						for index := 0; index < len(puts) && err == nil; index++ {
							err = writer.writeObject(puts[index])
						}
						return err
					}))
				}
				for _, wait := range waits {
					require.NoError(s.t, wait())
				}
				found, err := s.newClientVia(stepTimeout).dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
				require.NoError(s.t, err)
				firstBase := object.Version{}.GetInstanceBase(uint64(s.partitionID), s.getConfig().Epoch)
				require.Less(s.t, found.Entry.Version.CASCount-firstBase.CASCount, uint64(clientCount*writeCount/4))
				if syncLatency == 0 { // Otherwise the clients hedge their tokens.
					require.Less(s.t, tokenCount.Load(), int32(2*clientCount*writeCount))
				}
				s.healCluster()
			})
		})
	}
}

// W6: the winner of the instance had been abandoned before the other write began, so that must not count as overwritten.
func TestLoserIsNotOverwrittenByEarlierGroup(t *testing.T) {
	runScenario(t, func(s *scenario) {
		abandoned, later := s.newBlindPut(), s.newBlindPut()
		abandoned.abandonDelay = 100 * time.Millisecond
		waitForAbandoned := startCall(func() error { return s.newClientVia(time.Second, "a").writeObject(abandoned) })
		time.Sleep(abandoned.abandonDelay / 2)
		finishLater := s.startHeldPut(later, "a")
		require.Error(s.t, waitForAbandoned())
		require.NoError(s.t, finishLater())
		s.requireRead(later.content)
	})
}
