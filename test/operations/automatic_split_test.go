package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/keysample"
)

func (c *testCluster) listKeysInPages(bucket string) (keys []string) {
	for options := (dispatch.ListOptions{Limit: 100}); ; options.StartAfter = keys[len(keys)-1] {
		page, err := c.dispatcher.List(c.ctx, bucket, options)
		require.NoError(c, err)
		for _, item := range page.Items {
			keys = append(keys, item.Key)
		}
		if !page.IsTruncated {
			return keys
		}
	}
}

func TestHotBucketSplitsAndViralKeyDoesNot(t *testing.T) {
	const objectCount, readerCount, readInterval = 200, 8, 20 * time.Millisecond
	c := startCluster(t, 9)
	c.createBuckets(2, objectCount)
	time.Sleep(keysample.Window) // Until then, these writes give both buckets a divisible load of 125.
	require.NoError(t, getError(c.admin.UpdateLimits(c.ctx, adminapi.LimitsRequest{SplitLoad: new(int64(100))})))
	ctx, cancel := context.WithCancel(c.ctx)
	var readers sync.WaitGroup
	for index := range 2 * readerCount {
		readers.Go(func() {
			for bucket := formatBucketName(index % 2); clock.Sleep(ctx, readInterval) == nil; {
				keyIndex := rand.N(objectCount)
				if index%2 == 1 && rand.N(100) < 95 {
					keyIndex = 150
				}
				stored, err := c.dispatcher.Get(c.ctx, bucket, fmt.Sprint("object-", keyIndex), dispatch.GetOptions{})
				if !assert.NoError(t, err) || !assert.Equal(t, c.formatBody(bucket, keyIndex), string(stored.Body)) {
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer cancel()
	// The second generation of splits starts long after the viral key's partition has been considered.
	c.waitForStatus(func(status *adminapi.Status) bool { return status.PartitionCount >= 4 })
	assert.Len(t, c.showBucket(formatBucketName(1)).Partitions, 1)
}

func TestBucketOfThreeDisksFillsListsAndSurvivesADrain(t *testing.T) {
	const diskBytes, objectSize, batchSize = 64 << 20, 128 << 10, 32
	const objectCount = 3 * diskBytes / objectSize
	c := startExclusiveCluster(t, 24, "--disk-capacity", fmt.Sprint(diskBytes>>20, "MiB"))
	c.objectSize = objectSize
	c.createBuckets(1, 0)
	name, order, expectedKeys := formatBucketName(0), rand.New(rand.NewPCG(1, 1)).Perm(objectCount), []string(nil)
	for batch := range slices.Chunk(order, batchSize) {
		c.forEachIndex(len(batch), func(index int) error {
			return putObject(c.ctx, c.dispatcher, name, fmt.Sprint("object-", batch[index]), []byte(c.formatBody(name, batch[index])))
		})
		for _, index := range batch {
			expectedKeys = append(expectedKeys, fmt.Sprint("object-", index))
		}
		time.Sleep(500 * time.Millisecond) // A disk this small would otherwise fill between two load reports.
	}
	slices.SortFunc(expectedKeys, strings.Compare)
	require.Equal(t, expectedKeys, c.listKeysInPages(name))

	nodeID := c.showBucket(name).Sources[0].NodeID
	c.drainNode(adminapi.DrainRequest{NodeID: nodeID})
	require.NoError(t, c.admin.WaitForDrain(c.ctx, nodeID, nil))
	require.NoError(t, c.admin.RemoveNode(c.ctx, nodeID))
	require.NoError(t, c.WipeNode(string(nodeID)))
	require.Equal(t, expectedKeys, c.listKeysInPages(name))
	c.requireContent(1, objectCount)
	status := c.waitForHealth(adminapi.HealthOK)
	t.Logf("%d partitions", status.PartitionCount)
}
