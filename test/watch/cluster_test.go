// Package watch tests watches, webhooks, standbys and imports on clusters of real processes.
package watch

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	// testTimeout only ends a test that is stuck.
	testTimeout      = 5 * time.Minute
	conditionTimeout = time.Minute
	bucket           = "clips"
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

// testCluster has one bucket, on nodes 1, 2 and 3.
type testCluster struct {
	testing.TB
	*localcluster.Cluster
	ctx   context.Context
	admin *adminapi.Client
	store *client.Client
}

func startCluster(t testing.TB, nodeCount int) *testCluster {
	c := startEmptyCluster(t, nodeCount)
	_, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: bucket, NodeIDs: []routing.NodeID{"node-1", "node-2", "node-3"}})
	require.NoError(t, err)
	return c
}

func startEmptyCluster(t testing.TB, nodeCount int) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binaryPath, NodeCount: nodeCount, ServerArguments: []string{"--discard-grace=200ms"}})
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			cluster.PrintLogs(t.Logf, 600)
		}
		assert.NoError(t, cluster.Destroy())
	})
	options, err := cluster.File.NewPoolOptions()
	require.NoError(t, err)
	pool := rpc.NewPool(options)
	t.Cleanup(pool.Close)
	c := &testCluster{TB: t, Cluster: cluster, ctx: ctx, admin: adminapi.NewClient(pool, cluster.File.ListAddresses())}
	c.store = c.openClient(cluster.File.AccessKey, cluster.File.SecretKey)
	return c
}

// bindToTest returns the cluster for use in a subtest.
func (c *testCluster) bindToTest(t *testing.T) *testCluster {
	bound := *c
	bound.TB = t
	return &bound
}

func (c *testCluster) openClient(accessKey, secretKey string) *client.Client {
	options, err := client.LoadOptions(c.FilePath)
	require.NoError(c, err)
	options.AccessKey, options.SecretKey, options.Timeout = accessKey, secretKey, 10*time.Second
	store, err := client.New(options)
	require.NoError(c, err)
	c.Cleanup(func() { store.Close() })
	return store
}

func (c *testCluster) createKey(right adminapi.Right) *adminapi.Key {
	key, err := c.admin.CreateKey(c.ctx, "", map[string]adminapi.Right{bucket: right})
	require.NoError(c, err)
	return key
}

func (c *testCluster) putObject(key string) client.ObjectInfo {
	c.Helper()
	info, err := c.store.Put(c.ctx, bucket, key, strings.NewReader("body of "+key), nil)
	require.NoError(c, err)
	return info
}

func (c *testCluster) waitForCheck(check func() error) {
	c.Helper()
	require.NoError(c, clock.WaitUntil(c.ctx, conditionTimeout, 100*time.Millisecond, func(context.Context) error { return check() }))
}

// listVersions returns the version of each live key.
func (c *testCluster) listVersions() map[string]string {
	versions := make(map[string]string)
	for item, err := range c.store.List(c.ctx, bucket, nil) {
		require.NoError(c, err)
		versions[item.Key] = item.Version.String()
	}
	return versions
}

// startWriters creates, overwrites and deletes keys on both sides of "m" until stop is called. Failed writes are ignored.
func (c *testCluster) startWriters() (stop func()) {
	const writerCount, writeInterval = 4, 5 * time.Millisecond
	ctx, cancel := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := 0; clock.Sleep(ctx, writeInterval) == nil; index++ {
				side := "az"[writer%2]
				switch key := fmt.Sprintf("%c/shared/%d", side, index%7); index % 4 {
				case 0:
					_ = c.store.Delete(c.ctx, bucket, key, nil)
				case 1:
					_, _ = c.store.Put(c.ctx, bucket, key, strings.NewReader(fmt.Sprint(writer, index)), nil)
				default:
					_, _ = c.store.Put(c.ctx, bucket, fmt.Sprintf("%c/%d/%d", side, writer, index), strings.NewReader("new"), nil)
				}
			}
		})
	}
	stop = func() {
		cancel()
		writers.Wait()
	}
	c.Cleanup(stop)
	return stop
}

// injectFaults kills, wipes and moves sources of the bucket, and splits it. It calls waitForProgress after each step, and needs 7 nodes.
func (c *testCluster) injectFaults(waitForProgress func()) {
	restartNode := func(nodeID string) {
		waitForProgress()
		require.NoError(c, c.StartNode(nodeID))
		require.NoError(c, c.WaitForReady(c.ctx, nodeID))
	}
	waitForProgress()
	require.NoError(c, c.KillNode("node-1"))
	restartNode("node-1")
	require.NoError(c, c.WipeNode("node-2"))
	restartNode("node-2")
	for _, nodeIDs := range [][2]routing.NodeID{{"node-1", "node-4"}, {"node-3", "node-5"}} {
		started, err := c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: bucket, From: nodeIDs[0], To: nodeIDs[1]})
		require.NoError(c, err)
		_, err = c.admin.WaitForMove(c.ctx, started, nil)
		require.NoError(c, err)
		waitForProgress()
	}
	_, err := c.admin.SplitBucket(c.ctx, adminapi.SplitRequest{Name: bucket, Key: "m"}, nil)
	require.NoError(c, err)
	waitForProgress()
}

// mirror is the content of the bucket according to the events.
type mirror struct {
	mutex                   sync.Mutex
	versions                map[string]string // Of deleted keys too.
	isDeleted               map[string]bool
	eventCount, repeatCount int
}

func newMirror() *mirror { return &mirror{versions: map[string]string{}, isDeleted: map[string]bool{}} }

func (m *mirror) applyEvent(key, version string, isDeleted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.eventCount++; version <= m.versions[key] {
		m.repeatCount++
		return
	}
	m.versions[key], m.isDeleted[key] = version, isDeleted
}

// waitForEvents waits for 200 events that repeat no earlier one.
func (c *testCluster) waitForEvents(m *mirror) {
	c.Helper()
	countEvents := func() int {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.eventCount - m.repeatCount
	}
	expected := countEvents() + 200
	c.waitForCheck(func() error {
		if actual := countEvents(); actual < expected {
			return fmt.Errorf("%d events have arrived, expected %d", actual, expected)
		}
		return nil
	})
}

func (c *testCluster) waitForContent(m *mirror) {
	c.Helper()
	c.waitForCheck(func() error {
		expected := c.listVersions()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for key, version := range m.versions {
			if !m.isDeleted[key] && expected[key] != version || m.isDeleted[key] && expected[key] != "" {
				return fmt.Errorf("the last event of key %q has version %s (deleted: %t), and the listing has %q", key, version, m.isDeleted[key], expected[key])
			}
			delete(expected, key)
		}
		if len(expected) > 0 {
			return fmt.Errorf("%d keys have had no event", len(expected))
		}
		c.Logf("%d events, of which %d were repeated", m.eventCount, m.repeatCount)
		return nil
	})
}
