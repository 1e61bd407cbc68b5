package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R18: c has missed a's heartbeats since before the snapshot, so its session is intact. It answers first, because the
// connections to the other partners must time out before they are replaced.
func TestInterruptedSessionDoesNotOutrunEvidenceOfRollback(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockBackgroundEvidence()
		interruption := s.network.rejectMessages(matchHeartbeats(), matchSender("a", "c"), matchReceiver("a", "c"))
		acknowledged := s.undoAcknowledgedWrite(observationTime)
		interruption.releaseMessages()
		s.network.rejectMessages(matchRequests(wire.MethodHeartbeat), matchReceiver("a"))
		brokenConnections := s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"), matchReceiver("d", "e", "f", "g", "h"))
		time.AfterFunc(4*time.Second, brokenConnections.releaseMessages)
		s.resumeMachines("a")
		for s.getMachine("a").isRolledBack.Load() {
			s.requireReadRefused("c")
		}
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// R18: a's last partner has had an interruption, and the others stay silent.
func TestInterruptedSessionSufficesOnceOtherPartnersAreSilent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		interruption := s.network.rejectMessages(matchHeartbeats(), matchSender("a"), matchReceiver("c"))
		time.Sleep(observationTime)
		s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"), matchReceiver("b", "d", "e", "f", "g", "h"))
		interruption.releaseMessages()
		require.NoError(t, s.proveContinuity("a", stepTimeout))
	})
}

// R18: a's numbers have not advanced since the snapshot, so only the timeout of its sessions rules a proof out.
func TestRollbackAfterLongLossOfHeartbeatRepliesServesNoStaleRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockBackgroundEvidence()
		s.waitForRegistration()
		s.putOn("a", "b", "c")
		s.network.rejectMessages(matchRequests(wire.MethodHeartbeat), matchReceiver("a"))
		replyLoss := s.network.dropMessages(matchHeartbeats(), matchReceiver("a"))
		time.Sleep(observationTime)
		host := s.getMachine("a")
		snapshot := &memorySnapshot{sessions: host.getSessions(), promises: host.getNode().Replicas.Promises}
		host.mutex.Lock()
		snapshot.mark = host.mark.Clone()
		host.mutex.Unlock()
		snapshot.disk = host.takeSnapshot()
		votes := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"))
		acknowledged := s.putOn("a", "b")
		time.Sleep(continuity.SessionTimeout)
		s.crashMachines("b")
		host.restoreMemory(snapshot)
		votes.releaseMessages()
		replyLoss.releaseMessages()
		s.resumeMachines("a")
		s.requireReadRefused("a", "c")
		s.waitForNewIncarnation("a")
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// R18: the network fails repeatedly between the handshake of a connection and its proof.
func TestConnectionThatHasTimedOutRestartsNoNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		running := s.getMachine("a").getNode()
		outage := s.network.dropMessages(matchCrossing("a"))
		for range 5 {
			require.ErrorIs(t, s.proveContinuity("a", 2500*time.Millisecond), context.DeadlineExceeded)
			time.Sleep(continuity.SessionTimeout / 10)
		}
		outage.releaseMessages()
		require.NoError(t, s.proveContinuity("a", stepTimeout))
		require.Same(t, running, s.getMachine("a").getNode(), "a has restarted")
	})
}

// R18: all partners of a are gone for good. A new node dials a again and again, and each handshake times out.
func TestNodeWithoutPartnersRestartsForRepeatedConnections(t *testing.T) {
	for name, test := range map[string]struct{ dialInterval, timeout time.Duration }{
		"frequent": {2 * time.Second, stepTimeout},
		"rare":     {10 * time.Second, continuity.SessionTimeout + stepTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.crashMachines(s.names[1:]...)
				s.network.rejectMessages(matchSender("a"))
				for deadline := time.Now().Add(test.timeout); !errors.Is(s.proveContinuity("a", 2500*time.Millisecond), continuity.ErrBroken); time.Sleep(test.dialInterval) {
					require.True(t, time.Now().Before(deadline), "a has not restarted")
				}
			})
		})
	}
}

// R2: a and b have promised the ballot of Y, and b and c accept it. After the rollback a has forgotten its promise, so
// it must not accept the lower ballot of X, which c has accepted before.
func TestRollbackBetweenPrepareAndAcceptChoosesNoLowerBallot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockBackgroundEvidence()
		s.blockDirectoryWrites()
		s.waitForRegistration()
		host := s.getMachine("a")
		snapshot := host.takeMemorySnapshot()
		s.resumeMachines("a")
		time.Sleep(observationTime)
		matchAccepts := func(label string) filter {
			return matchProposal(func(config *routing.Config) bool { return config.Settings.CORS == label })
		}
		lowerAccepts := s.network.holdMessages(matchAccepts("X"), matchReceiver("a", "b"))
		waitForLower := startCall(func() error { _, err := s.proposeLabel("d", "X"); return err })
		s.waitForCapture(lowerAccepts)
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender("e"), matchReceiver("c"), func(m *message) bool { return !m.isAccept() })
		s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig), matchBucket(s.partitionID))
		s.network.rejectMessages(matchAccepts("Y"), matchReceiver("a"))
		chosen, err := s.proposeLabel("e", "Y")
		require.NoError(t, err)
		host.restoreMemory(snapshot)
		s.network.dropMessages(matchHeartbeats(), matchCrossing("a"))
		s.resumeMachines("a")
		lowerAccepts.releaseMessages()
		_ = waitForLower() // The monitor reports a second config of the version.
		s.waitForSessionExpiry("a")
		s.healCluster()
		require.Greater(t, s.getConfig().Version, chosen.Version)
	})
}

// proveContinuity waits for a proof on name, as a new peer connection does.
func (s *scenario) proveContinuity(name string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return s.getMachine(name).process.Load().endpoint.continuity.Prove(ctx)
}

// blockBackgroundEvidence rejects checkpoints and announcements. A dropped announcement would delay the healing by its
// timeout, which grows during a long scenario.
func (s *scenario) blockBackgroundEvidence() {
	s.network.removeFaults()
	s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints, wire.MethodAnnounce))
}
