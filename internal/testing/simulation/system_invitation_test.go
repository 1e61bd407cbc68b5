package simulation

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// runSystemRecoveryCommand is `bucket force-recover _system --yes` with the cluster secret.
func (s *scenario) runSystemRecoveryCommand(via string, destroyed ...routing.NodeID) error {
	for _, nodeID := range destroyed {
		s.getMachine(string(nodeID)).isDestroyed.Store(true)
	}
	operator := adminapi.NewClient(&endpoint{network: s.network, name: "operator", principal: rpc.Principal{IsPeer: true}}, []string{via})
	_, err := operator.ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: routing.SystemBucketName, Survivor: "h", Destroyed: destroyed, IsConfirmed: true})
	return err
}

func (s *scenario) getClusterID(name string) uint32 {
	return s.getMachine(name).getNode().Directory.GetSystemConfig().GetClusterID()
}

// waitForOneCluster waits until names can read the directory under the cluster ID of h.
func (s *scenario) waitForOneCluster(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.waitForCheck(func() error {
			return s.runCommand(name, func(ctx context.Context, running *node.Node) error { return running.Directory.Refresh(ctx) })
		})
		require.Equal(s.t, s.getClusterID("h"), s.getClusterID(name), "node %s", name)
	}
}

// restartFromSystemBackup stops all nodes, restores h, wipes f and g, and starts these three.
func (s *scenario) restartFromSystemBackup(restore func(names ...string)) {
	s.crashMachines(s.names...)
	restore("h")
	s.getMachine("f").wipeDisk()
	s.getMachine("g").wipeDisk()
	s.startMachines(systemNames...)
	time.Sleep(observationTime)
}

// R19: only the stopped nodes know of a split, whose child's writes a recovery without them would hide.
func TestSystemRecoveryWaitsForNodesThatKnowLaterSplit(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		otherNames := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return slices.Contains(overriddenSourceNames, name) })
		restore := s.takeFileBackups(otherNames...)
		s.completeSplit(splitPoint, strings.Join(overriddenSourceNames, ""))
		s.writeText("i", testKey, "child")
		time.Sleep(observationTime)
		s.crashMachines(s.names...)
		restore(otherNames...)
		for _, name := range []string{"a", "b", "f", "g"} {
			s.getMachine(name).wipeDisk()
		}
		s.startMachines(otherNames...)
		time.Sleep(observationTime)
		require.ErrorContains(t, s.runSystemRecoveryCommand("h"), "--destroyed d,i,j")
		s.startMachines(overriddenSourceNames...)
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h") })
		s.waitForOneCluster(s.names...)
		s.waitForCheck(func() error { return s.forceRecovery("c", "a", "b") })
		time.Sleep(observationTime)
		require.Equal(t, "child", s.readTestKeyText(s.getMachine("c").getNode().Dispatcher))
	})
}

// R19: a node that only other responders know must answer too.
func TestSystemRecoveryAsksNodesThatOnlyOthersKnow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("e")
		require.NoError(t, s.runCommand("h", func(ctx context.Context, running *node.Node) error {
			return running.Directory.Nodes.Update(ctx, "e", func(*directory.NodeRecord) (*directory.NodeRecord, error) { return nil, nil })
		}))
		time.Sleep(time.Second)
		restore := s.takeFileBackups("h")
		s.startMachines("e")
		s.waitForRegistration()
		time.Sleep(observationTime)
		s.restartFromSystemBackup(restore)
		s.startMachines("a", "b", "c", "d")
		require.ErrorContains(t, s.runSystemRecoveryCommand("h"), "--destroyed e")
	})
}

func TestDestroyedNodeExitsOnContactAndKeepsItsDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		written, formerID := s.putOn("a", "b", "c"), s.getClusterID("h")
		s.crashMachines("a")
		s.loseDirectoryWrites(func() {})
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h", "a") })
		s.waitForOneCluster("b", "c", "d", "e", "f", "g", "h")
		require.NotEqual(t, formerID, s.getClusterID("h"))
		s.requireRead(written)

		isolation := s.isolateMachines("a")
		for range 2 {
			isolation.releaseMessages()
			isolation = s.isolateMachines("a")
			s.startMachines("a")
			s.requireHolder("a", written)
			isolation.releaseMessages()
			s.waitForCondition("a has exited", func() bool { return s.getMachine("a").getNode() == nil })
		}
		s.getMachine("a").wipeDisk()
		s.healCluster()
		s.requireHolder("a", written)
	})
}

