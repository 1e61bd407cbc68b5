package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

type measurement struct {
	latencies        []time.Duration // Sorted.
	duration         time.Duration
	serverCPUSeconds float64
}

func measureStep(ctx context.Context, cluster *localcluster.Cluster, current step, concurrency int) (*measurement, error) {
	if current.isCold {
		if err := evictLogs(cluster.Directory); err != nil {
			return nil, err
		}
	}
	startCPUSeconds, err := sumCPUSeconds(cluster)
	if err != nil {
		return nil, err
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	latencies, start := make([]time.Duration, current.callCount), time.Now()
	for _, index := range rand.Perm(current.callCount) {
		calls.Go(func() error {
			callStart := time.Now()
			err := current.run(ctx, index)
			latencies[index] = time.Since(callStart)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	duration := time.Since(start)
	endCPUSeconds, err := sumCPUSeconds(cluster)
	slices.Sort(latencies)
	return &measurement{latencies, duration, endCPUSeconds - startCPUSeconds}, err
}

func sumCPUSeconds(cluster *localcluster.Cluster) (total float64, err error) {
	for _, node := range cluster.File.Nodes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return 0, err
		}
		status, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += status.CPUTime()
	}
	return total, nil
}

func evictLogs(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Base(filepath.Dir(path)) == "log" {
			err = evictFromPageCache(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A compaction has deleted the file.
		}
		return err
	})
}

func printHeader() {
	fmt.Printf("%-7s %-9s %-22s %7s %9s %7s %9s %9s %14s\n", "size", "interface", "operation", "objects", "objects/s", "MB/s", "p50 ms", "p99 ms", "server CPU ms")
}

func (m *measurement) printRow(interfaceName string, size int, current step) {
	itemCount, seconds := current.callCount*current.itemsPerCall, m.duration.Seconds()
	getMilliseconds := func(percentile int) float64 { return m.latencies[len(m.latencies)*percentile/100].Seconds() * 1000 }
	fmt.Printf("%-7s %-9s %-22s %7d %9.0f %7.0f %9.2f %9.2f %14.3f\n", humanize.Bytes(uint64(size)), interfaceName, current.name, itemCount,
		float64(itemCount)/seconds, float64(current.callCount*current.bytesPerCall)/seconds/1e6,
		getMilliseconds(50), getMilliseconds(99), 1000*m.serverCPUSeconds/float64(itemCount))
}
