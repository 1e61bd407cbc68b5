package rpc

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestProgressPostponesTheTimeoutOfAHandshakeUpToALimit(t *testing.T) {
	for isProgressing, expected := range map[bool]time.Duration{false: handshake.MinTimeout, true: handshake.MaxTimeout} {
		bubble.Run(t, func(t *testing.T) {
			startedAt, expired := time.Now(), make(chan struct{})
			timer := startProgressTimer(new(handshake.Timeout), handshake.MinTimeout, func() bool { return isProgressing }, func() { close(expired) })
			<-expired
			require.Equal(t, expected, time.Since(startedAt))
			require.ErrorIs(t, timer.stop(), os.ErrDeadlineExceeded)
		})
	}
}

func TestTimeoutThatRisesDuringAProofAppliesToIt(t *testing.T) {
	for _, isRaised := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) {
			timeout := new(handshake.Timeout)
			err := waitForProof(t.Context(), func(ctx context.Context) error {
				timeout.SetExtended(isRaised)
				time.Sleep(2 * proofTimeout)
				return ctx.Err()
			}, timeout)
			require.Equal(t, isRaised, err == nil, "%v", err)
		})
	}
}
