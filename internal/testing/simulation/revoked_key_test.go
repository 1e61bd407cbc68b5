package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// revokeKeyWithoutD revokes a key while d is stopped or isolated.
func (s *scenario) revokeKeyWithoutD(accessKey string) {
	require.ErrorContains(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey), "[d]")
}

func TestNodeThatMissedRevocationRefusesKey(t *testing.T) {
	for faultName, missRevocation := range map[string]func(s *scenario, accessKey string) (resume func()){
		"restart": func(s *scenario, accessKey string) func() {
			s.getMachine("d").crashProcess()
			s.revokeKeyWithoutD(accessKey)
			return func() { s.startMachines("d") }
		},
		"restore": func(s *scenario, accessKey string) func() {
			backup := s.getMachine("d").takeSnapshot()
			require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
			s.getMachine("d").restoreDisk(backup)
			return func() { s.startMachines("d") }
		},
		"partition": func(s *scenario, accessKey string) func() {
			partition := s.isolateMachines("d")
			s.revokeKeyWithoutD(accessKey)
			time.Sleep(observationTime)
			return partition.releaseMessages
		},
	} {
		for obstacleName, addObstacle := range map[string]func(*scenario){
			"slow feed":           func(s *scenario) { s.blockDirectoryFeed("d") },
			"no system bucket":    func(s *scenario) { s.cutOffFromDirectory("d") },
			"silent system nodes": func(s *scenario) { s.network.dropMessages(matchSender("d"), matchReceiver(systemNames...)) },
		} {
			t.Run(faultName+", "+obstacleName, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					valid, revoked := s.createKey(mainBucket, adminapi.RightWrite).AccessKey, s.createKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
					time.Sleep(time.Second) // d stores its cursors.
					resume := missRevocation(s, revoked)
					addObstacle(s)
					resume()
					_, err := adminapi.NewClient(s.newKeyTransport(revoked), []string{"d"}).ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
					require.Equal(s.t, wire.CodeDenied, wire.GetCode(err))
					require.Equal(s.t, wire.CodeDenied, s.callWithKey(revoked, "d", wire.MethodToken))
					require.Equal(s.t, wire.CodeOK, s.callWithKey(valid, "d", wire.MethodToken))
				})
			})
		}
	}
}

func TestValidKeyWorksAfterRestartWhileSystemBucketIsDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
		s.network.dropMessages(matchReceiver(systemNames...))
		s.getMachine("a").crashProcess()
		s.startMachines("a")
		for range 30 {
			for _, name := range []string{"a", "b", "d"} {
				require.Equal(s.t, wire.CodeOK, s.callWithKey(accessKey, name, wire.MethodToken), "node %s", name)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestIsolatedNodeServesOperatorButConfirmsNoKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
		s.network.dropMessages(matchCrossing("a"), matchSender(s.names...), matchReceiver(s.names...))
		time.Sleep(observationTime) // The confirmation of the key expires.
		require.NoError(s.t, adminapi.NewClient(s.newKeyTransport(accessKey), []string{"a"}).ConfirmDisk(s.t.Context(), "a"))
		err := s.runCommand("a", func(ctx context.Context, running *node.Node) error {
			_, err := running.Directory.LookupAccessKey(ctx, accessKey)
			return err
		})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
		s.crashMachines("a")
		s.startMachines("a")
		require.ErrorContains(s.t, adminapi.NewClient(s.newKeyTransport(accessKey), []string{"a"}).ConfirmDisk(s.t.Context(), "a"), "--secret-file")
	})
}

func TestCommandEndsIfKeyIsRevokedDuringChallenge(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
		held := s.network.holdMessages(matchOperation(adminapi.OperationCreateKey), matchSender(accessKey), func(m *message) bool { return len(m.request.Body) == 0 })
		wait := startCall(func() error {
			_, err := adminapi.NewClient(s.newKeyTransport(accessKey), []string{"d"}).CreateKey(s.t.Context(), "", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightAdmin})
			return err
		})
		s.waitForCapture(held)
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
		held.releaseMessages()
		require.Equal(s.t, wire.CodeDenied, wire.GetCode(wait()))
	})
}

// runConcurrently returns the sorted codes of two commands that have both made their first check before either writes.
func (s *scenario) runConcurrently(first, second func() error) []wire.Code {
	held := s.network.holdMessages(matchRequests(wire.MethodInstancePaxos))
	waitForFirst, waitForSecond := startCall(first), startCall(second)
	s.waitForCapture(held)
	time.Sleep(500 * time.Millisecond)
	held.releaseMessages()
	return slices.Sorted(slices.Values([]wire.Code{wire.GetCode(waitForFirst()), wire.GetCode(waitForSecond())}))
}

func TestConcurrentRevocationsLeaveOneAdminKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		other := s.createKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
		codes := s.runConcurrently(func() error { return s.newAdminVia("c").RevokeKey(s.t.Context(), accessKeyID) },
			func() error { return s.newAdminVia("d").RevokeKey(s.t.Context(), other) })
		require.Equal(s.t, []wire.Code{wire.CodeOK, wire.CodePreconditionFailed}, codes)
		require.True(s.t, slices.ContainsFunc(s.getMachine("f").getNode().Directory.AccessKeys.List(), (*directory.AccessKey).IsClusterAdmin))
	})
}

func TestConcurrentDrainsLeaveEnoughNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		drainNode := func(nodeID routing.NodeID) error {
			_, err := s.newAdminVia("f").DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: nodeID, At: time.Now().Add(time.Hour)})
			return err
		}
		for _, nodeID := range []routing.NodeID{"a", "b", "d", "e"} {
			require.NoError(s.t, drainNode(nodeID))
		}
		codes := s.runConcurrently(func() error { return drainNode("c") }, func() error { return drainNode("g") })
		require.Equal(s.t, []wire.Code{wire.CodeOK, wire.CodePreconditionFailed}, codes)
	})
}
