package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// hardware describes the delays of a cluster without faults.
type hardware struct {
	linkDelay   time.Duration // Of each message between two processes.
	meanQueuing time.Duration // Of a further, exponential delay.
	syncLatency time.Duration
	// Each node stalls about once per stallInterval, for an exponential time with the mean stallDuration, as on a contended host.
	stallInterval, stallDuration time.Duration
}

// eventLoad describes the clients of a loadedCluster.
type eventLoad struct {
	appServerCount, phoneCount int
	appServerInterval          time.Duration
	// These shares of the requests go to a bucket that no event touches, as in a large cluster. They are not measured.
	appServerUnaffectedShare, phoneUnaffectedShare float64
}

// createLoad returns about 200 operations a second, times scale. App servers send 70% of them.
func createLoad(scale int) eventLoad {
	return eventLoad{appServerCount: 3 * scale, phoneCount: 75 * scale, appServerInterval: 22 * time.Millisecond}
}

// loadedCluster has three cells of three nodes, and the main job's kinds of clients.
type loadedCluster struct {
	*scenario
	buckets    []*routing.Config // At their creation.
	transports []*dialingTransport

	requestCount atomic.Int64 // On the wire, from clients.
	mutex        sync.Mutex
	samples      []latencySample
}

type latencySample struct {
	latency time.Duration
	isWrite bool
}

// loadedSources are the sources of the buckets: a with each of its cellmates b and c, and a as the third copy. The last one is unaffected.
var loadedSources = [][]string{{"a", "b", "f"}, {"a", "c", "e"}, {"a", "b", "i"}, {"a", "c", "h"}, {"a", "e", "f"}, {"a", "h", "i"}, {"g", "h", "f"}}

func getCell(name string) routing.CellID { return routing.CellID(1 + (name[0]-'a')/3) }

func runLoadedCluster(t *testing.T, delays hardware, load eventLoad, script func(*loadedCluster)) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		c := &loadedCluster{scenario: &scenario{t: t, cluster: newCluster(1, 9, node.Timing{DiscardGrace: time.Second})}}
		setCluster(c.cluster)
		c.network.onDelivery, c.network.getPathDelay = func(*message) {}, delays.createPathDelay(c.random.deriveStream())
		require.NoError(t, c.createSystemBucket([]string{"b", "d", "g"}))
		for index, names := range loadedSources {
			destinations := c.listDestinations(names)
			for position, name := range names {
				destinations[position].Cell = getCell(name)
			}
			config, err := c.runConfigCommand("g", func(ctx context.Context, running *node.Node) (*routing.Config, error) {
				return running.Directory.CreateBucketOnce(ctx, directory.Creation{Name: fmt.Sprint("bucket", index), RequestID: routing.DrawID[uint64](), Destinations: destinations})
			})
			require.NoError(t, err)
			c.buckets = append(c.buckets, config)
		}
		c.partitionID = c.buckets[0].PartitionID
		c.waitForCheck(c.checkSessionsOpen)
		for _, host := range c.machines {
			host.diskFaults.syncLatency.Store(int64(delays.syncLatency))
		}
		ctx, stopLoad := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		defer senders.Wait()
		defer stopLoad()
		c.startLoad(ctx, &senders, load)
		script(c)
	})
}

func (h hardware) createPathDelay(source random) func(*message) time.Duration {
	drawExponential := func(mean time.Duration) time.Duration { return time.Duration(source.ExpFloat64() * float64(mean)) }
	var mutex sync.Mutex
	type stall struct{ start, end time.Time }
	stalls := map[string]stall{}
	return func(m *message) time.Duration {
		now := time.Now()
		arrival := now.Add(h.linkDelay + drawExponential(h.meanQueuing))
		if h.stallInterval == 0 || len(m.to) > 1 {
			return arrival.Sub(now)
		}
		mutex.Lock()
		defer mutex.Unlock()
		next := stalls[m.to]
		if next.end.Before(now) {
			next.start = now.Add(drawExponential(h.stallInterval))
			next.end = next.start.Add(drawExponential(h.stallDuration))
			stalls[m.to] = next
		}
		if arrival.After(next.start) && arrival.Before(next.end) {
			arrival = next.end
		}
		return arrival.Sub(now)
	}
}

