package simulation

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R4: a read that has returned a write held by one copy must leave it on a quorum.
func TestReadWritesBackWhatItReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		partial := s.putOn("a")
		isolation := s.isolateMachines("c")
		s.requireRead(partial, "a")
		isolation.releaseMessages()
		s.isolateMachines("a")
		s.requireRead(partial, "c")
	})
}

// R4: a and b each hold one stale key under p/, and the tombstone of the other's.
func TestListingOmitsPrefixOfDeletedKeys(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.writeOn(s.newPut("p/x"), "a", "b", "c")
		s.writeOn(s.newPut("p/y"), "a", "b", "c")
		s.writeOn(write{bucket: mainBucket, key: "p/x"}, "b", "c")
		s.writeOn(write{bucket: mainBucket, key: "p/y"}, "a", "c")
		s.isolateMachines("c")
		items, err := s.newClientVia(time.Second, "a").listObjects(mainBucket, dispatch.ListOptions{Delimiter: "/"})
		require.NoError(s.t, err)
		require.Empty(s.t, items)
	})
}

// R5: the first attempt is delayed until a hedge has been acknowledged and the key has been written again.
func TestLateAttemptCannotOverwriteNewerWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writer, firstAttempt := s.newClientVia(time.Second), s.network.holdMessages(matchRequests(wire.MethodPut), matchFirst())
		require.NoError(s.t, writer.writeObject(s.newPut(testKey)))
		newer := s.putOn("a", "b", "c")
		firstAttempt.releaseMessages()
		time.Sleep(time.Second)
		s.requireRead(newer)
	})
}

// R5: a token is above every version of a quorum, whatever its coordinator's clock says.
func TestWriteThroughSlowClockIsOrderedLast(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.skewDates("a", 5*time.Hour)
		s.skewDates("c", -5*time.Hour)
		s.putOn("a", "b")
		s.requireRead(s.putOn("c", "b"))
	})
}

// R5: without a quorum there is no token, so nothing is stored.
func TestWriteWithoutQuorumStoresNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.isolateMachines("a")
		err := s.newClientVia(time.Second, "a").writeObject(s.newPut(testKey))
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		s.healCluster()
		s.requireRead(nil)
	})
}

// R6: the chunks reach a and b, and the entry reaches b and c. c may acknowledge only after it has fetched the chunks.
func TestSourceHoldsEntryOnlyWithItsChunks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.dropMessages(matchRequests(wire.MethodReplicateChunk), matchReceiver("c"))
		put := s.newPut(testKey)
		put.isChunked = true
		s.writeOn(put, "b", "c")
		s.isolateMachines("b")
		s.network.rejectMessages(matchRequests(wire.MethodFetchChunk), matchReceiver("a"))
		s.requireRead(put.content, "c")
	})
}

// R6: Complete has read the parts when Abort removes them.
func TestCompleteLosesToEarlierAbort(t *testing.T) {
	runScenario(t, func(s *scenario) {
		completer, aborter := s.newClientVia(dispatch.DefaultTimeout), s.newClientVia(dispatch.DefaultTimeout)
		started, err := completer.startUpload(mainBucket, testKey, 100)
		require.NoError(s.t, err)
		decision := s.network.holdMessages(matchRequests(wire.MethodPut), matchSender(completer.name), func(m *message) bool {
			return isEndOfUpload(&m.decodeRequest().(*wire.PutRequest).Entry)
		})
		waitForComplete := startCall(func() error { return started.completeUpload(completer) })
		s.waitForCapture(decision)
		require.NoError(s.t, started.abortUpload(aborter))
		decision.releaseMessages()
		require.ErrorIs(s.t, waitForComplete(), multipart.ErrNoSuchUpload)
		started.recordOutcome()
		s.requireRead(nil)
	})
}

