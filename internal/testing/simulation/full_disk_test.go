package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *scenario) isLiveOn(name, key string) bool {
	stored, err := s.getMachine(name).getNode().Store.GetEntry(s.getReplica(name).GetSourceID(), key)
	require.NoError(s.t, err)
	return stored.IsLive()
}

func TestWriteWithoutAQuorumWithSpaceIsRefusedAtOnce(t *testing.T) {
	for _, coordinator := range []string{"a", "b"} {
		for name, modify := range map[string]func(*write){
			"put":                     func(*write) {},
			"put through S3":          func(w *write) { w.shouldReserve = true },
			"chunked put":             func(w *write) { w.isChunked = true },
			"conditional put":         func(w *write) { w.condition = history.IfAbsent },
			"delete of an absent key": func(w *write) { w.content = nil },
		} {
			t.Run(name+" via "+coordinator, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.fillDisks("b", "c")
					time.Sleep(time.Second) // The last reports of free space expire.
					before, w, start := s.getReplica("a").GetSummary(), s.newPut(testKey), time.Now()
					modify(&w)
					err := s.newClientVia(3*time.Second, coordinator).writeObject(w)
					require.Equal(t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
					require.Less(t, time.Since(start), 100*time.Millisecond)
					s.healCluster()
					require.Equal(t, before, s.getReplica("a").GetSummary())
				})
			})
		}
	}
}

func TestWriteWithOneSourceFullAndOneDownStoresNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillDisks("b")
		s.getMachine("c").crashProcess()
		err := s.newClientVia(time.Second, "a").writeObject(s.newPut(testKey))
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		require.ErrorContains(t, err, "node b: ")
		require.ErrorContains(t, err, "nearly full")
		require.False(t, s.isLiveOn("a", testKey))
	})
}

func TestFullSourcesServeReadsAndDeletes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b", "c")
		s.writeOn(s.newPut("other"), "a", "b", "c")
		s.fillDisks("a", "b", "c")
		s.requireRead(expected)
		writer := s.newClientVia(time.Second)
		require.NoError(t, writer.writeObject(write{bucket: mainBucket, key: testKey}))
		require.NoError(t, writer.writeObject(write{bucket: mainBucket, key: "other", condition: history.IfPresent}))
		s.requireRead(nil)
		_, err := s.proposeLabel("e", "label")
		require.NoError(t, err)
	})
}

func TestWriteBackUsesTheReserveOnlyIfTheQuorumNeedsIt(t *testing.T) {
	for _, isChunked := range []bool{false, true} {
		t.Run(fmt.Sprint("chunked=", isChunked), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.fillDisks("c")
				w := s.newPut(testKey)
				w.condition, w.isChunked = history.IfAbsent, isChunked
				require.NoError(t, s.newClientVia(time.Second, "a").writeObject(w))
				s.requireRead(w.content, "c")
				time.Sleep(time.Second)
				require.False(t, s.isLiveOn("c", testKey))

				s.network.dropMessages(matchCrossing("b"))
				s.requireRead(w.content, "a", "c")
				s.requireHolder("c", w.content)
			})
		})
	}
}

func TestFullSourceImportsTheDeletesThatItMissed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const keyCount = 20
		for index := range keyCount {
			s.writeOn(s.newPut(fmt.Sprint(index)), "a", "b", "c")
		}
		s.fillDisks("c")
		// Each delete follows an upload that c has no space for, and half of them lie beyond the first page of the feed.
		deleteKeys := func(start, end int) {
			for index := start; index < end; index++ {
				s.writeOn(s.newPut(fmt.Sprint("new", index)), "a", "b")
				s.writeOn(write{bucket: mainBucket, key: fmt.Sprint(index)}, "a", "b")
			}
		}
		deleteKeys(0, keyCount/4)
		s.addFillerRows("a", "b")
		deleteKeys(keyCount/4, keyCount/2)
		require.Equal(t, wire.CodeDiskFull, wire.GetCode(s.syncCopy("c", "a")))
		require.EqualValues(t, keyCount/2, s.getReplica("c").GetSummary().ObjectCount)

		deleteKeys(keyCount/2, keyCount)
		require.Equal(t, wire.CodeDiskFull, wire.GetCode(s.syncCopy("c", "a")))
		require.Zero(t, s.getReplica("c").GetSummary().ObjectCount)

		s.healCluster() // The cursor has not passed the uploads.
		require.EqualValues(t, keyCount, s.getReplica("c").GetSummary().ObjectCount)
	})
}

func TestFullSourcesRecoverFromAPowerCut(t *testing.T) {
	runScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b")
		s.writeOn(s.newPut("other"), "b", "c")
		s.fillDisks("a", "b", "c")
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).cutPower()
		}
		s.startMachines("a", "b", "c")
		for _, name := range []string{"a", "b", "c"} {
			s.waitForVoter(name)
		}
		s.requireRead(expected)
	})
}

func TestMultipartUploadCanBeAbortedOnFullDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway := s.newClientVia(time.Second)
		started, err := gateway.startUpload(mainBucket, testKey, 100)
		require.NoError(t, err)
		s.fillDisks("a", "b", "c")
		_, err = gateway.startUpload(mainBucket, testKey, 100)
		require.Equal(t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
		require.NoError(t, started.abortUpload(gateway))
	})
}

