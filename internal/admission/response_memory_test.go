package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// A listing holds its page, and a read its body, while it waits for a quorum.
func TestRunningRequestsFitTheMemoryBound(t *testing.T) {
	const maxHeldBytes = 256 << 20 // The collector doubles it, to the 512 MB that a process may use beside its cache.
	for name, testCase := range map[string]struct {
		method       rpc.Method
		encodeHeader func(wire.Target) []byte
		heldBytes    int64
	}{
		"list": {wire.MethodList, func(target wire.Target) []byte {
			return wire.Encode(&wire.ListRequest{Target: target, Limit: wire.MaxListLimit})
		}, rpc.MaxFrameSize / 2},
		"get": {wire.MethodGet, func(target wire.Target) []byte {
			return wire.Encode(&wire.GetRequest{Target: target, Key: "key"})
		}, object.MaxInlineSize},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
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
					call := newCall(t, testCase.method, 0, new(outcomes))
					call.IsBulk, call.Header = false, testCase.encodeHeader(wire.Target{PartitionID: routing.PartitionID(1 + millisecond%20)})
					controller.HandleCall(call)
				})
				require.Positive(t, runningCount.Load())
				knownbug.AllowFailure(t, "A node can exceed its memory bound", func(t require.TestingT) {
					require.LessOrEqual(t, runningCount.Load()*testCase.heldBytes, int64(maxHeldBytes))
				})
			})
		})
	}
}
