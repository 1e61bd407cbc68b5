package promises

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// readFromNode sends one attempt to address, so that no hedge can hide that node's answer.
func (c *testCluster) readFromNode(address string, config *routing.Config, key string) (isAnswered bool) {
	read := operation{objectName: objectName{config.Name, key}, client: address, kind: kindGet, outcome: outcomeOK, start: c.getTime()}
	request := &wire.GetRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version, MayForward: true}, Key: key}
	response, err := wire.Call(c.t.Context(), c.pool, address, rpc.Request{Method: wire.MethodGet, Header: wire.Encode(request), Timeout: callTimeout})
	if err != nil {
		return false
	}
	var reply wire.GetReply
	switch _, err := wire.DecodeResponse(response, &reply); wire.GetCode(err) {
	case wire.CodeOK:
		read.eTag = reply.Entry.GetETag()
		c.checkBody(read.objectName, read.eTag, 0, response.Body)
	case wire.CodeNotFound:
		read.eTag = absentETag
	default:
		return false
	}
	c.addOperation(read)
	return true
}

// A node misses overwrites while it is paused with reads in progress. It resumes with later reads in its socket, and old
// values in its index, its caches and the replies to its confirmations.
func TestResumedNodeServesNoStaleRead(t *testing.T) {
	c := startCluster(t)
	c.createBuckets()
	lookups := dispatch.New(dispatch.Options{Transport: c.pool, Seeds: c.GetFile().ListAddresses()})
	config, err := lookups.GetConfig(t.Context(), bucketNames[0])
	require.NoError(t, err)
	l := newLoad(t)
	var keys []string
	for index := range 4 {
		key := fmt.Sprint(counterPrefix, index)
		keys = append(keys, key)
		for _, node := range c.nodes {
			l.addLoop(time.Millisecond, func() { c.readFromNode(node.Address, config, key) })
		}
	}
	pauseCount := 60 * *roundCount
	for step := range pauseCount {
		if step == pauseCount/2 { // Until now, the nodes that are not sources only forward.
			l.addLoop(100*time.Millisecond, func() { c.announceCacheNodes(l.ctx, lookups, config.Name) })
		}
		paused := c.nodes[step%len(c.nodes)]
		gateway := c.openS3(paused)
		require.NoError(t, c.PauseNode(paused.ID))
		var calls sync.WaitGroup
		for _, key := range keys {
			calls.Go(func() {
				c.writeObject(c.stores[1], objectName{config.Name, key}, value{size: 2000, count: step + 1}, "")
			})
		}
		calls.Wait()
		for _, key := range keys {
			calls.Go(func() { c.readObject(gateway, objectName{config.Name, key}) })
			calls.Go(func() {
				if c.readFromNode(paused.Address, config, key) {
					c.countEvent("read from a resumed node")
				}
			})
		}
		time.Sleep(5 * time.Millisecond)
		require.NoError(t, c.ResumeNode(paused.ID))
		calls.Wait()
		time.Sleep(20 * time.Millisecond)
	}
	l.stop()
	c.requirePromises("put ok", "read from a resumed node")
}
