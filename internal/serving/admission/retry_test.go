package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const hotBucket = 1

func TestLookupsOfDifferentBucketsAreDifferentFlows(t *testing.T) {
	getKey := func(name string) uint64 {
		_, key := classifyRequest(wire.MethodLookup, wire.Encode(&wire.LookupRequest{Name: name}), false)
		return key
	}
	require.NotEqual(t, getKey("clips"), getKey("thumbnails"))
}

func TestRequeuedReadDoesNotCountAsANewRequest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller := NewController(Options{Serve: respondOK, TryServe: func(call *rpc.Call, requeue func(*rpc.Call)) bool {
			requeue(call)
			return true
		}})
		defer controller.Close()
		sendMany(t, controller, 1, wire.MethodGet, hotBucket, new(outcomes))
		synctest.Wait()
		classes := controller.GetStatistics().Classes
		require.EqualValues(t, 1, classes[ClassNew].AdmittedCount)
		require.EqualValues(t, 1, classes[ClassContinuation].AdmittedCount)
	})
}

func TestHandlersRefusalIsDelayedOnlyForARetry(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller := NewController(Options{Serve: func(call *rpc.Call) {
			call.Respond(wire.EncodeResponse(nil, &wire.Status{Code: wire.CodeOverloaded, RetryAfterMicros: 1}))
		}})
		defer controller.Close()
		var results outcomes
		for _, isRetry := range []bool{false, true} {
			call := newCall(t, wire.MethodGet, hotBucket, &results)
			call.IsRetry = isRetry
			controller.HandleCall(call)
		}
		for _, expectedCount := range []int{1, 2} {
			time.Sleep(refusalDelay * 2 / 3)
			_, refusedCount := results.getCounts()
			require.Equal(t, expectedCount, refusedCount)
		}
	})
}
