package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// waitForAnnouncements lets announcements pass, which a scenario drops from the bucket's creation on. The first ones open the
// connections between its sources.
func (s *scenario) waitForAnnouncements(first, second string) {
	s.network.removeFaults()
	for _, pair := range [][]string{{first, second}, {second, first}} {
		sender, receiver := s.getMachine(pair[0]).process.Load().endpoint, s.getMachine(pair[1]).process.Load().endpoint
		s.waitForCondition(pair[0]+" has connected to "+pair[1], func() bool {
			_, isConnected := sender.connections.Load(receiver)
			return isConnected
		})
	}
}

// R18: among ten nodes or more, a and b are not always heartbeat partners of each other.
func TestQuorumThatIsCutOffFromAllOtherNodesKeepsServing(t *testing.T) {
	for _, machineCount := range []int{10, 24} {
		t.Run(fmt.Sprint(machineCount, " nodes"), func(t *testing.T) {
			runUncheckedScenario(t, machineCount, func(s *scenario) {
				s.waitForRegistration()
				s.writeText("c", testKey, "before")
				s.waitForAnnouncements("a", "b")
				s.isolateMachines("a", "b")
				time.Sleep(observationTime)
				s.writeText("a", testKey, "cut off")
				for _, name := range []string{"a", "b"} {
					require.NoError(t, s.proveContinuity(name, stepTimeout))
				}
				time.Sleep(continuity.SessionTimeout)
				s.writeText("b", testKey, "still cut off")
				require.NotContains(t, s.trace.String(), continuity.ErrBroken.Error())
			})
		})
	}
}

// R18: an older peer connection may have been idle since a snapshot, so it is a proof only once no partner can contradict it.
func TestPeerConnectionIsProofOnlyOncePartnersAreSilent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.network.dropMessages(matchRequests(wire.MethodHeartbeat), matchSender("a"))
		require.ErrorIs(t, s.proveContinuity("a", observationTime), context.DeadlineExceeded)
		require.NoError(t, s.proveContinuity("a", stepTimeout))
	})
}

func TestRemovedNodeGetsNoHeartbeats(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("d")
		require.NoError(t, s.runCommand("h", func(ctx context.Context, running *node.Node) error {
			return running.Directory.Nodes.Update(ctx, "d", func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
				removed := *record
				removed.IsRemoved = true
				return &removed, nil
			})
		}))
		for _, name := range []string{"a", "b", "c", "e", "f", "g", "h"} {
			s.waitForCondition(name+" has closed its session with d", func() bool {
				_, isOpen := s.getMachine(name).getSessions().Sessions[routing.NodeID("d")]
				return !isOpen
			})
		}
	})
}
