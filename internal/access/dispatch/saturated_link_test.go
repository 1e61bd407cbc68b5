package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// busyConnection always has chunks in transit with every node.
type busyConnection struct{ *connection }

func (busyConnection) IsTransferringWith(string, bool) bool { return true }

func TestNodeLeavesSlowSourceAfterCongestion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		gateway := New(Options{Transport: busyConnection{&connection{cluster: c}}, Seeds: []string{"h"}, LocalAddress: "gateway"})
		entry, err := uploadBytes(t.Context(), gateway, createRandomBytes(object.ChunkSize))
		require.NoError(t, err)
		measureDownload := func(firstDelay, hedgeDelay time.Duration) time.Duration {
			c.mutex.Lock()
			c.script = func(sent sentRequest) (answer scriptedAnswer) {
				if sent.Method == wire.MethodGetChunk {
					answer.delay, firstDelay = firstDelay, hedgeDelay
				}
				return answer
			}
			c.mutex.Unlock()
			startedAt := time.Now()
			_, err := downloadRange(t, gateway, entry, object.Range{Length: entry.Size})
			require.NoError(t, err)
			return time.Since(startedAt)
		}
		const slowDelay = 20 * time.Second
		measureDownload(4*time.Second, 4*time.Second)
		require.False(t, gateway.linkSaturatedUntil.isBefore(time.Now()), "a slow hedge has ended the saturation")
		require.Less(t, measureDownload(slowDelay, 0), gateway.options.Timeout)
		require.Less(t, measureDownload(slowDelay, 0), pacedHedgeDelay)
		time.Sleep(slowDelay) // The overtaken attempts end.
	})
}
