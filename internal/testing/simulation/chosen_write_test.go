package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These tests repeat those that use writeTimestampedOn with entries that R7 has chosen, as a client's write makes them.

// writeChosenOnA lets a and b accept a put, whose entry reaches only a.
func (s *scenario) writeChosenOnA(isChunked bool) *content {
	s.t.Helper()
	put := s.newPut(testKey)
	put.isChunked = isChunked
	votes := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
	defer votes.releaseMessages()
	return s.writeCommittedOn(put, "a")
}

func TestDamagedChosenWriteDoesNotBlockRecovery(t *testing.T) {
	for name, isChunked := range map[string]bool{"entry": false, "chunk": true} {
		for _, rebooted := range []string{"b", "c"} {
			t.Run(name+", reboot of "+rebooted, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.putOn("a", "b", "c")
					chosen := s.writeChosenOnA(isChunked)
					s.corruptBody("a", chosen.splitBody()[0])
					s.getMachine(rebooted).cutPower()
					s.healCluster()
					s.requireRead(chosen)
				})
			})
		}
	}
}

func TestDamagedChosenWriteIsRebuiltOnSlowDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		chosen := s.writeChosenOnA(false)
		s.corruptBody("a", chosen.body)
		s.network.removeFaults()
		s.network.dropMessages(matchRequests(wire.MethodFeed), matchBucket(s.partitionID))
		s.delayMessages(func(*message) time.Duration { return 5 * time.Second },
			func(m *message) bool { return m.response != nil && m.request.Method == wire.MethodBackfill })
		require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
		time.Sleep(time.Minute)
		_, body, err := s.getReplica("a").ReadEntry(s.getConfig().Version, testKey, object.Range{})
		require.NoError(s.t, err)
		require.Equal(s.t, chosen.body, body)
	})
}

// The value that b has accepted pins the chunks, which expire on c.
func TestDamagedChunkOfChosenWriteIsRepairedAfterBlobLifetime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		chosen := s.writeChosenOnA(true)
		s.getMachine("a").crashProcess()
		time.Sleep(object.BlobLifetime + time.Minute)
		require.Zero(s.t, s.sumUnreferencedBytes("b", "c"))
		s.corruptBody("a", chosen.splitBody()[0])
		s.healCluster()
		s.requireRead(chosen, "a")
	})
}

// a and b have acknowledged a write. The disk of b is then restored to an earlier state during a reboot, and that of a
// fails all reads for a minute. Only with a witness, c, does a cursor prove the restore.
func TestWriteIsNotRolledBackOnWordOfRestoredSource(t *testing.T) {
	for name, isTimestamped := range map[string]bool{"chosen, without a witness": false, "timestamped, with a witness": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				a, b := s.getMachine("a"), s.getMachine("b")
				snapshot, writeOn := b.takeSnapshot(), s.writeOn
				if isTimestamped {
					s.writeOn(s.newPut("other"), "a", "b", "c")
					require.NoError(s.t, s.syncCopy("c", "b"))
					writeOn = s.writeTimestampedOn
				}
				isolation := s.isolateMachines("c")
				written := writeOn(s.newPut(testKey), "a", "b")
				s.crashMachines("a", "b")
				s.startMachines("a")
				a.diskFaults.isUnreadable.Store(true)
				b.restoreDisk(snapshot)
				b.cutPower()
				isolation.releaseMessages()
				s.blockSyncs("b", "a", "c")
				s.startMachines("b")
				s.requireReadRefused("a")
				time.Sleep(observationTime) // No feed is pulled, so only the repair can show c's cursor to b.
				s.network.removeFaults()
				if time.Sleep(time.Minute); !isTimestamped {
					s.waitForVoter("b") // The entry does not stall the feed of a.
					s.requireReadRefused("b")
				}
				a.diskFaults.isUnreadable.Store(false)
				s.healCluster()
				s.requireRead(written)
			})
		})
	}
}