// R6: the first Complete writes the object but cannot mark the upload as completed, so the second writes it again.
func TestRetriedCompleteDoesNotResurrectObject(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway := s.newClientVia(time.Second)
		started, err := gateway.startUpload(mainBucket, testKey, 100)
		require.NoError(s.t, err)
		var isObjectSent atomic.Bool
		cleanup := s.network.rejectMessages(matchSender(gateway.name), matchRequests(wire.MethodPut), func(m *message) bool {
			isObject := m.decodeRequest().(*wire.PutRequest).Entry.Key == testKey
			return !isObjectSent.CompareAndSwap(false, isObject) && !isObject
		})
		require.NoError(s.t, started.completeUpload(gateway))
		require.True(s.t, cleanup.hasCaptured())
		cleanup.releaseMessages()
		s.requireRead(started.write.content)
		s.writeOn(write{bucket: mainBucket, key: testKey}, "a", "b", "c")
		require.NoError(s.t, started.completeUpload(gateway))
		s.requireRead(nil)
	})
}

func (s *scenario) newCreate() write {
	create := s.newPut(testKey)
	create.condition = history.IfAbsent
	return create
}

// R7: all writers take their tokens on the same base before any of them stores.
func TestConcurrentCreatesHaveOneWinner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		puts := s.network.holdMessages(matchRequests(wire.MethodPut))
		time.AfterFunc(100*time.Millisecond, puts.releaseMessages)
		var winners []*content
		var mutex sync.Mutex
		var writers sync.WaitGroup
		for _, coordinator := range []string{"a", "b", "c"} {
			writer, create := s.newClientVia(dispatch.DefaultTimeout, coordinator), s.newCreate()
			writers.Go(func() {
				if writer.writeObject(create) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					winners = append(winners, create.content)
				}
			})
		}
		writers.Wait()
		require.Len(s.t, winners, 1)
		s.requireRead(winners[0])
	})
}

// R7: a create succeeds by its hedge, the key is deleted, and then the first attempt arrives.
func TestLateCreateDoesNotCreateAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writer, firstAttempt := s.newClientVia(time.Second), s.network.holdMessages(matchRequests(wire.MethodPut), matchFirst())
		require.NoError(s.t, writer.writeObject(s.newCreate()))
		s.writeOn(write{bucket: mainBucket, key: testKey}, "a", "b", "c")
		firstAttempt.releaseMessages()
		time.Sleep(time.Second)
		s.requireRead(nil)
	})
}

// R7: the acknowledgement of a create is lost, so its retry meets its own write.
func TestRetriedCreateRecognizesItsOwnWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		create, isPut := s.newCreate(), func(m *message) bool { return m.request.Method == wire.MethodPut }
		retries := s.network.holdMessages(matchRequests(wire.MethodPut), matchReceiver("b"))
		acknowledgement := s.network.dropMessages(isPut, matchSender("a"))
		writer := s.newClientVia(time.Second, "a", "b")
		waitForWrite := startCall(func() error { return writer.writeObject(create) })
		s.waitForCapture(acknowledgement)
		retries.releaseMessages()
		require.NoError(s.t, waitForWrite())
		s.requireRead(create.content)
	})
}

// R7: a value is chosen but its coordinator crashes before writing it, and then a majority of the sources is replaced.
func TestChosenConditionalWriteSurvivesMoves(t *testing.T) {
	runScenario(t, func(s *scenario) {
		chosen, writer := s.newCreate(), s.newClientVia(100*time.Millisecond, "a")
		s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchSender("a"), matchReceiver("c"))
		votes := s.network.dropMessages(matchReceiver("a"), (*message).isAccept)
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(writer.writeObject(chosen)))
		require.True(s.t, votes.hasCaptured())
		s.getMachine("a").crashProcess()
		s.startMachines("a")
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.beginMove("b", "e")
		s.waitForSources("cde")
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(s.newClientVia(time.Second).writeObject(s.newCreate())))
		s.requireRead(chosen.content)
	})
}

// R4: the same holds for an entry that no instance has chosen, as an earlier release could leave it on one copy.
func TestReadWritesBackTimestampedEntry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		partial := s.newPut(testKey)
		s.writeTimestampedOn(partial, "a")
		// If c missed heartbeats, its next connection would wait four of them for a (R18), which is longer than a read.
		isolation := s.network.rejectMessages(matchCrossing("c"), matchSender(s.names...), matchReceiver(s.names...),
			func(m *message) bool { return m.request.Method != wire.MethodHeartbeat })
		s.requireRead(partial.content, "a")
		isolation.releaseMessages()
		s.isolateMachines("a")
		s.requireRead(partial.content, "c")
	})
}
