package promises

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// openUnthrottled returns a client that ignores throttles and retries at once.
func (c *testCluster) openUnthrottled() *dispatch.Dispatcher {
	options, err := c.GetFile().NewPoolOptions()
	require.NoError(c.t, err)
	options.IgnoresThrottles = true
	pool := rpc.NewPool(options)
	c.t.Cleanup(pool.Close)
	return dispatch.New(dispatch.Options{Transport: pool, Seeds: c.GetFile().ListAddresses(), IsBackoffDisabled: true, Timeout: 500 * time.Millisecond,
		OnAttempt: func(attempt dispatch.Attempt) {
			if attempt.Status != nil && attempt.Status.Code == wire.CodeOverloaded {
				c.countEvent("attempt refused as overloaded")
			}
		}})
}

// uploadNewKey writes a key that nobody else writes, so that the read-back shows a refused write that was stored.
func (c *testCluster) uploadNewKey(writer *dispatch.Dispatcher) {
	written, body := c.createValue(value{size: minValueSize + rand.N(8000)})
	put := operation{objectName: drawNewName(), client: "unthrottled", kind: kindPut, eTag: written.eTag, outcome: outcomeRefused, start: c.getTime()}
	entry, inline, err := writer.UploadBody(c.t.Context(), put.bucket, put.key, bytes.NewReader(body), int64(len(body)))
	if !assert.NoError(c.t, err, "an inline body needs no request") {
		return
	}
	entry.Key = put.key
	switch _, err := writer.Write(c.t.Context(), put.bucket, &entry, inline, dispatch.WriteOptions{}); wire.GetCode(err) {
	case wire.CodeOK:
		put.outcome = outcomeOK
	case wire.CodeOutcomeUnknown:
		put.outcome = outcomeUnknown
	default:
	}
	c.addOperation(put)
}

func drawNewName() objectName {
	return objectName{bucketNames[0], fmt.Sprintf("new/%x", rand.Uint64())}
}

// Listings overload the sources of one bucket, because they cost a server far more than they cost this process.
func TestPromisesHoldUnderOverload(t *testing.T) {
	c := startCluster(t)
	c.stores = append(c.stores, c.openPhone())
	unthrottled := []*dispatch.Dispatcher{c.openUnthrottled(), c.openUnthrottled(), c.openUnthrottled(), c.openUnthrottled()}
	partitionIDs, l := c.createBuckets(), newLoad(t)
	for _, user := range c.stores {
		l.addLoop(50*time.Millisecond, func() { c.writeObject(user, drawNewName(), drawValue(user), "") })
	}
	c.runMixedLoad(l, partitionIDs, func() {
		for range *roundCount {
			time.Sleep(3 * time.Second)
			burst := newLoad(t)
			for range 2000 {
				sender := pickRandom(unthrottled)
				burst.addLoop(100*time.Millisecond, func() {
					if rand.N(8) == 0 {
						c.uploadNewKey(sender)
					} else {
						_, _ = sender.List(burst.ctx, bucketNames[0], dispatch.ListOptions{Limit: 200})
					}
				})
			}
			for _, injected := range faults[:4] { // Kills and pauses.
				node := pickRandom(c.nodes)
				time.Sleep(700 * time.Millisecond)
				c.countEvent("fault")
				require.NoError(t, injected.begin(c, node))
				time.Sleep(300 * time.Millisecond)
				require.NoError(t, injected.end(c.Cluster, node.ID))
			}
			burst.stop()
		}
	})
	c.requirePromises("put ok", "put refused", "attempt refused as overloaded")
}
