package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// parallelKeyCount keys make it all but certain that each of two sources is asked for the body of some.
const parallelKeyCount = 12

// newParallelReader returns a client that reaches only sources, each of which has offered votes and has its proof.
func (s *scenario) newParallelReader(sources ...string) *client {
	s.network.roundTrip.Store(int64(2 * baseLatency))
	reader := s.newClientVia(time.Second, sources...)
	for _, source := range sources {
		others := s.network.rejectMessages(matchSender(reader.name), func(m *message) bool { return m.to != source })
		s.requireReadBy(reader, "absent", nil)
		others.releaseMessages()
	}
	time.Sleep(observationTime)
	return reader
}

func (s *scenario) requireReadBy(reader *client, key string, expected *content) {
	s.t.Helper()
	actual, err := reader.getObject(mainBucket, key, dispatch.GetOptions{})
	require.NoError(s.t, err)
	require.True(s.t, actual == expected, "the read of key %q returned %+v, expected %+v", key, actual, expected)
}

func TestParallelReadNeedsNoCallBetweenSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, reader := s.putOn("a", "b", "c"), s.newParallelReader("a", "b")
		s.network.dropMessages(matchRequests(wire.MethodVersions), matchSender("a", "b"), matchReceiver("a", "b", "c"))
		s.requireReadBy(reader, testKey, written)
		s.requireReadBy(reader, "absent", nil)
	})
}

// The forwarder's first read of the key is a GetRequest, and the later ones are batches.
func TestForwarderReadsInParallel(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.roundTrip.Store(int64(2 * baseLatency))
		s.connectMachines("a", "b", "c", "e")
		forwarder, votes := s.getMachine("e").getNode().Dispatcher, s.countMessages(matchRequests(wire.MethodReadVote), matchSender("e"))
		for range parallelKeyCount {
			written := s.putOn("a", "b", "c")
			time.Sleep(time.Second)
			found, err := forwarder.Get(context.Background(), mainBucket, testKey, dispatch.GetOptions{})
			require.NoError(t, err)
			require.Equal(t, written.body, found.Body)
		}
		require.Greater(t, votes.Load(), int32(parallelKeyCount/2))
	})
}

func TestUnfinalizedClusterGetsNoParallelRead(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) {
		votes := s.countMessages(matchRequests(wire.MethodReadVote))
		s.requireReadBy(s.newParallelReader("a", "b"), testKey, nil)
		require.Zero(t, votes.Load())
	})
}

// R4 and W5: the reader reaches a and b, and c has coordinated the last write.
func TestParallelReadReturnsAcknowledgedWrite(t *testing.T) {
	for name, test := range map[string]struct{ acceptors, committers []string }{
		"b has missed it":                         {[]string{"a"}, []string{"a"}},
		"a has only accepted it, and b missed it": {[]string{"a"}, nil},
		"both have only accepted it":              {[]string{"a", "b"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				reader := s.newParallelReader("a", "b")
				votes := s.countMessages(matchRequests(wire.MethodReadVote))
				for index := range parallelKeyCount {
					key := fmt.Sprint("key", index)
					s.writeOn(s.newPut(key), "a", "b", "c")
					notices := s.network.dropMessages(matchRequests(wire.MethodCommit), func(m *message) bool { return !slices.Contains(test.committers, m.to) })
					written := s.writeOn(s.newPut(key), append([]string{"c"}, test.acceptors...)...)
					s.requireReadBy(reader, key, written)
					notices.releaseMessages()
					time.Sleep(observationTime)
				}
				require.Positive(t, votes.Load())
			})
		})
	}
}

// R18: a has forgotten a write that c has missed, so their versions agree. a reaches no partner, and so does not exit.
func TestRolledBackSourceGivesNoReadVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		var reader *client
		s.undoWithMemory(func() {
			defer s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c")).releaseMessages()
			s.putOn("a", "b")
			reader = s.newParallelReader("a", "c")
			s.crashMachines("b")
		})
		s.network.dropMessages(matchHeartbeats(), matchCrossing("a"))
		s.resumeMachines("a")
		votes := s.countMessages(matchRequests(wire.MethodReadVote))
		_, err := reader.getObject(mainBucket, testKey, dispatch.GetOptions{})
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		require.Positive(t, votes.Load())
		s.waitForSessionExpiry("a")
		s.healCluster()
	})
}

func TestParallelReadAsksThirdSourceForLateVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, reader := s.putOn("a", "b", "c"), s.newParallelReader("a", "b", "c")
		s.network.dropMessages(matchRequests(wire.MethodVersions), matchSender("a", "b", "c"), matchReceiver("a", "b", "c"))
		lost := s.network.dropMessages(matchRequests(wire.MethodReadVote), matchFirst())
		s.requireReadBy(reader, testKey, written)
		require.True(t, lost.hasCaptured())
	})
}

func TestParallelReadFallsBackWithoutVotes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, reader := s.putOn("a", "b", "c"), s.newParallelReader("a", "b", "c")
		lost := s.network.dropMessages(matchRequests(wire.MethodReadVote))
		s.requireReadBy(reader, testKey, written)
		require.True(t, lost.hasCaptured())
	})
}

func TestFixedSeedsWithParallelReads(t *testing.T) {
	runFixedSeeds(t, 12, runOptions{splitRate: .5, parallelRate: 1}, "parallel read succeeded", "move committed")
}
