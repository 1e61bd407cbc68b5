package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Without free memory, each kind of buffer should keep to a sixteenth of its limit.
func TestRunningRequestsOfPeersFollowTheMemoryBudget(t *testing.T) {
	var runningBytes atomic.Int64
	bubble.Run(t, func(*testing.T) {
		budget := new(membudget.Budget)
		budget.SetFreeBytes(128 << 20)
		budget.AddBytes(128 << 20)
		controller := NewController(Options{MemoryBudget: budget, Serve: func(call *rpc.Call) {
			runningBytes.Add(int64(len(call.Body)))
			time.Sleep(time.Second)
		}})
		defer controller.Close()
		request := rpc.Request{Method: wire.MethodReplicate, Body: make([]byte, object.MaxInlineSize), Timeout: time.Minute}
		for range 500 {
			controller.HandleCall(&rpc.Call{Request: request, Principal: rpc.Principal{IsPeer: true}, Respond: func(rpc.Response) {}})
			synctest.Wait()
		}
	})
	require.Positive(t, runningBytes.Load())
	require.LessOrEqual(t, runningBytes.Load(), int64(newQueues()[ClassPeer].capacity.slotCount*slotBytes/16))
}

func TestRunningRequestsCountTowardsTheMemoryBudgetUntilTheyEnd(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const freeBytes, requestCount = 256 << 20, 16
		budget := new(membudget.Budget)
		budget.SetFreeBytes(freeBytes)
		controller := NewController(Options{MemoryBudget: budget, Serve: func(*rpc.Call) { time.Sleep(time.Second) }})
		defer controller.Close()
		request := rpc.Request{Method: wire.MethodReplicate, Body: make([]byte, object.MaxInlineSize), Timeout: time.Minute}
		for range requestCount {
			controller.HandleCall(&rpc.Call{Request: request, Principal: rpc.Principal{IsPeer: true}, Respond: func(rpc.Response) {}})
			synctest.Wait()
		}
		require.EqualValues(t, freeBytes-requestCount*object.MaxInlineSize, budget.ComputeLimit(0, freeBytes))
		time.Sleep(time.Minute)
		require.EqualValues(t, freeBytes, budget.ComputeLimit(0, freeBytes))
	})
}