// R19: a is only paused, and gets all delayed messages of the command afterwards.
func TestSilentNodeGetsNoInvitation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.loseDirectoryWrites(func() {})
		time.Sleep(observationTime)
		commands := s.network.holdMessages(matchRequests(wire.MethodAdmin), matchReceiver("a"))
		otherMessages := s.network.dropMessages(matchCrossing("a"), func(m *message) bool { return m.request.Method != wire.MethodAdmin && !matchHeartbeats()(m) })
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h", "a") })
		commands.releaseMessages()
		time.Sleep(time.Second)
		otherMessages.releaseMessages()
		s.waitForCondition("a has exited", func() bool { return s.getMachine("a").getNode() == nil })
	})
}

// R19: the second recovery is from the same backup, with a clock that dates it before the first. The nodes that know the
// first are named as destroyed, and return with its higher epoch.
func TestDestroyedNodesWithHigherEpochDoNotOverrideRecovery(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		restore := s.takeFileBackups("h")
		s.loseDirectoryWrites(func() {})
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h") })
		s.waitForOneCluster(s.names...)
		s.getMachine("h").clockOffset.Store(int64(-time.Hour))
		s.restartFromSystemBackup(restore)
		require.ErrorContains(t, s.runSystemRecoveryCommand("h"), "--destroyed a,b,c,d,e,i,j")
		require.NoError(t, s.runSystemRecoveryCommand("h", "a", "b", "c", "d", "e", "i", "j"))
		s.waitForOneCluster(systemNames...)
		s.updateAccessKey("h", "later", &directory.AccessKey{ID: "later"})
		forced := s.getMachine("h").getNode().Directory.GetSystemConfig()
		s.removeFaults()
		time.Sleep(stepTimeout)
		s.waitForOneCluster(systemNames...)
		require.Equal(t, forced.Epoch, s.getMachine("h").getNode().Directory.GetSystemConfig().Epoch)
		key, err := s.getMachine("h").getNode().Directory.AccessKeys.Read(s.t.Context(), "later")
		require.NoError(t, err)
		require.NotNil(t, key)
	})
}

// R19: all nodes lose power at one step. Repeating the command, if the system bucket still waits, gives one cluster.
func TestSystemRecoverySurvivesPowerCutAtEachStep(t *testing.T) {
	isForcedConfig := matchAll(matchRequests(wire.MethodExchangeConfig), func(m *message) bool {
		request := m.decodeRequest().(*wire.ExchangeConfigRequest)
		return request.Config.WasForced() && request.ForcedBallot == nil
	})
	isInvitation := matchAll(matchRequests(wire.MethodAdmin), func(m *message) bool {
		return bytes.Contains(m.request.Body, []byte(`"ToID":`)) && !bytes.Contains(m.request.Body, []byte(`"ToID":0`))
	})
	var hasInvited atomic.Bool
	for name, isStep := range map[string]filter{
		"before one invitation": matchAll(isInvitation, matchReceiver("a")),
		"before the promises": func(m *message) bool {
			hasInvited.CompareAndSwap(false, isInvitation(m))
			return hasInvited.Load() && matchRequests(wire.MethodConfigPaxos)(m)
		},
		"before the offer":          matchForcedOffer(),
		"after the survivor's step": isForcedConfig,
		"after some have adopted":   matchAll(isForcedConfig, matchReceiver("e")),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				written := s.putOn("a", "b")
				s.loseDirectoryWrites(func() {})
				time.Sleep(observationTime)
				step := s.network.dropMessages(isStep)
				waitForCommand := startCall(func() error { return s.runSystemRecoveryCommand("e") })
				s.waitForCapture(step)
				for _, host := range s.machines {
					host.cutPower()
				}
				_ = waitForCommand()
				s.removeFaults()
				time.Sleep(observationTime)
				_ = s.runSystemRecoveryCommand("e") // It is refused if the rebuild goes on by itself.
				s.waitForOneCluster(s.names...)
				s.healCluster()
				s.requireRead(written)
			})
		})
	}
}
