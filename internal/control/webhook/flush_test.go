package webhook

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushesOfOneTargetBlockNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flusher := &Flusher{requests: make(chan flushRequest, 2*maxFlushCount)} // No flush ends, as with a dead receiver.
		startFlush := func(targetName string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			flusher.startFlush(ctx, &worker{subscription: &subscription{targetName: targetName}})
		}
		for range maxFlushCount + 1 {
			startFlush("dead")
		}
		require.Len(t, flusher.requests, maxFlushCount)
		startFlush("healthy")
		require.Len(t, flusher.requests, maxFlushCount+1)
	})
}
