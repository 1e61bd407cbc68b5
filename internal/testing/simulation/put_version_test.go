package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The put is stored and read, but its reply is lost. Its retry arrives after two overwrites, and after an event that ends the
// instance's acceptors.
func TestOverwrittenPutReturnsNoVersionOfAnotherWrite(t *testing.T) {
	moveSource := func(s *scenario) { s.moveSource("a", "d") }
	restartSources := func(s *scenario) {
		s.crashMachines("a", "b", "c")
		s.startMachines("a", "b", "c")
	}
	for name, test := range map[string]struct {
		endAcceptors func(*scenario)
		isS3Put      bool
		expectedCode wire.Code
	}{
		"move":                          {moveSource, false, wire.CodeOK},
		"restart":                       {restartSources, false, wire.CodeOutcomeUnknown},
		"restart, no version requested": {restartSources, true, wire.CodeOK},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				writer, put := s.newClientVia(stepTimeout/2), s.newPut(testKey)
				put.shouldReserve = test.isS3Put
				isFirst := matchFirst()
				retries := s.network.holdMessages(matchRequests(wire.MethodPut), matchSender(writer.name), func(m *message) bool { return !isFirst(m) })
				isPutReply := func(m *message) bool { return m.response != nil && m.request.Method == wire.MethodPut }
				reply := s.network.rejectMessages(matchReceiver(writer.name), isPutReply)
				waitForWrite := startCall(func() error { return writer.writeObject(put) })
				s.waitForCapture(reply)
				reply.releaseMessages()
				s.requireRead(put.content)
				s.putOn("a", "b", "c")
				last := s.putOn("a", "b", "c")
				test.endAcceptors(s)
				retries.releaseMessages()
				require.Equal(s.t, test.expectedCode, wire.GetCode(waitForWrite()))
				s.requireRead(last)
			})
		})
	}
}
