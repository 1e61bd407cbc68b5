package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// requireSilentNodes requires that request is refused with and without confirmation, for expectedNodes and with expectedCommand.
func (s *scenario) requireSilentNodes(via string, request adminapi.ForceRecoverRequest, expectedNodes, expectedCommand string) {
	s.t.Helper()
	for _, request.IsConfirmed = range []bool{false, true} {
		_, err := s.newAdminVia(via).ForceRecover(s.t.Context(), request)
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		require.ErrorContains(s.t, err, "nodes ["+expectedNodes+"] do not answer")
		require.Regexp(s.t, "run: reelstore bucket force-recover "+expectedCommand+"$", err.Error())
	}
}

func TestForcedRecoveryRefusesSilentSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		expected := s.putOn("a", "c")
		s.crashMachines("a", "b", "h") // h is no source of the bucket.
		request := adminapi.ForceRecoverRequest{Name: mainBucket}
		s.requireSilentNodes("e", request, "a b", "main --destroyed a,b")
		request.Survivor, request.Destroyed = "c", []routing.NodeID{"b"}
		s.requireSilentNodes("e", request, "a", "main --survivor c --destroyed a,b")
		require.False(s.t, s.getConfig().WasForced())

		request.Destroyed, request.IsConfirmed = []routing.NodeID{"a", "b"}, true
		_, err := s.newAdminVia("e").ForceRecover(s.t.Context(), request)
		require.NoError(s.t, err)
		s.healCluster()
		s.requireRead(expected)
	})
}

func TestForcedRecoveryRefusesSilentSourceOfSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.stopSplitBefore(routing.SplitCommitted)
		s.crashMachines("a", "b", "j")
		s.requireSilentNodes("e", adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: []routing.NodeID{"a", "b"}}, "j", "main --destroyed a,b,j")
	})
}
