package operations

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestOneOfConcurrentForcedRecoveriesSucceeds(t *testing.T) {
	const bucketCount, objectCount = 20, 5
	c := startCluster(t, 8)
	c.createBuckets(bucketCount, objectCount, "node-6", "node-7", "node-8")
	require.NoError(t, c.WipeNode("node-6"))
	survivorIDs := []routing.NodeID{"node-7", "node-8"}
	for _, nodeID := range survivorIDs {
		require.NoError(t, c.RebootNode(string(nodeID)))
		require.NoError(t, c.StartNode(string(nodeID)))
	}
	c.waitForStatus(func(status *adminapi.Status) bool {
		return findNode(status, "node-6").State == adminapi.NodeDown && findNode(status, "node-7").State != adminapi.NodeDown && findNode(status, "node-8").State != adminapi.NodeDown
	})
	for index := range bucketCount {
		replies, errs := make([]*adminapi.ForceRecoverReply, 2), make([]error, 2)
		var commands sync.WaitGroup
		for position, survivorID := range survivorIDs {
			commands.Go(func() {
				replies[position], errs[position] = c.admin.ForceRecover(c.ctx, adminapi.ForceRecoverRequest{Name: fmt.Sprintf("bucket-%03d", index),
					Survivor: survivorID, Destroyed: []routing.NodeID{"node-6"}, IsConfirmed: true})
			})
		}
		commands.Wait()
		assert.NotEqual(t, replies[0] == nil, replies[1] == nil, "bucket %d: errors %v", index, errs)
	}
	c.requireContent(bucketCount, objectCount)
}
