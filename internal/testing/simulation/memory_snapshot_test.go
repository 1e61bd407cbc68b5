package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// checkpointDelay suffices for a node to offer a new checkpoint to each of its witnesses.
const checkpointDelay = 10 * time.Second

// undoWithMemory runs change, and rolls a back to before that, with its memory. a is stopped afterwards.
func (s *scenario) undoWithMemory(change func()) {
	s.waitForRegistration()
	s.putOn("a", "b", "c")
	time.Sleep(observationTime)
	host := s.getMachine("a")
	snapshot := host.takeMemorySnapshot()
	s.resumeMachines("a")
	change()
	host.restoreMemory(snapshot)
}

// undoAcknowledgedWrite is undoWithMemory for a write that only a and b hold. Both are stopped afterwards.
func (s *scenario) undoAcknowledgedWrite(delay time.Duration) (acknowledged *content) {
	s.undoWithMemory(func() {
		votes := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
		defer votes.releaseMessages()
		acknowledged = s.putOn("a", "b")
		time.Sleep(delay)
		s.crashMachines("b")
	})
	return acknowledged
}

func (s *scenario) waitForNewIncarnation(name string) {
	s.t.Helper()
	host := s.getMachine(name)
	s.waitForCondition(name+" has left the restored incarnation", func() bool { return !host.isRolledBack.Load() && host.getNode() != nil })
}

// waitForSessionExpiry is waitForNewIncarnation for a node with silent partners, which waits until its sessions have ended.
// It must get no peer connection meanwhile.
func (s *scenario) waitForSessionExpiry(name string) {
	s.t.Helper()
	restored := s.getMachine(name).process.Load().endpoint
	time.Sleep(continuity.SessionTimeout)
	s.waitForNewIncarnation(name)
	require.False(s.t, restored.hasPeerConnection.Load())
}

// R18: the first requests after the rollback arrive before any periodic heartbeat or checkpoint.
func TestRolledBackSourceServesNoRequest(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(*scenario)
		isLost  bool
	}{
		"its partners answer": {func(*scenario) {}, true},
		"its partners are silent": {func(s *scenario) {
			s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchCrossing("a"))
		}, false},
		"its partners have restarted": {func(s *scenario) {
			others := []string{"d", "e", "f", "g", "h"}
			s.crashMachines(others...)
			s.startMachines(others...)
			s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("a", "c"), matchReceiver("a", "c"))
		}, false},
	} {
		for _, coordinator := range []string{"a", "c"} {
			t.Run(name+", through "+coordinator, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
					acknowledged := s.undoAcknowledgedWrite(observationTime)
					test.prepare(s)
					reader, writer := s.newClientVia(time.Second, "c"), s.newClientVia(time.Second, "c")
					s.resumeMachines("a")
					if coordinator == "a" {
						reader, writer = s.newClientVia(time.Second, "a"), s.newClientVia(time.Second, "a")
					}
					waitForWrite := startCall(func() error { return writer.writeObject(s.newPut(testKey)) })
					_, err := reader.getObject(mainBucket, testKey, dispatch.GetOptions{})
					require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
					require.Equal(t, wire.CodeUnavailable, wire.GetCode(waitForWrite()))
					if test.isLost {
						s.waitForNewIncarnation("a")
					} else {
						s.waitForSessionExpiry("a")
					}
					require.Equal(t, test.isLost, s.getReplica("a").GetStanding().IsLost)
					s.requireReadRefused("a", "c")
					s.healCluster()
					s.requireHolder("a", acknowledged)
					s.requireRead(acknowledged)
				})
			})
		}
	}
}

