// Restart times a node from its start until all of its sources vote, on three local nodes that each hold every bucket.
// docs/reference/performance.md holds the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	objectKey          = "thumbnail.jpg"
	requestConcurrency = 32
	timeout            = 10 * time.Minute
	// idleDuration lets the directory record the configs of the previous step.
	idleDuration = 8 * time.Second
)

func main() {
	binary := flag.String("binary", "reelstore", "the reelstore executable")
	bucketCount := flag.Int("buckets", 70, "buckets, each with one object")
	roundCount := flag.Int("rounds", 3, "restarts of each kind")
	flag.Parse()
	if err := runBenchmark(*binary, *bucketCount, *roundCount); err != nil {
		fmt.Fprintln(os.Stderr, "restart:", err)
		os.Exit(1)
	}
}

func runBenchmark(binary string, bucketCount, roundCount int) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binary, NodeCount: 3})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Destroy() }() // The data is temporary.
	poolOptions, err := cluster.File.NewPoolOptions()
	if err != nil {
		return err
	}
	pool, addresses, nodes := rpc.NewPool(poolOptions), cluster.File.ListAddresses(), cluster.File.Nodes
	defer pool.Close()
	admin, objects := adminapi.NewClient(pool, addresses), dispatch.New(dispatch.Options{Transport: pool, Seeds: addresses, Timeout: time.Minute})
	err = visitBuckets(bucketCount, func(bucket string) error {
		if _, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: bucket}); err != nil {
			return err
		}
		entry := dispatch.DescribeInlineBody([]byte(bucket))
		entry.Key = objectKey
		_, err := objects.Write(ctx, bucket, &entry, []byte(bucket), dispatch.WriteOptions{})
		return err
	})
	if err != nil {
		return err
	}
	for range roundCount {
		for _, restarted := range [][]clusterfile.Node{nodes[:1], nodes} {
			time.Sleep(idleDuration)
			duration, err := timeRestart(ctx, cluster, restarted)
			if err != nil {
				return fmt.Errorf("restart %d nodes: %w", len(restarted), err)
			}
			fmt.Printf("%d of %d nodes: ready after %s\n", len(restarted), len(nodes), duration.Round(time.Millisecond))
		}
	}
	return visitBuckets(bucketCount, func(bucket string) error {
		_, err := objects.Get(ctx, bucket, objectKey, dispatch.GetOptions{})
		return err
	})
}

func visitBuckets(bucketCount int, visit func(bucket string) error) error {
	var requests errgroup.Group
	requests.SetLimit(requestConcurrency)
	for index := range bucketCount {
		requests.Go(func() error { return visit(fmt.Sprintf("bucket-%d", index)) })
	}
	return requests.Wait()
}

// timeRestart kills nodes, and returns the time from their start until each passes its readiness check.
func timeRestart(ctx context.Context, cluster *localcluster.Cluster, nodes []clusterfile.Node) (time.Duration, error) {
	for _, node := range nodes {
		if err := cluster.KillNode(node.ID); err != nil {
			return 0, err
		}
	}
	var starts errgroup.Group
	startedAt := time.Now()
	for _, node := range nodes {
		starts.Go(func() error {
			if err := cluster.StartNode(node.ID); err != nil {
				return err
			}
			return cluster.WaitForReady(ctx, node.ID)
		})
	}
	err := starts.Wait()
	return time.Since(startedAt), err
}
