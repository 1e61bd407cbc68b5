package admission

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestRunningListingsFitTheMemoryBound(t *testing.T) {
	const pageBytes = rpc.MaxFrameSize / 2
	const maxHeldBytes = 256 << 20 // The collector doubles it, to the 512 MB that a process may use beside its cache.
	for method, encodeHeader := range map[rpc.Method]func(routing.PartitionID) []byte{
		wire.MethodList: func(id routing.PartitionID) []byte {
			return wire.Encode(&wire.ListRequest{Target: wire.Target{PartitionID: id}, Limit: wire.MaxListLimit})
		},
		wire.MethodInspect: func(id routing.PartitionID) []byte {
			return wire.Encode(&wire.InspectRequest{PartitionID: id, Limit: wire.MaxListLimit})
		},
	} {
		bubble.Run(t, func(t *testing.T) {
			var runningCount atomic.Int64
			hasQuorum := make(chan struct{})
			controller := NewController(Options{Serve: func(call *rpc.Call) {
				runningCount.Add(1)
				<-hasQuorum
				respondOK(call)
			}})
			defer controller.Close()
			defer close(hasQuorum)
			offerLoad(2*time.Second, func(millisecond int) {
				call := newCall(t, method, 0, new(outcomes))
				call.IsBulk, call.Header = false, encodeHeader(routing.PartitionID(1+millisecond%20))
				controller.HandleCall(call)
			})
			require.Positive(t, runningCount.Load())
			require.LessOrEqual(t, runningCount.Load()*pageBytes, int64(maxHeldBytes), "method %d", method)
		})
	}
}