// R18: a has heard from no partner for longer than they keep its sessions, and its snapshot does not show that.
func TestRollbackOutlastsSessionsOfPartnersThatWereCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		var acknowledged *content
		var isolation *interceptor
		s.undoWithMemory(func() {
			s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
			acknowledged = s.putOn("a", "b")
			isolation = s.network.rejectMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"))
			time.Sleep(continuity.SessionTimeout + time.Second)
			s.crashMachines("b")
		})
		isolation.releaseMessages()
		s.resumeMachines("a")
		s.requireReadRefused("a", "c")
		s.waitForNewIncarnation("a")
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// R2: a has accepted the label X together with b. After the rollback, a and c must not choose Y for the same version.
func TestRolledBackAcceptorChoosesNoSecondConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		s.undoWithMemory(func() {
			s.blockDirectoryWrites()
			isolation := s.network.rejectMessages(matchCrossing("c"), matchBucket(s.partitionID))
			defer isolation.releaseMessages()
			_, err := s.proposeLabel("b", "X")
			require.NoError(t, err)
			time.Sleep(3 * time.Second)
			s.crashMachines("b")
		})
		s.network.dropMessages(matchHeartbeats(), matchCrossing("a")) // Otherwise the first one stops a before any request.
		s.resumeMachines("a")
		_, err := s.proposeLabel("c", "Y")
		require.Error(t, err)
		s.healCluster()
		require.Equal(t, "X", s.getConfig().Settings.CORS)
	})
}

// The fault model does not cover a rollback that leaves a session intact. The node still stops at its first later evidence.
func TestRollbackWithIntactSessionsStopsAtFirstCheckpoint(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var acknowledged *content
		var heartbeats *interceptor
		s.undoWithMemory(func() {
			acknowledged = s.putOn("a", "b")
			heartbeats = s.network.rejectMessages(matchRequests(wire.MethodHeartbeat))
			time.Sleep(checkpointDelay)
		})
		host := s.getMachine("a")
		host.sessions = continuity.State{} // No session contradicts this.
		heartbeats.releaseMessages()
		s.resumeMachines("a")
		s.waitForNewIncarnation("a")
		s.healCluster()
		s.requireHolder("a", acknowledged)
		s.requireRead(acknowledged)
	})
}

// R11: the machine restarts from a snapshot of its disk and its mark.
func TestRestartWithRestoredMarkServesNoStaleRead(t *testing.T) {
	for name, hasWitness := range map[string]bool{"beside witnesses": true, "without a witness": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				if !hasWitness {
					s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
				}
				acknowledged := s.undoAcknowledgedWrite(checkpointDelay)
				s.startMachines("a")
				time.Sleep(observationTime)
				require.False(t, s.getReplica("a").IsVoter())
				require.Equal(t, hasWitness, s.getReplica("a").GetStanding().IsLost)
				s.requireReadRefused("a", "c")
				s.healCluster()
				s.requireRead(acknowledged)
			})
		})
	}
}

// R18: none of these faults makes a node other than its victim restart.
func TestFaultsStartNoCascadeOfRestarts(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"each node restarts in turn": func(s *scenario) {
			for _, name := range s.names {
				s.crashMachines(name)
				s.startMachines(name)
				s.waitForCheck(func() error { return s.getMachine(name).getNode().CheckReadiness() })
			}
		},
		"the whole network fails for 50 s": func(s *scenario) {
			s.network.dropMessages(matchSender(s.names...))
			time.Sleep(50 * time.Second)
		},
		"a node pauses for 50 s": func(s *scenario) {
			s.getMachine("a").pauseProcess(50 * time.Second)
			time.Sleep(50 * time.Second)
		},
		"a node restarts while messages are lost and delayed": func(s *scenario) {
			s.network.faults.Store(&linkFaults{lossRate: .1, delayRate: .2})
			s.crashMachines("a")
			s.startMachines("a")
			time.Sleep(time.Minute)
		},
	} {
		for _, machineCount := range []int{3, 8} {
			t.Run(fmt.Sprintf("%s, %d nodes", name, machineCount), func(t *testing.T) {
				runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
					s := &scenario{t: t, cluster: newCluster(1, machineCount, node.Timing{})}
					setCluster(s.cluster)
					require.NoError(t, s.createSystemBucket(s.names[:3]))
					s.partitionID = routing.SystemBucketID
					s.waitForRegistration()
					time.Sleep(observationTime)
					injectFault(s)
					s.removeFaults()
					require.NoError(t, waitUntil(time.Minute, s.checkSettled)) // Promise 5. Lost messages raise the timeout of transfers above stepTimeout.
					time.Sleep(observationTime)
					require.False(t, strings.Contains(s.trace.String(), continuity.ErrBroken.Error()), "a node has restarted by itself")
				})
			})
		}
	}
}
