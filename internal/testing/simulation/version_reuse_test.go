package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var createOptions = dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}}

// createEmptyObject bypasses the history, which knows of neither re-created buckets nor lost writes.
func (s *scenario) createEmptyObject(coordinators ...string) object.Version {
	s.t.Helper()
	result, err := s.newClientVia(time.Second, coordinators...).dispatcher.Write(s.t.Context(), mainBucket, &object.Entry{Key: testKey}, nil, createOptions)
	require.NoError(s.t, err)
	return result.Version
}

func (s *scenario) requireStaleVersion(version object.Version) {
	s.t.Helper()
	_, err := s.newClientVia(time.Second).dispatcher.Write(s.t.Context(), mainBucket, &object.Entry{Key: testKey}, nil,
		dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfVersion, Version: version}})
	require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
}

func TestRecreatedBucketDoesNotReuseVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deleted := s.createEmptyObject()
		_, err := s.newClientVia(time.Second).dispatcher.Write(s.t.Context(), mainBucket, &object.Entry{Key: testKey, IsTombstone: true}, nil, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		require.NoError(s.t, s.deleteBucket("e", s.partitionID))
		_, err = s.createBucket("e", mainBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		s.createEmptyObject()
		s.requireStaleVersion(deleted)
	})
}

func TestForcedRecoveryDoesNotReuseVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writer, entry := s.newClientVia(time.Second).dispatcher, &object.Entry{Key: testKey}
		stale, err := writer.CreateToken(s.t.Context(), mainBucket, entry, createOptions)
		require.NoError(s.t, err)
		missed := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos, wire.MethodReplicate), matchBucket(s.partitionID), matchReceiver("c"))
		lost := s.createEmptyObject("a")
		time.Sleep(100 * time.Millisecond)
		missed.releaseMessages()
		s.loseTwoDisks(false)
		require.NoError(s.t, s.forceRecovery("c", "d", "e"))
		s.healCluster()
		_, err = s.newClientVia(time.Second).dispatcher.WriteWithToken(s.t.Context(), mainBucket, stale, entry, nil)
		require.Error(s.t, err, "the token has the version of the lost write")
		require.True(s.t, lost.IsBelow(s.createEmptyObject()))
		s.requireStaleVersion(lost)
	})
}
