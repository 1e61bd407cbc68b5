package simulation

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The non-blocking, batched and overlapped paths check some rules in code of their own. See journal/measurements/rule-removal.md.

// applyAsyncOn stores a tombstone of a new key on name, and returns the result that the commit reports.
func (s *scenario) applyAsyncOn(name string, configVersion uint64) error {
	results, entry := make(chan error, 1), &object.Entry{Key: "async", Version: object.Version{Timestamp: 1}, IsTombstone: true}
	require.True(s.t, s.getReplica(name).TryApplyAsync(configVersion, replica.Item{Entry: entry}, func(err error) { results <- err }))
	return <-results
}

// R3: the successor is in the log but not yet synced, so a request under the old version still passes the first check.
func TestAsyncWriteIsFencedAtTheAppend(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.isolateMachines("a")
		successor, err := s.proposeLabel("b", "successor")
		require.NoError(s.t, err)
		waitForInstall := startCall(func() error { return s.getMachine("a").getNode().Replicas.Install(successor) })
		synctest.Wait()
		require.Equal(s.t, successor.Version-1, s.getReplica("a").GetConfig().Version)

		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(s.applyAsyncOn("a", successor.Version-1)))
		require.NoError(s.t, waitForInstall())
	})
}

func TestAsyncWriteFailsWithItsFsync(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.getMachine("a").hasFailedSync.Store(true)
		s.getMachine("a").diskFaults.shouldFailSync.Store(true)
		require.Error(s.t, s.applyAsyncOn("a", s.getConfig().Version))
	})
}

func (s *scenario) requireBatchRefused(coordinator string) {
	s.t.Helper()
	result, err := s.newClientVia(time.Second, coordinator).dispatcher.GetBatch(s.t.Context(), s.getReplica(coordinator).GetConfig(),
		[]wire.BatchQuery{{Key: testKey}}, false)
	require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "the batch returned %+v and %v", result, err)
}

// R1: c and the wiped a agree that the key is absent.
func TestWipedSourceDoesNotConfirmBatch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		s.getMachine("a").wipeDisk()
		s.isolateMachines("b")
		s.startMachines("a")
		time.Sleep(observationTime)
		s.requireBatchRefused("c")
	})
}

// R1: only c and the recovering a store the write.
func TestRecoveringSourceDoesNotAcknowledgeWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		s.blockSyncs("a", "b")
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		s.waitForRecovering("a")
		s.network.dropMessages(matchValues(), matchReceiver("b"))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.newClientVia(time.Second, "c").writeObject(s.newPut(testKey))))
	})
}

// R3: the refusal of the removed source carries the zero version, which is also what the stale c holds.
func TestRemovedSourceDoesNotConfirmBatch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		isolation := s.isolateMachines("c")
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.waitForVoter("b")
		s.putOn("b", "d")
		s.isolateMachines("a", "c")
		isolation.releaseMessages()
		s.requireBatchRefused("c")
	})
}

// R4: with the copy on b damaged, only a holds the write, so a read must write it back.
func TestDamagedCopyDoesNotConfirmBatch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		s.network.rejectMessages(matchRequests(wire.MethodFetch, wire.MethodBackfill), matchSender("b"))
		s.corruptBody("b", written.body)
		stored, _, err := s.getReplica("b").ReadEntry(s.getConfig().Version, testKey, object.Range{})
		require.NoError(s.t, err)
		require.True(s.t, stored.IsDamaged)
		s.isolateMachines("c")
		answer, err := s.readBatchVia("a", wire.BatchQuery{Key: testKey})
		require.NoError(s.t, err)
		require.Equal(s.t, wire.BatchDeferred, answer.Outcome)
	})
}

// R5: both peers fail at once, after the coordinator has stored the write itself.
func TestWriteOnCoordinatorAloneIsNotReportedAsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		votes := s.network.rejectMessages(matchValues(), matchSender("a"))
		put := s.newPut(testKey)
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.newClientVia(time.Second, "a").writeObject(put)))
		votes.releaseMessages()
		s.isolateMachines("c")
		s.requireRead(put.content, "a")
	})
}

// R8: the import of the first page fails after that of the second has succeeded.
func TestCursorDoesNotPassPageThatFailed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("b", "c")
		s.addFillerRows("b", "c")
		fetch := s.network.dropMessages(matchRequests(wire.MethodBackfill), func(m *message) bool { return bytes.Contains(m.request.Header, []byte(testKey)) })
		require.Error(s.t, s.syncCopy("a", "b"))
		fetch.releaseMessages()
		require.NoError(s.t, s.syncCopy("a", "b"))
		s.requireHolder("a", written)
	})
}

// R8: overwrites have put the follower's position beyond the end of the feed that the wiped relay builds.
func TestFollowerRestartsAtZeroUnderNewIncarnationOfRelay(t *testing.T) {
	runRelayScenario(t, func(s *relayScenario) {
		for descriptionLength := range 3 {
			s.keyCount = 0
			s.writeKeys(50, descriptionLength)
			time.Sleep(2 * time.Second)
		}
		s.network.dropMessages(matchRequests(wire.MethodFeed), matchSender(s.follower))
		polls := s.network.rejectMessages(matchRequests(wire.MethodRelay), matchSender(s.follower))
		s.getMachine(s.relay).wipeDisk()
		s.writeKeys(1, 0)
		s.getMachine(s.relay).startProcess()
		time.Sleep(2 * time.Second)
		polls.releaseMessages()
		s.waitForAllNodes(stepTimeout, "has all keys", s.hasAllKeys)
	})
}

// acceptAsyncOn has name send an accept message to itself, which it serves without a worker.
func (s *scenario) acceptAsyncOn(name string, accept *wire.InstancePaxosRequest) error {
	return s.runCommand(name, func(ctx context.Context, running *node.Node) error {
		transport := running.Reconfigurer.Coordinator.Caller.GetTransport(routing.NodeID(name))
		response, err := wire.Call(ctx, transport, name, rpc.Request{Method: wire.MethodInstancePaxos, Header: wire.Encode(accept), Timeout: time.Second})
		if err == nil {
			_, err = wire.DecodeResponse(response, new(wire.InstancePaxosReply))
		}
		return err
	})
}

// R3: as in TestAsyncWriteIsFencedAtTheAppend.
func TestAsyncAcceptIsFencedAtTheAppend(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.isolateMachines("a")
		accept := s.newAccept("async")
		successor, err := s.proposeLabel("b", "successor")
		require.NoError(s.t, err)
		s.getMachine("a").diskFaults.syncLatency.Store(int64(100 * time.Millisecond))
		waitForInstall := startCall(func() error { return s.getMachine("a").getNode().Replicas.Install(successor) })
		synctest.Wait()
		require.Equal(s.t, accept.ConfigVersion, s.getReplica("a").GetConfig().Version)

		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(s.acceptAsyncOn("a", accept)))
		require.NoError(s.t, waitForInstall())
		require.Nil(s.t, s.getReplica("a").FindAccepted(accept.Key))
	})
}

// W4: a vote leaves its source only after the fsync.
func TestAsyncAcceptFailsWithItsFsync(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.isolateMachines("a")
		require.NoError(s.t, s.acceptAsyncOn("a", s.newAccept("control")))
		accept := s.newAccept("async")
		s.getMachine("a").hasFailedSync.Store(true)
		s.getMachine("a").diskFaults.shouldFailSync.Store(true)
		require.Error(s.t, s.acceptAsyncOn("a", accept))
	})
}
