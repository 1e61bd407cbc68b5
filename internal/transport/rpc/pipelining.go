package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// Each response of at most maxSmallResponseBytes allows one more call, up to maxPipelineHeadroom above those running.
	maxSmallResponseBytes = 32 << 10
	maxPipelineHeadroom   = 64
	// The limit doubles after pipelineGrowthDelay without a larger response, because the running calls may wait for a quorum.
	pipelineGrowthDelay = 50 * time.Millisecond
)

// pipelineLimit bounds the concurrent calls of a client's connection while memory is short. A burst of large responses
// would otherwise exceed the server's response limit, which closes the connection.
type pipelineLimit struct {
	extraCallCount    atomic.Int32 // Calls that may run beside the first.
	isGrowthScheduled atomic.Bool
	hasLargeResponse  atomic.Bool // Since the growth was scheduled.
}

// recordResponse may lose the increment of a concurrent small response.
func (l *pipelineLimit) recordResponse(bodySize int, callCount int32) {
	if bodySize > maxSmallResponseBytes {
		l.hasLargeResponse.Store(true)
		l.extraCallCount.Store(0)
		return
	}
	count := l.extraCallCount.Load()
	l.extraCallCount.CompareAndSwap(count, min(count+1, callCount+maxPipelineHeadroom))
}

func (c *serverConnection) schedulePipelineGrowth() {
	limit := &c.pipeline
	if limit.isGrowthScheduled.Swap(true) {
		return
	}
	limit.hasLargeResponse.Store(false)
	time.AfterFunc(pipelineGrowthDelay, func() {
		if !limit.hasLargeResponse.Load() {
			limit.extraCallCount.Store(max(limit.extraCallCount.Load(), 2*c.callCount.Load()))
		}
		limit.isGrowthScheduled.Store(false)
		c.handleDrain()
	})
}
