// Versioning times uploads with and without versioning, and the restore of a deleted bucket, on three local nodes.
// journal/measurements/operation-speed.md holds the results.
package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

const (
	roundCount  = 3
	loadWorkers = 512
)

type benchmark struct {
	*client.Client
	bodySize int
}

func main() {
	binary := flag.String("binary", "reelstore", "the reelstore executable")
	uploadCount := flag.Int("uploads", 40_000, "uploads per round with 256 writers; a tenth of that with 8")
	restoreCount := flag.Int("restored-keys", 1_000_000, "keys to write, delete and restore")
	bodySize := flag.Int("size", 6700, "bytes per object")
	flag.Parse()
	if err := runBenchmark(context.Background(), *binary, *uploadCount, *restoreCount, *bodySize); err != nil {
		fmt.Fprintln(os.Stderr, "versioning:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, binary string, uploadCount, restoreCount, bodySize int) error {
	if uploadCount < 0 || restoreCount < 0 || bodySize < 64 {
		return fmt.Errorf("--uploads %d and --restored-keys %d must not be negative, and --size %d must be at least 64", uploadCount, restoreCount, bodySize)
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binary, NodeCount: 3})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Destroy() }() // The data is temporary.
	options, err := client.LoadOptions(cluster.FilePath)
	if err != nil {
		return err
	}
	options.Timeout = time.Minute
	b := benchmark{bodySize: bodySize}
	if b.Client, err = client.New(options); err != nil {
		return err
	}
	defer b.Close()
	for round := 0; round < roundCount && uploadCount > 0; round++ {
		if err := b.compareUploads(ctx, round, 8, uploadCount/10); err != nil {
			return err
		} else if err := b.compareUploads(ctx, round, 256, uploadCount); err != nil {
			return err
		}
	}
	if restoreCount == 0 {
		return nil
	}
	return b.timeRestore(ctx, restoreCount)
}

func (b benchmark) createBucket(ctx context.Context, name string, isVersioned bool) error {
	if err := b.CreateBucket(ctx, name); err != nil || !isVersioned {
		return err
	}
	return b.SetVersioning(ctx, name, client.VersioningEnabled)
}

// visitKeys returns the time that workerCount workers take to visit keyCount keys.
func visitKeys(workerCount, keyCount int, visit func(key string) error) (time.Duration, error) {
	var workers errgroup.Group
	var lastIndex atomic.Int64
	start := time.Now()
	for range workerCount {
		workers.Go(func() (err error) {
			for index := lastIndex.Add(1); index <= int64(keyCount) && err == nil; index = lastIndex.Add(1) {
				err = visit(fmt.Sprintf("clips/%016x.mp4", uint64(index)*0x9e3779b97f4a7c15))
			}
			return err
		})
	}
	err := workers.Wait()
	return time.Since(start), err
}

func (b benchmark) createBody(key string) []byte {
	return []byte(key + strings.Repeat(".", b.bodySize-len(key)))
}

func (b benchmark) putKeys(ctx context.Context, bucket string, workerCount, keyCount int) (time.Duration, error) {
	return visitKeys(workerCount, keyCount, func(key string) error {
		_, err := b.Put(ctx, bucket, key, bytes.NewReader(b.createBody(key)), nil)
		return err
	})
}

// compareUploads alternates between a bucket without versioning and one with it.
func (b benchmark) compareUploads(ctx context.Context, round, workerCount, keyCount int) (err error) {
	buckets := [2]string{fmt.Sprintf("plain-%d-%d", round, workerCount), fmt.Sprintf("versioned-%d-%d", round, workerCount)}
	for index, bucket := range buckets {
		if err := b.createBucket(ctx, bucket, index == 1); err != nil {
			return err
		}
	}
	for _, step := range []string{"new keys", "overwrites"} {
		var seconds [2]float64
		for _, index := range []int{round % 2, 1 - round%2} {
			duration, err := b.putKeys(ctx, buckets[index], workerCount, keyCount)
			if seconds[index] = duration.Seconds(); err != nil {
				return err
			}
		}
		fmt.Printf("%3d writers, %-10s %6.0f/s plain, %6.0f/s versioned, cost %.2f\n", workerCount, step, float64(keyCount)/seconds[0], float64(keyCount)/seconds[1], seconds[1]/seconds[0])
	}
	return nil
}

func (b benchmark) timeRestore(ctx context.Context, keyCount int) error {
	const bucket = "restored"
	if err := b.createBucket(ctx, bucket, true); err != nil {
		return err
	} else if _, err := b.putKeys(ctx, bucket, loadWorkers, keyCount); err != nil {
		return err
	}
	at := time.Now()
	if _, err := visitKeys(loadWorkers, keyCount, func(key string) error { return b.Delete(ctx, bucket, key, nil) }); err != nil {
		return err
	}
	for _, isDryRun := range []bool{true, false} {
		start := time.Now()
		result, err := b.Restore(ctx, bucket, at, &client.RestoreOptions{IsDryRun: isDryRun})
		if err != nil {
			return err
		}
		fmt.Printf("restore of %d keys, dry run %t: %.1f s\n", result.RestoredCount, isDryRun, time.Since(start).Seconds())
	}
	listedCount := 0
	for item, err := range b.List(ctx, bucket, nil) {
		if err != nil {
			return err
		} else if listedCount++; item.ETag != fmt.Sprintf("%x", md5.Sum(b.createBody(item.Key))) {
			return fmt.Errorf("restored key %q has the wrong ETag %s", item.Key, item.ETag)
		}
	}
	if listedCount != keyCount {
		return fmt.Errorf("the restored bucket has %d keys, expected %d", listedCount, keyCount)
	}
	return nil
}
