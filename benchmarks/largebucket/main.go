// Largebucket times a full listing, a listing after many deletes, and a restart after a crash, for one large bucket on
// three local nodes. docs/reference/performance.md holds the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	bucket      = "thumbnails"
	keyPrefix   = "thumbnails/"
	writerCount = 1024
	roundCount  = 3
)

func main() {
	binary := flag.String("binary", "reelstore", "the reelstore executable")
	objectCount := flag.Int("objects", 3_000_000, "objects of 1,000 bytes, of which the first third is deleted later")
	flag.Parse()
	if err := runBenchmark(context.Background(), *binary, *objectCount); err != nil {
		fmt.Fprintln(os.Stderr, "largebucket:", err)
		os.Exit(1)
	}
}

func formatKey(index int) string { return fmt.Sprintf("%s%09d.jpg", keyPrefix, index) }

type benchmark struct {
	*dispatch.Dispatcher
	cluster     *localcluster.Cluster
	objectCount int
}

func runBenchmark(ctx context.Context, binary string, objectCount int) error {
	if objectCount < 3 {
		return fmt.Errorf("--objects is %d, expected at least 3", objectCount)
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binary, NodeCount: 3})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Destroy() }() // The data is temporary.
	poolOptions, err := cluster.File.NewPoolOptions()
	if err != nil {
		return err
	}
	pool, addresses := rpc.NewPool(poolOptions), cluster.File.ListAddresses()
	defer pool.Close()
	if _, err := adminapi.NewClient(pool, addresses).CreateBucket(ctx, adminapi.CreateBucketRequest{Name: bucket}); err != nil {
		return err
	}
	b := benchmark{dispatch.New(dispatch.Options{Transport: pool, Seeds: addresses, Timeout: time.Minute}), cluster, objectCount}
	for _, step := range []struct {
		name     string
		runCount int
		run      func(context.Context) error
	}{
		{"write all objects", 1, func(ctx context.Context) error { return b.writeKeys(ctx, objectCount, make([]byte, 1000)) }},
		{"kill all nodes, restart them and read", roundCount, b.restartCluster},
		{"list all keys", roundCount, b.listAllKeys},
		{"delete the first third", 1, func(ctx context.Context) error { return b.writeKeys(ctx, objectCount/3, nil) }},
		{"list the first page", roundCount, b.listFirstPage},
	} {
		for range step.runCount {
			start := time.Now()
			if err := step.run(ctx); err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
			fmt.Printf("%s: %s\n", step.name, time.Since(start).Round(100*time.Microsecond))
		}
	}
	return nil
}

// writeKeys stores body under the first keyCount keys, or deletes them if it is nil.
func (b benchmark) writeKeys(ctx context.Context, keyCount int, body []byte) error {
	template := object.Entry{IsTombstone: true}
	if body != nil {
		template = dispatch.DescribeInlineBody(body)
	}
	var writers errgroup.Group
	for first := range writerCount {
		writers.Go(func() (err error) {
			for index := first; index < keyCount && err == nil; index += writerCount {
				entry := template
				entry.Key = formatKey(index)
				_, err = b.Write(ctx, bucket, &entry, body, dispatch.WriteOptions{})
			}
			return err
		})
	}
	return writers.Wait()
}

func (b benchmark) restartCluster(ctx context.Context) (err error) {
	nodes := b.cluster.GetFile().Nodes
	for _, node := range nodes {
		err = errors.Join(err, b.cluster.KillNode(node.ID))
	}
	for _, node := range nodes {
		err = errors.Join(err, b.cluster.StartNode(node.ID))
	}
	if err == nil {
		_, err = b.Get(ctx, bucket, formatKey(b.objectCount-1), dispatch.GetOptions{})
	}
	return err
}

func (b benchmark) listAllKeys(ctx context.Context) error {
	options, keyCount := dispatch.ListOptions{Limit: wire.MaxListLimit}, 0
	for isTruncated := true; isTruncated; {
		page, err := b.List(ctx, bucket, options)
		if err != nil {
			return err
		}
		if keyCount, isTruncated = keyCount+len(page.Items), page.IsTruncated; len(page.Items) > 0 {
			options.StartAfter = page.Items[len(page.Items)-1].Key
		}
	}
	if keyCount != b.objectCount {
		return fmt.Errorf("the listing has %d keys, expected %d", keyCount, b.objectCount)
	}
	return nil
}

func (b benchmark) listFirstPage(ctx context.Context) error {
	page, err := b.List(ctx, bucket, dispatch.ListOptions{Prefix: keyPrefix})
	if expected := formatKey(b.objectCount / 3); err == nil && (len(page.Items) == 0 || page.Items[0].Key != expected) {
		return fmt.Errorf("the page of %d keys does not start with %q", len(page.Items), expected)
	}
	return err
}
