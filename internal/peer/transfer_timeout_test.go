package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferTimeoutFollowsTheSlowestRecentRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchDuration = 20 * time.Second
		caller := new(Caller)
		for _, expected := range []time.Duration{3 * time.Second, 9 * time.Second, 27 * time.Second, 3 * batchDuration, 3 * batchDuration} {
			timeout := caller.GetTransferTimeout("slow")
			require.Equal(t, expected, timeout)
			caller.transferTimeouts.recordDuration("slow", min(timeout, batchDuration))
			caller.transferTimeouts.recordDuration("slow", time.Millisecond)
		}
		require.Equal(t, minTransferTimeout, caller.GetTransferTimeout("other"))
		time.Sleep(timeoutLifetimeFactor * 3 * batchDuration)
		require.Equal(t, minTransferTimeout, caller.GetTransferTimeout("slow"))
	})
}
