package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMassDisconnectIsSpreadOverTime(t *testing.T) {
	var pacer disconnectPacer
	for range disconnectBurst {
		require.Zero(t, pacer.reserveTurn(time.Minute, 1))
	}
	var delay time.Duration
	for range 10_000 {
		delay = pacer.reserveTurn(time.Minute, 1)
	}
	require.Equal(t, 5*time.Second, delay)
	require.Zero(t, pacer.reserveTurn(2*time.Minute, 1))
}

func TestCleanUpsThatAwaitTheNextPassDoNotLimitAccepts(t *testing.T) {
	var loop EventLoop
	loop.hasLeader.Store(true)
	for range maxClientReadsPerPass {
		loop.scheduleTask(phaseClientInput, func() {})
	}
	require.False(t, loop.hasClientBacklog())
	loop.scheduleTask(phaseClientInput, func() {})
	require.True(t, loop.hasClientBacklog())
}
