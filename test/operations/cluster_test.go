// Package operations tests the admin operations on clusters of real processes.
package operations

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	testTimeout      = 3 * time.Minute
	conditionTimeout = time.Minute
	concurrency      = 16
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

type testCluster struct {
	*testing.T
	*localcluster.Cluster
	ctx        context.Context
	admin      *adminapi.Client
	dispatcher *dispatch.Dispatcher
	objectSize int // Of the objects that createBuckets writes.
}

func startCluster(t *testing.T, nodeCount int, serverArguments ...string) *testCluster {
	t.Parallel()
	return startExclusiveCluster(t, nodeCount, serverArguments...)
}

// startExclusiveCluster is startCluster for a test that saturates the processors, and so must not run beside others.
func startExclusiveCluster(t *testing.T, nodeCount int, serverArguments ...string) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binaryPath, NodeCount: nodeCount,
		ServerArguments: append([]string{"--discard-grace", "1s", "--cache-size", "16MiB"}, serverArguments...)})
	require.NoError(t, err)
	c := &testCluster{T: t, Cluster: cluster, ctx: ctx, objectSize: 1000}
	t.Cleanup(func() {
		if t.Failed() {
			c.PrintLogs(t.Logf, 600)
		}
		assert.NoError(t, cluster.Destroy())
	})
	pool := c.openPool(cluster.File.AccessKey, cluster.File.SecretKey)
	c.admin = adminapi.NewClient(pool, cluster.File.ListAddresses())
	c.dispatcher = dispatch.New(dispatch.Options{Transport: pool, Seeds: cluster.File.ListAddresses(), Clock: time.Now, Timeout: 10 * time.Second})
	return c
}

func (c *testCluster) openPool(accessKey, secretKey string) *rpc.Pool {
	credentials, err := rpc.NewClientCredentials(c.GetFile().CACertificate, accessKey, secretKey)
	require.NoError(c, err)
	return c.openPoolWith(credentials)
}

func (c *testCluster) openPoolWith(credentials rpc.Credentials) *rpc.Pool {
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
	c.Cleanup(func() { pool.Close() })
	return pool
}

func formatBucketName(index int) string { return fmt.Sprintf("bucket-%03d", index) }

func (c *testCluster) formatBody(bucket string, index int) string {
	return strings.Repeat(fmt.Sprint(bucket, index), c.objectSize/len(bucket))[:c.objectSize]
}

// createBuckets creates bucketCount buckets of objectCount objects, on nodeIDs if there are any.
func (c *testCluster) createBuckets(bucketCount, objectCount int, nodeIDs ...routing.NodeID) {
	c.forEachIndex(bucketCount, func(index int) error {
		_, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: formatBucketName(index), NodeIDs: nodeIDs})
		return err
	})
	c.forEachIndex(bucketCount*objectCount, func(index int) error {
		bucket := formatBucketName(index % bucketCount)
		return putObject(c.ctx, c.dispatcher, bucket, fmt.Sprint("object-", index/bucketCount), []byte(c.formatBody(bucket, index/bucketCount)))
	})
}

func putObject(ctx context.Context, dispatcher *dispatch.Dispatcher, bucket, key string, body []byte) error {
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = key
	return getError(dispatcher.Write(ctx, bucket, &entry, body, dispatch.WriteOptions{}))
}

// requireContent reads back what createBuckets wrote.
func (c *testCluster) requireContent(bucketCount, objectCount int) {
	c.forEachIndex(bucketCount*objectCount, func(index int) error {
		bucket := formatBucketName(index % bucketCount)
		stored, err := c.dispatcher.Get(c.ctx, bucket, fmt.Sprint("object-", index/bucketCount), dispatch.GetOptions{})
		if err == nil && string(stored.Body) != c.formatBody(bucket, index/bucketCount) {
			err = fmt.Errorf("object %d of %s has a wrong body", index/bucketCount, bucket)
		}
		return err
	})
}

func (c *testCluster) forEachIndex(count int, run func(index int) error) {
	c.Helper()
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(c, group.Wait())
}

// waitForStatus returns the first status that satisfies isReached.
func (c *testCluster) waitForStatus(isReached func(*adminapi.Status) bool) *adminapi.Status {
	c.Helper()
	var status *adminapi.Status
	require.NoError(c, clock.WaitUntil(c.ctx, conditionTimeout, 50*time.Millisecond, func(ctx context.Context) (err error) {
		if status, err = c.admin.GetStatus(ctx, adminapi.StatusRequest{}); err == nil && !isReached(status) {
			return fmt.Errorf("the expected status was not reached: %+v", status)
		}
		return err
	}))
	return status
}

func (c *testCluster) waitForHealth(expected adminapi.Health) *adminapi.Status {
	c.Helper()
	return c.waitForStatus(func(status *adminapi.Status) bool { return status.Health == expected })
}

func findNode(status *adminapi.Status, nodeID routing.NodeID) adminapi.Node {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node adminapi.Node) bool { return node.ID == nodeID })]
}

func (c *testCluster) showBucket(name string) *adminapi.Bucket {
	bucket, err := c.admin.ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: name, HistoryLimit: 100})
	require.NoError(c, err)
	return bucket
}

func (c *testCluster) requireDistinctZones() {
	buckets, err := c.admin.ListBuckets(c.ctx)
	require.NoError(c, err)
	status := c.waitForStatus(func(*adminapi.Status) bool { return true })
	for _, bucket := range buckets {
		zones := map[string]bool{}
		for _, nodeID := range bucket.NodeIDs {
			zones[findNode(status, nodeID).Zone] = true
		}
		require.Len(c, zones, routing.CopyCount, "bucket %s is on %v", bucket.Name, bucket.NodeIDs)
	}
}

func (c *testCluster) requireCode(expected wire.Code, err error) {
	c.Helper()
	require.Equal(c, expected.String(), wire.GetCode(err).String(), "error: %v", err)
}

// getError returns the error of a call that also has a result.
func getError[Result any](_ Result, err error) error { return err }

// equalCapacityFlag gives all nodes the same share of a rebalance. Their capacity is otherwise the free space of the shared
// disk, which other tests change between the nodes' measurements.
const equalCapacityFlag = "--disk-capacity=4GiB"
