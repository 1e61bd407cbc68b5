package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The token and the put of an uncontended key run without a worker, and check some rules in code of their own.

// W3: a has promised a higher ballot, and c learns of it only in the token's round. Its own promise is no quorum.
func TestTokenWithoutQuorumOfPromisesPreparesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.isolateMachines("b")
		prepare := s.newAccept(testKey)
		prepare.Value = nil
		_, _, err := s.getReplica("a").VoteOnInstance(prepare, nil)
		require.NoError(s.t, err)
		first := s.network.holdMessages(matchRequests(wire.MethodInstancePaxos), matchBucket(s.partitionID))
		waitForPut := startCall(func() error { return s.newClientVia(time.Second, "c").writeObject(s.newPut(testKey)) })
		s.waitForCapture(first)
		time.Sleep(commitTime)
		if accepted := s.getReplica("c").FindAccepted(testKey); accepted != nil {
			require.True(s.t, prepare.Ballot.IsBelow(accepted.Ballot), "the put has used ballot %v, which a has not promised", accepted.Ballot)
		}
		first.releaseMessages()
		require.NoError(s.t, waitForPut())
	})
}

// R1: a has restarted between the token and the put, and cannot get a config that names its incarnation.
func TestPreparedPutDoesNotCountVoteOfRestartedSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchBucket(s.partitionID))
		s.crashMachines("a")
		s.startMachines("a")
		s.waitForCheck(s.checkSessionsOpen)
		s.network.dropMessages(matchValues(), matchReceiver("b"), matchBucket(s.partitionID))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.newClientVia(time.Second, "c").writeObject(s.newPut(testKey))))
	})
}

// R6: only the other sources have the decision of the upload, whose gateway has failed before it wrote the object.
func TestTokenFollowsUploadThatOnlyPeersKnowAsDecided(t *testing.T) {
	runScenario(t, func(s *scenario) {
		started, err := s.newClientVia(dispatch.DefaultTimeout).startUpload(mainBucket, testKey, 100)
		require.NoError(s.t, err)
		missed := s.network.dropMessages(matchValues(), matchReceiver("a"), matchBucket(s.partitionID))
		gateway := s.newClientVia(200*time.Millisecond, "b")
		var hasFailed atomic.Bool
		s.network.rejectMessages(matchSender(gateway.name), func(m *message) bool {
			if put, isPut := m.decodeRequest().(*wire.PutRequest); isPut && !object.IsHiddenKey(put.Entry.Key) {
				hasFailed.Store(true)
			}
			return hasFailed.Load()
		})
		require.Error(s.t, started.completeUpload(gateway))
		missed.releaseMessages()
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(s.newClientVia(time.Second, "a").writeObject(s.newCreate())))
		require.NoError(s.t, started.completeUpload(started.client))
		s.requireRead(started.write.content)
	})
}
