package operations

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// startOverload lists bucket from enough clients for its sources to limit their accepts. Listings cost a server far more
// than they cost this process. It returns the number of refusals so far, and a function that ends the load.
func (c *testCluster) startOverload(bucket string) (refusalCount *atomic.Int64, stop func()) {
	const clientCount = 1600
	refusalCount = new(atomic.Int64)
	clients, config := make([]*dispatch.Dispatcher, clientCount), c.showBucket(bucket).Config
	c.forEachIndex(clientCount, func(index int) error {
		pool := c.openPool(c.File.AccessKey, c.File.SecretKey)
		for _, source := range config.Sources {
			pool.Connect(source.Address)
		}
		clients[index] = dispatch.New(dispatch.Options{Transport: pool, Seeds: []string{config.Sources[0].Address}, IsBackoffDisabled: true,
			OnAttempt: func(attempt dispatch.Attempt) {
				if attempt.Status != nil && attempt.Status.Code == wire.CodeOverloaded {
					refusalCount.Add(1)
				}
			}})
		return clock.WaitUntil(c.ctx, conditionTimeout, 50*time.Millisecond, func(ctx context.Context) error {
			return getError(clients[index].Get(ctx, bucket, "object-0", dispatch.GetOptions{}))
		})
	})
	ctx, cancel := context.WithCancel(c.ctx)
	var senders sync.WaitGroup
	for _, client := range clients {
		senders.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) == nil {
				_, _ = client.List(ctx, bucket, dispatch.ListOptions{Limit: 300})
			}
		})
	}
	return refusalCount, func() {
		cancel()
		senders.Wait()
	}
}

// newRequestMetrics matches the counters and the queue length of clients' new requests.
var newRequestMetrics = regexp.MustCompile(`(?m)^reelstore_admission_\w+\{class="new"\} .*`)

// readAdmissionMetrics returns the newRequestMetrics of nodeIDs.
func (c *testCluster) readAdmissionMetrics(nodeIDs []routing.NodeID) (lines []string) {
	for _, node := range c.GetFile().Nodes {
		if !slices.Contains(nodeIDs, routing.NodeID(node.ID)) {
			continue
		}
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, node.AdminEndpoint+"/metrics", nil)
		require.NoError(c, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(c, err)
		page, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		require.NoError(c, response.Body.Close())
		require.Regexp(c, newRequestMetrics, string(page))
		lines = append(lines, newRequestMetrics.FindAllString(string(page), -1)...)
	}
	return lines
}

// waitForIdleNodes returns once nodeIDs have handled no client's request for the 2 s after which journal/measurements/overload.md expects
// normal service. The requests of stopped clients are still in sockets and queues, so an overload outlasts its clients.
func (c *testCluster) waitForIdleNodes(nodeIDs []routing.NodeID) {
	const recoveryDuration = 2 * time.Second
	var previous []string
	var changedAt time.Time
	require.NoError(c, clock.WaitUntil(c.ctx, conditionTimeout, 100*time.Millisecond, func(context.Context) error {
		if current := c.readAdmissionMetrics(nodeIDs); !slices.Equal(current, previous) {
			previous, changedAt = current, time.Now()
		}
		if time.Since(changedAt) < recoveryDuration {
			return fmt.Errorf("nodes %v have handled requests within %v: %q", nodeIDs, recoveryDuration, previous)
		}
		return nil
	}))
}

func TestMoveAndRepairFinishUnderOverload(t *testing.T) {
	const objectCount = 1000
	c, bucket := startCluster(t, 6, "--dead-timeout", "3s"), formatBucketName(0)
	c.createBuckets(1, objectCount, "node-1", "node-2", "node-3")
	refusalCount, stopOverload := c.startOverload(bucket)
	defer stopOverload()
	waitForRefusals := func() {
		expectedCount := refusalCount.Load() + 3000
		require.Eventually(t, func() bool { return refusalCount.Load() > expectedCount }, conditionTimeout, 50*time.Millisecond)
	}
	waitForRefusals()

	// Neither the operator nor the new node has a connection yet.
	options, err := c.GetFile().NewPoolOptions()
	require.NoError(t, err)
	options.Dial = rpc.DialPriorityTCP
	pool := rpc.NewPool(options)
	defer pool.Close()
	c.admin = adminapi.NewClient(pool, c.GetFile().ListAddresses()[:3])
	require.NoError(t, getError(c.AddNode(c.ctx)))
	config, err := c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: bucket, From: "node-1", To: "node-7"})
	require.NoError(t, err)
	require.NoError(t, getError(c.admin.WaitForMove(c.ctx, config, nil)))
	waitForRefusals()

	require.NoError(t, c.KillNode("node-2"))
	var nodeIDs []routing.NodeID
	require.Eventually(t, func() bool {
		nodeIDs = nil
		for _, source := range c.showBucket(bucket).Sources {
			nodeIDs = append(nodeIDs, source.NodeID)
		}
		return len(nodeIDs) == routing.CopyCount && !slices.Contains(nodeIDs, "node-2")
	}, conditionTimeout, 200*time.Millisecond)
	waitForRefusals()

	stopOverload()
	require.Subset(t, nodeIDs, []routing.NodeID{"node-3", "node-7"}, "an overloaded node must not be replaced as dead")
	c.waitForIdleNodes(nodeIDs)
	c.requireContent(1, objectCount)
}

func TestBucketWithoutAQuorumIsUnavailableAndNotOverloaded(t *testing.T) {
	c := startCluster(t, 8)
	c.createBuckets(1, 1, "node-6", "node-7", "node-8")
	require.NoError(t, c.PauseNode("node-7"))
	require.NoError(t, c.RebootNode("node-8")) // Its copy recovers only once node-7 returns.
	client := dispatch.New(dispatch.Options{Transport: c.openPool(c.File.AccessKey, c.File.SecretKey), Seeds: c.File.ListAddresses()})
	var readers sync.WaitGroup
	codes := make([]string, 600)
	for index := range codes {
		time.Sleep(10 * time.Millisecond)
		readers.Go(func() {
			codes[index] = wire.GetCode(getError(client.Get(c.ctx, formatBucketName(0), "object-0", dispatch.GetOptions{}))).String()
		})
	}
	readers.Wait()
	slices.Sort(codes)
	require.Equal(t, []string{wire.CodeUnavailable.String()}, slices.Compact(codes))
}
