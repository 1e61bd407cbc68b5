package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	hotKey            = "clip"
	counterSize       = 8 // Each body starts with the number of its write.
	overwriteInterval = 100 * time.Millisecond
	failureLatency    = time.Hour
)

type generator struct {
	cluster      *localcluster.Cluster
	options      options
	pools        []*rpc.Pool
	clients      []*dispatch.Dispatcher // The last one writes.
	buckets      []string
	acknowledged []atomic.Uint64 // The last acknowledged write of each bucket.
	writeCount   uint64
	staleCount   atomic.Int64

	shards [256]shard // One lock would limit the rate.
}

type shard struct {
	mutex sync.Mutex
	sample
}

func (g *generator) lockRandomShard() *shard {
	locked := &g.shards[rand.N(len(g.shards))]
	locked.mutex.Lock()
	return locked
}

// takeSample merges and resets the shards.
func (g *generator) takeSample() (total sample) {
	total.servingNodes = make(map[string]bool)
	for index := range g.shards {
		part := &g.shards[index]
		part.mutex.Lock()
		total.latencies = append(total.latencies, part.latencies...)
		total.failedCount += part.failedCount
		total.attemptCount += part.attemptCount
		total.forwardedCount += part.forwardedCount
		maps.Copy(total.servingNodes, part.servingNodes)
		part.sample = sample{servingNodes: make(map[string]bool)}
		part.mutex.Unlock()
	}
	return total
}

// sample covers the reads that ended in one second.
type sample struct {
	latencies                                 []time.Duration // From the intended send time.
	failedCount, attemptCount, forwardedCount int
	servingNodes                              map[string]bool
}

func startGenerator(ctx context.Context, cluster *localcluster.Cluster, o options) (*generator, error) {
	poolOptions, err := cluster.File.NewPoolOptions()
	if err != nil {
		return nil, err
	}
	g := &generator{cluster: cluster, options: o, acknowledged: make([]atomic.Uint64, o.bucketCount)}
	g.takeSample()
	addresses := cluster.File.ListAddresses()
	for index := range o.clientCount + 1 {
		if poolOptions.MaxConnections = o.poolSize; index == o.clientCount {
			poolOptions.MaxConnections = o.nodeCount
		}
		g.pools = append(g.pools, rpc.NewPool(poolOptions))
		g.clients = append(g.clients, dispatch.New(dispatch.Options{Transport: g.pools[index], Seeds: addresses,
			ConnectionLimit: poolOptions.MaxConnections, OnAttempt: g.recordAttempt}))
	}
	admin := adminapi.NewClient(g.pools[o.clientCount], addresses)
	for index := range o.bucketCount {
		g.buckets = append(g.buckets, fmt.Sprintf("bucket-%d", index))
		if _, err = admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: g.buckets[index]}); err == nil {
			err = g.overwriteKey(ctx, index)
		}
		if err != nil {
			g.close()
			return nil, err
		}
	}
	return g, nil
}

func (g *generator) close() {
	for _, pool := range g.pools {
		pool.Close()
	}
}

func (g *generator) overwriteKey(ctx context.Context, bucketIndex int) error {
	g.writeCount++
	body := make([]byte, g.options.bodySize)
	binary.BigEndian.PutUint64(body, g.writeCount)
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = hotKey
	// Reserving orders the next write after this one even if this one's outcome is unknown.
	_, err := g.clients[g.options.clientCount].Write(ctx, g.buckets[bucketIndex], &entry, body, dispatch.WriteOptions{ShouldReserve: true})
	if err == nil {
		g.acknowledged[bucketIndex].Store(g.writeCount)
	}
	return err
}

func (g *generator) recordAttempt(attempt dispatch.Attempt) {
	if attempt.Method != wire.MethodGet {
		return
	}
	second := g.lockRandomShard()
	defer second.mutex.Unlock()
	if second.attemptCount++; attempt.IsForwarded {
		second.forwardedCount++
	}
	if attempt.Status != nil && attempt.Status.Code == wire.CodeOK {
		second.servingNodes[attempt.Address] = true
	}
}

func (g *generator) readKey(ctx context.Context, intendedAt time.Time) {
	bucketIndex := rand.N(len(g.buckets))
	acknowledged := g.acknowledged[bucketIndex].Load()
	found, err := g.clients[rand.N(g.options.clientCount)].Get(ctx, g.buckets[bucketIndex], hotKey, dispatch.GetOptions{})
	if wire.GetCode(err) == wire.CodeNotFound || err == nil && binary.BigEndian.Uint64(found.Body) < acknowledged {
		g.staleCount.Add(1)
	}
	latency := time.Since(intendedAt)
	second := g.lockRandomShard()
	defer second.mutex.Unlock()
	if err != nil {
		latency = failureLatency
		second.failedCount++
	}
	second.latencies = append(second.latencies, latency)
}

func (g *generator) runStep(ctx context.Context, current step) error {
	if current.pausesSource {
		config, err := g.clients[g.options.clientCount].GetConfig(ctx, g.buckets[0])
		if err != nil {
			return err
		}
		if err := g.cluster.PauseNode(string(config.Sources[0].NodeID)); err != nil {
			return err
		}
	}
	stepCtx, cancel := context.WithTimeout(ctx, current.duration+time.Millisecond)
	defer cancel()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for clock.Sleep(stepCtx, overwriteInterval) == nil {
			_ = g.overwriteKey(stepCtx, rand.N(len(g.buckets))) // A failed write only leaves the check as it was.
		}
	})
	start, sentCount, reportedCount, cpuTime := time.Now(), 0, 0, measureServerCPU(g.cluster)
	for elapsed := time.Duration(0); elapsed < current.duration && ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
		for elapsed = time.Since(start); float64(sentCount) < min(elapsed, current.duration).Seconds()*float64(current.rate); sentCount++ {
			go g.readKey(ctx, start.Add(time.Duration(sentCount)*time.Second/time.Duration(current.rate)))
		}
		if int(elapsed.Seconds()) > reportedCount {
			previous := cpuTime
			reportedCount, cpuTime = reportedCount+1, measureServerCPU(g.cluster)
			g.reportSecond(current.rate, cpuTime-previous)
		}
	}
	if count := g.staleCount.Load(); count > 0 {
		return fmt.Errorf("%d reads missed an acknowledged write", count)
	}
	return ctx.Err()
}

func (g *generator) reportSecond(rate int, cpuTime time.Duration) {
	go func() { // Sorting must not delay the next reads.
		second := g.takeSample()
		second.latencies = append(second.latencies, 0)
		slices.Sort(second.latencies)
		readCount, connectionCount := len(second.latencies), 0
		for _, pool := range g.pools {
			connectionCount += pool.GetConnectionCount()
		}
		servedCount := readCount - second.failedCount
		fmt.Printf("%9d %9d %7d %7.1f %7.1f %14.2f %9.0f%% %6d %12d %15.1f\n", rate, servedCount, second.failedCount,
			second.latencies[readCount/2].Seconds()*1000, second.latencies[readCount*99/100].Seconds()*1000,
			float64(second.attemptCount)/float64(readCount), 100*float64(second.forwardedCount)/float64(max(second.attemptCount, 1)),
			len(second.servingNodes), connectionCount, float64(cpuTime.Microseconds())/float64(servedCount))
	}()
}