// a and b choose a value, whose entry only b stores, which drops its instance. The accepted value of a is then damaged, and
// a cannot import the entry. If a forgot its vote, it could choose another value with c.
func TestAcceptedValueIsNotRolledBackAfterPeerHasStoredIt(t *testing.T) {
	for name, isEntryDamaged := range map[string]bool{"failed import": false, "damaged entry": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				votes := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
				chosen := s.writeCommittedOn(s.newPut(testKey), "b")
				votes.releaseMessages()
				s.network.rejectMessages(matchRequests(wire.MethodBackfill, wire.MethodFetch), matchSender("a"), func(m *message) bool {
					return slices.Contains(m.decodeRequest().(*wire.FetchRequest).Keys, testKey)
				})
				s.crashMachines("a")
				if isEntryDamaged {
					s.corruptBody("b", chosen.body)
				}
				s.corruptBody("a", chosen.body)
				require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
				time.Sleep(observationTime)
				s.isolateMachines("b")
				require.Error(s.t, s.newClientVia(time.Second, "a").writeObject(s.newPut(testKey)))
				s.removeFaults()
				for _, name := range []string{"a", "b", "c"} {
					s.waitForCondition(name+" holds the chosen entry", func() bool {
						stored, err := s.getReplica(name).GetEntry(s.getConfig().Version, testKey)
						return err == nil && stored.MD5 == chosen.md5 && stored.IsDamaged == isEntryDamaged
					})
				}
				overwrite := s.putOn("a", "b", "c")
				s.healCluster()
				s.requireRead(overwrite)
			})
		})
	}
}

// R8: see TestSyncDeliversOverwrittenEntry. c accepts the overwrite, whose entry only b receives.
func TestSyncDeliversEntryOverwrittenByChosenWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addFillerRows("b", "c")
		s.putOn("a", "b", "c")
		held := s.network.holdMessages(matchSender("a"), matchReceiver("b", "c"), matchBucket(s.partitionID), matchRequests(wire.MethodFeed),
			func(m *message) bool { return m.decodeRequest().(*wire.FeedRequest).Cursor.Sequence > 0 })
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		s.waitForCapture(held)
		overwrite := s.writeCommittedOn(s.newPut(testKey), "b")
		held.releaseMessages()
		s.waitForVoter("a")
		s.requireHolder("a", overwrite)
	})
}

// R7: see TestSupersededConditionalWriteHasKnownOutcome. The overwrite completes the conditional write if it finds its value.
func TestConditionalWriteSupersededByPutHasKnownOutcome(t *testing.T) {
	for name, acceptors := range map[string][]string{"one acceptor": {"a"}, "three acceptors": {"a", "b", "c"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				held := s.network.holdMessages((*message).isAccept, matchBucket(s.partitionID),
					func(m *message) bool { return m.response != nil || !matchReceiver(acceptors...)(m) })
				waitForWrite := startCall(func() error { return s.newClientVia(2*time.Second, "a").writeObject(s.newCreate()) })
				s.waitForCapture(held)
				time.Sleep(5 * time.Millisecond)
				held.stopCapturing()
				s.putOn("b", "a", "c")
				overwrite := s.putOn("b", "a", "c")
				held.releaseMessages()
				require.Contains(s.t, []wire.Code{wire.CodeOK, wire.CodePreconditionFailed}, wire.GetCode(waitForWrite()))
				s.requireRead(overwrite)
			})
		})
	}
}

// requirePreemptedPutSucceeds lets another proposer prepare the put's instance on a and c, between the put's two phases.
func (s *scenario) requirePreemptedPutSucceeds() {
	s.t.Helper()
	put := s.newPut(testKey)
	var accept *wire.InstancePaxosRequest
	held := s.network.holdMessages(matchRequests(wire.MethodInstancePaxos), (*message).isAccept, matchReceiver("c"), matchFirst(), func(m *message) bool {
		accept = m.decodeRequest().(*wire.InstancePaxosRequest)
		return true
	})
	writer := s.newClientVia(dispatch.DefaultTimeout, "a")
	waitForWrite := startCall(func() error { return writer.writeObject(put) })
	s.waitForCapture(held)
	accept.Value = nil
	accept.Ballot.Round++
	for _, name := range []string{"a", "c"} {
		_, _, err := s.getReplica(name).VoteOnInstance(accept, nil)
		require.NoError(s.t, err)
	}
	held.releaseMessages()
	require.NoError(s.t, waitForWrite())
	s.requireRead(put.content, "c")
}

