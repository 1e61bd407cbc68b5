package cli

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// blockedStream calls interrupt on each read or write, and then blocks until released is closed.
type blockedStream struct {
	interrupt func()
	released  <-chan struct{}
}

func (s blockedStream) Read(buffer []byte) (int, error) { return s.Write(buffer) }

func (s blockedStream) Write([]byte) (int, error) {
	s.interrupt()
	<-s.released
	return 0, io.EOF
}

func TestSignalEndsCommandWithBlockedStandardStream(t *testing.T) {
	t.Parallel()
	_, r := startLocalCluster(t, 3)
	r.requireSuccess("bucket", "create", "clips")
	r.stdin = "original"
	r.requireSuccess("put", "clips/a", "-")
	for _, arguments := range [][]string{{"put", "clips/a", "-"}, {"get", "clips/a"}, {"ls", "clips"}} {
		ctx, cancel := context.WithCancel(t.Context())
		stream, exitCodes := blockedStream{cancel, t.Context().Done()}, make(chan int, 1)
		go func() {
			exitCodes <- Run(ctx, append(arguments, "--cluster", r.clusterPath), stream, stream, io.Discard)
		}()
		select {
		case exitCode := <-exitCodes:
			assert.Equal(t, 1, exitCode, arguments)
			assert.Error(t, ctx.Err(), "%v has not used its standard stream", arguments)
		case <-time.After(20 * time.Second):
			t.Errorf("%v ignores the cancellation of its context", arguments)
		}
	}
	assert.Equal(t, "original", r.requireSuccess("get", "clips/a"))
}
