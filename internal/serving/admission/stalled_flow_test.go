package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The blocked handlers stand for reads that wait for a quorum. The burst exceeds the slots of its flow.
func TestBurstThatQueuesDuringAStallIsServed(t *testing.T) {
	const readCount, stallDuration = 2000, 700 * time.Millisecond
	var reads outcomes
	bubble.Run(t, func(t *testing.T) {
		controller, resource := newBottleneckController(t, serviceTime, false)
		resource <- struct{}{}
		for range readCount {
			call := newCall(t, wire.MethodGet, 1, &reads)
			call.IsBulk = false
			controller.HandleCall(call)
		}
		for range stallDuration / overload.WindowDuration {
			time.Sleep(overload.WindowDuration)
			hedge := newCall(t, wire.MethodGet, 1, new(outcomes))
			hedge.IsBulk, hedge.IsRetry = false, true
			controller.HandleCall(hedge)
		}
		<-resource
		time.Sleep(callTimeout)
	})
	servedCount, refusedCount := reads.getCounts()
	require.Equal(t, readCount, servedCount+refusedCount)
	require.Zero(t, refusedCount)
}
