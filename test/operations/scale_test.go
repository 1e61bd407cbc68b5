package operations

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// BenchmarkManyBuckets times the admin operations with 20,000 empty buckets on 6 nodes. It reads CPU times from /proc.
// Run it with -benchtime 1x. It raises the limit of concurrent moves per node to 128.
func BenchmarkManyBuckets(b *testing.B) {
	const bucketCount, creatorCount = 20_000, 128
	for b.Loop() {
		ctx := b.Context()
		cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binaryPath, ServerArguments: []string{"--discard-grace", "1s"}})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, cluster.Destroy()) })
		options, err := cluster.File.NewPoolOptions()
		require.NoError(b, err)
		pool := rpc.NewPool(options)
		b.Cleanup(func() { pool.Close() })
		var clients []*adminapi.Client
		for _, address := range cluster.File.ListAddresses() {
			clients = append(clients, adminapi.NewClient(pool, []string{address}))
		}
		admin := clients[5]
		measure := func(name string, run func() error) {
			start := time.Now()
			require.NoError(b, run())
			b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		}
		measure("create", func() error {
			var group errgroup.Group
			group.SetLimit(creatorCount)
			for index := range bucketCount {
				group.Go(func() error {
					return getError(clients[index%len(clients)].CreateBucket(ctx, adminapi.CreateBucketRequest{Name: formatBucketName(index)}))
				})
			}
			return group.Wait()
		})
		time.Sleep(10 * time.Second)
		b.ReportMetric(measureBusiestNode(b, cluster, 10*time.Second), "%cpu-idle-busiest")
		measure("status", func() error { return getError(admin.GetStatus(ctx, adminapi.StatusRequest{})) })
		measure("list", func() error { return getError(admin.ListBuckets(ctx)) })
		require.NoError(b, getError(cluster.AddNode(ctx)))
		require.NoError(b, getError(admin.UpdateLimits(ctx, adminapi.LimitsRequest{MovesPerNode: new(128)})))
		measure("rebalance", func() error { return runRebalance(ctx, b, admin) })
		measure("drain", func() error {
			progress, err := admin.DrainNode(ctx, adminapi.DrainRequest{NodeID: "node-2"})
			require.NoError(b, err)
			b.ReportMetric(float64(progress.TotalCount), "drain-moves")
			return admin.WaitForDrain(ctx, "node-2", nil)
		})
	}
}

func runRebalance(ctx context.Context, b *testing.B, admin *adminapi.Client) error {
	plan, err := admin.Rebalance(ctx, adminapi.RebalanceRequest{})
	require.NoError(b, err)
	b.ReportMetric(float64(plan.MoveCount), "rebalance-moves")
	return admin.WaitForRebalance(ctx, nil)
}

// measureBusiestNode returns the highest percentage of a core that a node uses over duration.
func measureBusiestNode(b *testing.B, cluster *localcluster.Cluster, duration time.Duration) (percentage float64) {
	var before []float64
	for _, node := range cluster.File.Nodes {
		before = append(before, readProcessStatus(b, node.PID).CPUTime())
	}
	time.Sleep(duration)
	for index, node := range cluster.File.Nodes {
		percentage = max(percentage, 100*(readProcessStatus(b, node.PID).CPUTime()-before[index])/duration.Seconds())
	}
	return percentage
}