// startLoad starts open-loop clients. A third of all clients stay on the first configs.
func (c *loadedCluster) startLoad(ctx context.Context, senders *sync.WaitGroup, load eventLoad) {
	const phoneInterval = 1300 * time.Millisecond
	unaffected := c.buckets[len(c.buckets)-1].Name
	for index := range load.appServerCount + load.phoneCount {
		transport := &dialingTransport{connections: map[string]*dialedConnection{},
			endpoint: &endpoint{network: c.network, name: fmt.Sprint("client", index), principal: rpc.Principal{AccessKey: accessKeyID}}}
		options := dispatch.Options{Transport: transport, Seeds: c.names, ConnectionLimit: 256, OnAttempt: func(attempt dispatch.Attempt) {
			if attempt.Bucket != unaffected {
				c.requestCount.Add(1)
			}
		}}
		interval, buckets, source := load.appServerInterval, c.buckets[:len(c.buckets)-1], c.random.deriveStream()
		unaffectedShare := load.appServerUnaffectedShare
		if index >= load.appServerCount {
			unaffectedShare = load.phoneUnaffectedShare
			first := source.IntN(len(buckets) - 1)
			options.ConnectionLimit, interval, buckets = 4, phoneInterval, buckets[first:first+2]
		}
		if index%3 == 2 {
			options.PinConfig = func(newest *routing.Config) *routing.Config {
				return c.buckets[slices.IndexFunc(c.buckets, func(first *routing.Config) bool { return first.Name == newest.Name })]
			}
		}
		c.transports = append(c.transports, transport)
		dispatcher := dispatch.New(options)
		senders.Go(func() {
			for delay := source.drawUniform(interval); ; delay = time.Duration(source.ExpFloat64() * float64(interval)) {
				select {
				case <-ctx.Done():
					return
				case <-time.After(delay):
				}
				bucket, isWrite, key := pickValue(source, buckets...).Name, source.drawEvent(.15), fmt.Sprint("key", source.IntN(1000))
				if source.drawEvent(unaffectedShare) {
					senders.Go(func() { _, _ = dispatcher.Get(ctx, unaffected, key, dispatch.GetOptions{}) })
				} else {
					senders.Go(func() { c.measureOperation(dispatcher, bucket, key, isWrite) })
				}
			}
		})
	}
}

func (c *loadedCluster) measureOperation(dispatcher *dispatch.Dispatcher, bucket, key string, isWrite bool) {
	start := time.Now()
	var err error
	if body := []byte(key); isWrite {
		entry := dispatch.DescribeInlineBody(body)
		entry.Key = key
		_, err = dispatcher.Write(context.Background(), bucket, &entry, body, dispatch.WriteOptions{})
	} else if _, err = dispatcher.Get(context.Background(), bucket, key, dispatch.GetOptions{}); wire.GetCode(err) == wire.CodeNotFound {
		err = nil
	}
	assert.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = append(c.samples, latencySample{time.Since(start), isWrite})
}

// latencies are sorted.
type latencies []time.Duration

func (l latencies) getPercentile(percent int) time.Duration { return l[(len(l)-1)*percent/100] }

func (l latencies) String() string {
	return fmt.Sprintf("%.1f/%.1f/%.1f/%.1f", l.getPercentile(50).Seconds()*1e3, l.getPercentile(90).Seconds()*1e3, l.getPercentile(99).Seconds()*1e3, l.getPercentile(100).Seconds()*1e3)
}

// measurePhase returns the latencies of the operations that end while phase runs.
func (c *loadedCluster) measurePhase(name string, phase func()) (reads, writes latencies) {
	c.mutex.Lock()
	c.samples = nil
	c.mutex.Unlock()
	requestCount, messageCount, dialCount := c.requestCount.Load(), c.network.messageCount.Load(), c.countDials()
	phase()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slices.SortFunc(c.samples, func(left, right latencySample) int { return cmp.Compare(left.latency, right.latency) })
	for _, sample := range c.samples {
		if sample.isWrite {
			writes = append(writes, sample.latency)
		} else {
			reads = append(reads, sample.latency)
		}
	}
	c.t.Logf("%-8s p50/p90/p99/max in ms: reads %v, writes %v; %.3f attempts per request, %.2f calls per operation, %d dials", name, reads, writes,
		float64(c.requestCount.Load()-requestCount)/float64(len(reads)+2*len(writes)),
		float64(c.network.messageCount.Load()-messageCount)/float64(len(c.samples)), c.countDials()-dialCount)
	return reads, writes
}

func (c *loadedCluster) countDials() (count int) {
	for _, transport := range c.transports {
		transport.mutex.Lock()
		count += transport.dialCount
		transport.mutex.Unlock()
	}
	return count
}
