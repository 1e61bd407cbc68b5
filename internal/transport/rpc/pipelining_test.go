package rpc

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/membudget"
)

const (
	ampleFreeBytes  = 128 << 20
	scarceFreeBytes = 32 << 20
)

// startPipelinedCalls sends callCount requests on one connection, to a server that has freeBytes of memory.
func startPipelinedCalls(t *testing.T, freeBytes int64, callCount int, handler handlerFunc) (results []<-chan result) {
	budget := new(membudget.Budget)
	budget.SetFreeBytes(ampleFreeBytes)
	budget.AddBytes(ampleFreeBytes - freeBytes)
	server := startServer(t, ServerOptions{MemoryBudget: budget, Handler: handler})
	pool := server.newPool(t, PoolOptions{SilenceTimeout: longTimeout})
	for range callCount {
		results = append(results, startCall(pool, server.address, Request{}))
	}
	return results
}

func TestLargeReadsAreNotPipelinedWhileMemoryIsShort(t *testing.T) {
	t.Parallel()
	var runningCount atomic.Int32
	body := make([]byte, 2*maxSmallResponseBytes)
	for _, outcome := range startPipelinedCalls(t, scarceFreeBytes, 200, func(call *Call) {
		assert.LessOrEqual(t, runningCount.Add(1), int32(16))
		time.AfterFunc(5*time.Millisecond, func() {
			runningCount.Add(-1)
			call.Respond(Response{Body: body})
		})
	}) {
		require.NoError(t, (<-outcome).err)
	}
}

// No call has loaded a body, as with reads that wait for a quorum. The last one stands for a read of a healthy bucket.
func TestWaitingCallsDoNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	const callCount = 300
	for _, freeBytes := range []int64{ampleFreeBytes, scarceFreeBytes} {
		var startedCount atomic.Int32
		startPipelinedCalls(t, freeBytes, callCount, func(*Call) { startedCount.Add(1) })
		waitUntil(t, "all calls run", func() bool { return startedCount.Load() == callCount })
	}
}

func TestSmallResponsesAllowABoundedBurst(t *testing.T) {
	var limit pipelineLimit
	for range 10_000 {
		limit.recordResponse(maxSmallResponseBytes, 1)
	}
	require.EqualValues(t, 1+maxPipelineHeadroom, limit.extraCallCount.Load())
	limit.recordResponse(maxSmallResponseBytes+1, 1)
	require.Zero(t, limit.extraCallCount.Load())
}
