package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/serving/hotcache"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// announceCacheNodes does what a saturated source does, so that the roles do not depend on the machine's speed. All
// nodes but the sources become cache nodes, two of them relays. Half of the nodes miss each announcement.
func (c *testCluster) announceCacheNodes(ctx context.Context, lookups *dispatch.Dispatcher, bucket string) {
	config, err := lookups.RefreshConfig(ctx, bucket)
	if err != nil {
		return
	}
	announcement := &hotcache.DemandRequest{PartitionID: config.PartitionID, Leadership: hotcache.Leadership{Term: uint64(c.getTime()), NodeID: "test"}, RelayCount: 2}
	for _, node := range c.nodes {
		if config.FindSource(routing.NodeID(node.ID)) == nil {
			announcement.CacheAddresses = append(announcement.CacheAddresses, node.Address)
		}
	}
	request := rpc.Request{Method: wire.MethodDemand, Header: wire.Encode(announcement), Timeout: time.Second}
	for _, node := range c.nodes {
		if rand.N(2) == 0 {
			c.peerPool.Send(node.Address, request, func(rpc.Response, error) {})
		}
	}
}

// countCacheNodeAnswer relies on a cache node naming itself in its hints.
func (c *testCluster) countCacheNodeAnswer(attempt dispatch.Attempt) {
	if status := attempt.Status; attempt.Method == wire.MethodGet && attempt.IsForwarded && status != nil && status.Code == wire.CodeOK &&
		status.Hints != nil && slices.Contains(status.Hints.CacheAddresses, attempt.Address) {
		c.countEvent("read from a cache node")
	}
}

// readETag costs less in this process than readObject, because it leaves the check of the body to the dispatcher.
func (c *testCluster) readETag(ctx context.Context, reader *dispatch.Dispatcher, name objectName) {
	read := operation{objectName: name, client: "dispatcher", kind: kindGet, outcome: outcomeOK, start: c.getTime()}
	if found, err := reader.Get(ctx, name.bucket, name.key, dispatch.GetOptions{}); err == nil {
		read.eTag = found.Entry.GetETag()
		c.addOperation(read)
	}
}

func TestPromisesHoldThroughCacheNodesAndRelays(t *testing.T) {
	c := startClusterOf(t, getTestedBinary(), 8)
	c.stores = append(c.stores, c.openPhone(), c.openPhone())
	partitionIDs, l := c.createBuckets(), newLoad(t)
	reader := dispatch.New(dispatch.Options{Transport: c.pool, Seeds: c.GetFile().ListAddresses(), OnAttempt: c.countCacheNodeAnswer})
	for _, bucket := range bucketNames {
		l.addLoop(200*time.Millisecond, func() { c.announceCacheNodes(l.ctx, reader, bucket) })
	}
	for range 16 {
		l.addLoop(2*time.Millisecond, func() { c.readETag(l.ctx, reader, hotCounter) })
	}
	c.runMixedLoad(l, partitionIDs, c.injectFaultRounds)
	c.requirePromises(listMixedLoadEvents("read from a cache node")...)
}
