package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/wire"
)

// The put is stored and read, but its reply is lost. Its retry arrives after two overwrites, and after a config change has
// closed its instance for good.
func TestOverwrittenPutReturnsNoVersionOfAnotherWrite(t *testing.T) {
	for name, test := range map[string]struct {
		isS3Put      bool
		expectedCode wire.Code
	}{"native put": {false, wire.CodeOutcomeUnknown}, "S3 put, which returns no version": {true, wire.CodeOK}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				writer, put := s.newClientVia(dispatch.DefaultTimeout), s.newPut(testKey)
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
				_, err := s.proposeLabel("a", "next")
				require.NoError(s.t, err)
				retries.releaseMessages()
				require.Equal(s.t, test.expectedCode, wire.GetCode(waitForWrite()))
				s.requireRead(last)
			})
		})
	}
}