func TestPutHasKnownOutcomeIfDisksFillAfterItsToken(t *testing.T) {
	for name, testCase := range map[string]struct {
		fullNames []string
		isCrashed bool // c is down.
		expected  wire.Code
	}{
		"all are full":             {fullNames: []string{"a", "b", "c"}, expected: wire.CodeDiskFull},
		"two are full":             {fullNames: []string{"b", "c"}, expected: wire.CodeOK},
		"one is full, one is down": {fullNames: []string{"b"}, isCrashed: true, expected: wire.CodeOK},
	} {
		for _, isChunked := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", chunked=", isChunked), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					if testCase.isCrashed {
						s.getMachine("c").crashProcess()
					}
					w, writer := s.newPut(testKey), s.newClientVia(10*time.Second, "a")
					w.isChunked = isChunked
					held := s.network.holdMessages(matchRequests(wire.MethodPut), matchReceiver("a"))
					wait := startCall(func() error { return writer.writeObject(w) })
					s.waitForCapture(held)
					s.fillDisks(testCase.fullNames...)
					held.releaseMessages()
					err := wait()
					require.Equal(t, testCase.expected, wire.GetCode(err), "%v", err)
					if err != nil {
						w.content = nil
					}
					s.requireRead(w.content)
				})
			})
		}
	}
}

// fillDisksBelowFloorOfWriteBacks stores testKey, and leaves names space for deletes only.
func (s *scenario) fillDisksBelowFloorOfWriteBacks(names ...string) {
	s.putOn("a", "b", "c")
	for index := range 16 { // The headroom grows with the store, up to four segments.
		key := fmt.Sprint("filler", index)
		s.writeOn(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 64<<10, false)}, "a", "b", "c")
	}
	time.Sleep(30 * time.Second) // Compaction and the directory's writes end.
	for _, name := range names {
		host := s.getMachine(name)
		host.diskFaults.isReserveUsed.Store(true)
		time.Sleep(2 * time.Second)
		// ClassQuorum has no spare bytes at the whole headroom, and ClassDelete at 5/7 of it. Their floors are 7/8 and 5/8.
		store := host.getNode().Store
		headroomBytes := (store.GetSpareBytes(storage.ClassDelete) - store.GetSpareBytes(storage.ClassQuorum)) * 7 / 2
		host.diskFaults.deficitBytes.Store(store.GetSpareBytes(storage.ClassQuorum) + headroomBytes/5)
		time.Sleep(2 * time.Second)
		require.Less(s.t, store.GetSpareBytes(storage.ClassQuorum), -headroomBytes/8)
		require.True(s.t, store.HasSpace(storage.ClassDelete))
	}
}

func TestDeleteSucceedsBelowTheFloorOfWriteBacks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillDisksBelowFloorOfWriteBacks("a", "b", "c")
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(write{bucket: mainBucket, key: testKey}))
		s.requireRead(nil)
	})
}

func TestWritesThatAFullSourceRefusesLeaveNoInstanceOnIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		host := s.getMachine("c")
		host.diskFaults.isReserveUsed.Store(true)
		time.Sleep(2 * time.Second)
		client := s.newClientVia(time.Second, "a")
		for index := range 10 {
			key := fmt.Sprint("new", index)
			require.NoError(s.t, client.writeObject(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 100, false)}))
			if index%2 == 0 {
				require.NoError(s.t, client.writeObject(write{bucket: mainBucket, key: key}))
			}
		}
		time.Sleep(time.Second)
		require.Zero(s.t, s.countPromises("c"))
	})
}

func TestDeleteOnTwoFullSourcesDoesNotWaitForSilentThird(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.fillDisks("a", "b")
		s.network.dropMessages(matchCrossing("c"))
		require.NoError(s.t, s.newClientVia(time.Second, "a").writeObject(write{bucket: mainBucket, key: testKey}))
		s.requireRead(nil, "a")
	})
}

func TestPromiseOfPutDoesNotTakeTheSpaceOfDeletes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillDisksBelowFloorOfWriteBacks("c")
		s.delayMessages(func(*message) time.Duration { return 200 * time.Millisecond }, matchRequests(wire.MethodInstancePaxos), matchReceiver("b"))
		require.NoError(s.t, s.newClientVia(3*time.Second, "a").writeObject(s.newPut("new")))
		require.Zero(s.t, s.countPromises("c"))
	})
}

func TestDeleteOfKeyThatAFullSourceLacksDoesNotTakeItsSpaceOfDeletes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillDisksBelowFloorOfWriteBacks("c")
		s.delayMessages(func(*message) time.Duration { return 200 * time.Millisecond }, matchRequests(wire.MethodInstancePaxos), matchReceiver("b"))
		writer := s.newClientVia(3*time.Second, "a")
		require.NoError(s.t, writer.writeObject(s.newPut("new")))
		require.NoError(s.t, writer.writeObject(write{bucket: mainBucket, key: "new"}))
		time.Sleep(time.Second) // The requests that the acknowledgement did not wait for.
		require.Zero(s.t, s.countPromises("c"))
	})
}

// countPromises counts the R7 instances of the main bucket on name.
func (s *scenario) countPromises(name string) (count int) {
	require.NoError(s.t, s.getMachine(name).getNode().Store.ScanRecords("promise/"+s.partitionID.String(), func(string, []byte) error {
		count++
		return nil
	}))
	return count
}
