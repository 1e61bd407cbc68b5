package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// a and b have chosen a value that only b has stored. c is nearly full, so it votes only in the repetition of a phase, and
// then before a.
func TestRepeatedPrepareAdoptsAcceptedValue(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillDisks("c")
		competing, writer := s.newPut(testKey), s.newClientVia(10*time.Second, "c")
		competing.condition = history.IfAbsent
		held := s.network.holdMessages(matchRequests(wire.MethodPut), matchReceiver("c"))
		wait := startCall(func() error { return writer.writeObject(competing) })
		s.waitForCapture(held)
		chosen := s.writeCommittedOn(s.newPut(testKey), "b")
		isolation := s.isolateMachines("b")
		s.delayMessages(func(*message) time.Duration { return 20 * time.Millisecond }, matchRequests(wire.MethodInstancePaxos), matchReceiver("a"))
		held.releaseMessages()
		err := wait()
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		isolation.releaseMessages()
		s.requireRead(chosen)
	})
}
