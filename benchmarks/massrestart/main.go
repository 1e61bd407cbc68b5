// Massrestart reboots all nodes of a local cluster at once, and times until every bucket has served a read. It also prints
// what the recovery has cost each node. journal/measurements/restart-times.md holds the results.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	objectKey = "thumbnail.jpg"
	// bucketsPerNode is that of the main job: 20,000 buckets on 900 servers.
	bucketsPerNode      = 22
	creationConcurrency = 32
	readConcurrency     = 64
	readTimeout         = time.Second
	readRetryDelay      = 100 * time.Millisecond
	progressInterval    = 10 * time.Second
)

type benchmark struct {
	options      localcluster.Options
	bucketCount  int
	timeout      time.Duration
	idleDuration time.Duration
}

func main() {
	b := benchmark{options: localcluster.Options{IsAsynchronous: true, ServerArguments: []string{"--cache-size", "16MiB"}, Environment: []string{"GOMAXPROCS=1", "GOGC=100"}}}
	flag.StringVar(&b.options.Binary, "binary", "reelstore", "the reelstore executable")
	flag.StringVar(&b.options.Directory, "directory", "", "keeps the cluster for later runs with the same --nodes and --buckets (default: a temporary directory)")
	flag.IntVar(&b.options.NodeCount, "nodes", 270, "nodes, each with one processor")
	flag.IntVar(&b.bucketCount, "buckets", 0, "buckets, each with one object (default: 22 per node)")
	flag.DurationVar(&b.timeout, "timeout", 160*time.Second, "the limit of one restart")
	flag.DurationVar(&b.idleDuration, "idle", 10*time.Second, "how long the nodes run before their costs are read, so that these include the directory's updates")
	roundCount := flag.Int("rounds", 3, "restarts")
	flag.Parse()
	b.options.ServerArguments = append(b.options.ServerArguments, flag.Args()...)
	if b.bucketCount == 0 {
		b.bucketCount = bucketsPerNode * b.options.NodeCount
	}
	if err := b.runRounds(*roundCount); err != nil {
		fmt.Fprintln(os.Stderr, "massrestart:", err)
		os.Exit(1)
	}
}

func (b *benchmark) runRounds(roundCount int) (err error) {
	isTemporary := b.options.Directory == ""
	if isTemporary {
		if b.options.Directory, err = os.MkdirTemp("", "reelstore-"); err != nil {
			return err
		}
		defer os.RemoveAll(b.options.Directory)
	}
	if !localcluster.IsCreated(b.options.Directory) {
		if err := b.runCluster(b.createBuckets, false); err != nil {
			return fmt.Errorf("create the cluster: %w", err)
		}
	}
	for range roundCount {
		if err := b.runCluster(b.readBuckets, true); err != nil {
			return err
		}
	}
	return nil
}

// clients are those of one run of the cluster.
type clients struct {
	admin   *adminapi.Client
	objects *dispatch.Dispatcher
}

// runCluster starts all nodes, runs step, prints the nodes' costs, and stops the nodes.
func (b *benchmark) runCluster(step func(c clients, startedAt time.Time) error, cutsPower bool) (err error) {
	startedAt := time.Now()
	cluster, err := localcluster.Start(context.Background(), b.options)
	if err != nil {
		return err
	}
	defer func() {
		if cutsPower {
			err = errors.Join(err, cutPower(cluster))
		}
		err = errors.Join(err, cluster.Close())
	}()
	fmt.Printf("%d nodes: started after %.1f s\n", b.options.NodeCount, time.Since(startedAt).Seconds())
	poolOptions, err := cluster.File.NewPoolOptions()
	if err != nil {
		return err
	}
	poolOptions.MaxConnections = 2 * b.options.NodeCount
	pool, addresses := rpc.NewPool(poolOptions), cluster.File.ListAddresses()
	defer pool.Close()
	if err = step(clients{adminapi.NewClient(pool, addresses), dispatch.New(dispatch.Options{Transport: pool, Seeds: addresses, Timeout: 10 * time.Second})}, startedAt); err == nil {
		time.Sleep(b.idleDuration)
	}
	return errors.Join(err, printCosts(cluster.File.Nodes))
}

// cutPower first pauses all nodes, so that the last do not react to the loss of the first.
func cutPower(cluster *localcluster.Cluster) (err error) {
	for _, stop := range []func(nodeID string) error{cluster.PauseNode, cluster.RebootNode} {
		for _, node := range cluster.File.Nodes {
			err = errors.Join(err, stop(node.ID))
		}
	}
	return err
}

func (b *benchmark) createBuckets(c clients, startedAt time.Time) error {
	creations, ctx := errgroup.WithContext(context.Background())
	creations.SetLimit(creationConcurrency)
	for index := range b.bucketCount {
		creations.Go(func() error {
			bucket := formatBucketName(index)
			if _, err := c.admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: bucket}); err != nil {
				return err
			}
			entry := dispatch.DescribeInlineBody([]byte(bucket))
			entry.Key = objectKey
			_, err := c.objects.Write(ctx, bucket, &entry, []byte(bucket), dispatch.WriteOptions{})
			return err
		})
	}
	err := creations.Wait()
	fmt.Printf("%d buckets: created after %.1f s\n", b.bucketCount, time.Since(startedAt).Seconds())
	return err
}

func (b *benchmark) readBuckets(c clients, startedAt time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), startedAt.Add(b.timeout))
	defer cancel()
	var servedCount atomic.Int64
	printProgress := func() {
		fmt.Printf("%d of %d buckets: served after %.1f s\n", servedCount.Load(), b.bucketCount, time.Since(startedAt).Seconds())
	}
	go func() {
		for clock.Sleep(ctx, progressInterval) == nil {
			printProgress()
		}
	}()
	defer printProgress()
	pending := make(chan string, b.bucketCount)
	for index := range b.bucketCount {
		pending <- formatBucketName(index)
	}
	var readers errgroup.Group
	for range readConcurrency {
		readers.Go(func() error { return c.readPendingBuckets(ctx, pending, &servedCount) })
	}
	return readers.Wait()
}

// readPendingBuckets returns once pending is empty. A bucket that does not serve goes to the end of pending.
func (c clients) readPendingBuckets(ctx context.Context, pending chan string, servedCount *atomic.Int64) error {
	for {
		var bucket string
		select {
		case bucket = <-pending:
		default:
			return nil
		}
		readContext, cancel := context.WithTimeout(ctx, readTimeout)
		result, err := c.objects.Get(readContext, bucket, objectKey, dispatch.GetOptions{})
		switch cancel(); {
		case err == nil && !bytes.Equal(result.Body, []byte(bucket)):
			return fmt.Errorf("bucket %s returned %q", bucket, result.Body)
		case err == nil:
			servedCount.Add(1)
		case clock.Sleep(ctx, readRetryDelay) != nil:
			return fmt.Errorf("read from bucket %s: %w", bucket, err)
		default:
			pending <- bucket
		}
	}
}

func formatBucketName(index int) string { return fmt.Sprintf("bucket-%d", index) }
