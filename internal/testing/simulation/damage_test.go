package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *scenario) flipBodyBit(name string, body []byte) {
	filesystem, corruptedCount := s.getMachine(name).getFilesystem(), 0
	for _, path := range listFiles(filesystem, dataDirectory+"/log") {
		if _, err := flipBit(filesystem, path, func(content []byte) int { return bytes.LastIndex(content, body) }); err == nil {
			corruptedCount++
		}
	}
	require.Positive(s.t, corruptedCount)
}

// corruptBody flips a bit of body in the log of name, and empties the caches of that node.
func (s *scenario) corruptBody(name string, body []byte) {
	s.getMachine(name).crashProcess()
	s.flipBodyBit(name, body)
	s.resumeMachines(name)
}

func TestDamagedBodyIsNeverServedAndIsRepaired(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		s.corruptBody("a", written.body)
		isolation := s.isolateMachines("b")
		s.requireReadRefused("a", "c")
		isolation.releaseMessages()
		s.healCluster()
		s.isolateMachines("b")
		s.requireRead(written, "a")
	})
}

// The only copy of an unacknowledged write is damaged. That write is lost, which must not stall the feed of its source:
// the recovery of b depends on it.
func TestDamagedPartialWriteDoesNotBlockRecovery(t *testing.T) {
	for name, isChunked := range map[string]bool{"entry": false, "chunk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				written, partial := s.putOn("a", "b", "c"), s.newPut(testKey)
				if partial.isChunked = isChunked; isChunked {
					s.network.rejectMessages(matchRequests(wire.MethodReplicateChunk))
					require.Error(s.t, s.newClientVia(time.Second, "a").writeObject(partial))
				} else {
					s.writeTimestampedOn(partial, "a")
				}
				s.corruptBody("a", partial.content.splitBody()[0])
				s.getMachine("b").cutPower()
				s.healCluster()
				s.requireHolder("a", written)
			})
		})
	}
}

// The other sources take longer for one entry than the default timeout of a peer's request.
func TestDamagedPartialWriteIsRolledBackOnSlowDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b", "c")
		s.corruptBody("a", s.writeTimestampedOn(s.newPut(testKey), "a").body)
		s.network.removeFaults()
		s.network.dropMessages(matchRequests(wire.MethodFeed), matchBucket(s.partitionID))
		s.delayMessages(func(*message) time.Duration { return 5 * time.Second },
			func(m *message) bool { return m.response != nil && m.request.Method == wire.MethodBackfill })
		require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
		time.Sleep(time.Minute)
		s.requireHolder("a", written)
	})
}

// a has voted for a write, which is then damaged there, while the copy for b is still in flight. If a gives the write up,
// b's late vote must not complete a quorum with a's.
func TestRollbackFencesVoteForDamagedWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		put, firstConfig := s.newPut(testKey), wire.NewFence(s.getConfig())
		isFirstAttempt := matchAll(matchValues(), func(m *message) bool { return m.getFence() == firstConfig })
		delayed := s.network.holdMessages(isFirstAttempt, matchReceiver("b"))
		s.network.dropMessages(isFirstAttempt, matchReceiver("c"))
		writer := s.newClientVia(dispatch.DefaultTimeout, "a")
		waitForWrite := startCall(func() error { return writer.writeObject(put) })
		s.waitForCapture(delayed)
		time.Sleep(10 * time.Millisecond)
		s.flipBodyBit("a", put.content.body)
		require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
		time.Sleep(100 * time.Millisecond)
		delayed.releaseMessages()
		require.NoError(s.t, waitForWrite())
		s.isolateMachines("b")
		s.requireRead(put.content, "c")
	})
}

// A conditional write is chosen by a and b and then written to a alone, where it is damaged. It must stay chosen.
func TestDamagedConditionalWriteIsRebuiltFromAcceptors(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
		chosen := s.writeCommittedOn(s.newCreate(), "a")
		s.corruptBody("a", chosen.body)
		s.healCluster()
		s.requireRead(chosen)
	})
}