// startLaggingSource starts c, which cannot copy any chunk until the result is released, and crashes b.
func (s *scenario) startLaggingSource() *interceptor {
	s.t.Helper()
	s.blockSyncs("c", "a", "b")
	chunks := s.network.dropMessages(matchSender("c"), matchRequests(wire.MethodFetchChunk))
	s.resumeMachines("c")
	s.waitForVoter("c")
	s.getMachine("b").crashProcess()
	return chunks
}

func TestPreemptedOverwriteDoesNotWaitForChunksOfOldObject(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getMachine("c").crashProcess()
		require.NoError(s.t, s.newClientVia(time.Minute, "a").writeObject(s.newLargePut()))
		s.startLaggingSource()
		s.requirePreemptedPutSucceeds()
	})
}

func TestPreemptedPutReplacesLostEntry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putDamagedObject(false)
		s.crashMachines("b")
		s.requirePreemptedPutSucceeds()
	})
}

// R13: a deletion of the bucket runs from start to end while one step of a put is delayed.
func TestPutAndDeletionOfItsBucketNeverBothSucceed(t *testing.T) {
	isPaxos := matchRequests(wire.MethodInstancePaxos)
	for name, test := range map[string]struct {
		isDelayed filter
		isStored  bool
	}{
		"put":                   {matchRequests(wire.MethodPut), false},
		"accept":                {isPaxos, false},
		"accept except on a, b": {matchAll(isPaxos, matchReceiver("c")), true},
		"votes":                 {func(m *message) bool { return m.response != nil && m.request.Method == wire.MethodInstancePaxos }, true},
		"commit":                {matchRequests(wire.MethodCommit), true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				first, put := wire.NewFence(s.getConfig()), s.newPut(testKey)
				delayed := s.network.holdMessages(test.isDelayed, func(m *message) bool { return m.getFence() == first || m.request.Method == wire.MethodCommit })
				writer := s.newClientVia(dispatch.DefaultTimeout, "a")
				waitForWrite := startCall(func() error { return writer.writeObject(put) })
				s.waitForCapture(delayed)
				time.Sleep(10 * time.Millisecond)
				delayed.stopCapturing()
				deletionErr := s.deleteBucket("e", s.partitionID)
				delayed.releaseMessages()
				if putErr := waitForWrite(); test.isStored || deletionErr != nil {
					require.Equal(s.t, wire.CodeNotEmpty, wire.GetCode(deletionErr), "%v", deletionErr)
					require.NoError(s.t, putErr)
					s.requireRead(put.content)
				} else {
					require.Error(s.t, putErr)
					require.Equal(s.t, routing.StatusDeleted, s.getConfig().Status)
				}
			})
		})
	}
}

// Only a of the running sources has the chunks of a large value, which c must copy before the key can be written.
func TestOverwriteDoesNotWaitForChunksOfUnsettledObject(t *testing.T) {
	for name, writeLargeValue := range map[string]func(*scenario){
		"object of an earlier release with an open upload": func(s *scenario) {
			s.resumeMachines("c")
			require.NoError(s.t, s.clearEpoch(s.partitionID))
			s.storeLegacyUploads(1)
			s.crashMachines("c")
			s.writeTimestampedOn(s.newLargePut(), "a", "b")
		},
		"abandoned write": func(s *scenario) {
			entries := s.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(s.partitionID))
			defer entries.releaseMessages()
			votes := s.network.dropMessages((*message).isAccept, matchRequests(wire.MethodInstancePaxos), matchReceiver("b"))
			defer votes.releaseMessages()
			require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.newClientVia(time.Second, "a").writeObject(s.newLargePut())))
			time.Sleep(observationTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var firstErr error
			runScenario(t, func(s *scenario) {
				s.getMachine("c").crashProcess()
				writeLargeValue(s)
				chunks := s.startLaggingSource()
				firstErr = s.newClientVia(dispatch.DefaultTimeout, "a").writeObject(s.newPut(testKey))
				chunks.releaseMessages()
				overwrite := s.newPut(testKey)
				require.NoError(s.t, s.newClientVia(stepTimeout, "a").writeObject(overwrite))
				s.requireRead(overwrite.content, "c")
			})
			knownbug.ExpectFailure(t, "An overwrite can wait for a large object that only one running source holds", func(t require.TestingT) { require.NoError(t, firstErr) })
		})
	}
}
