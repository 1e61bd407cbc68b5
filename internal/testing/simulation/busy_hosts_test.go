package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var (
	busySeed = flag.Uint64("busy-seed", 0, "run TestReportBusyHostLatencies with this `seed`")
	busyRate = flag.Int("busy-rate", 295, "`operations` a second and node in TestReportBusyHostLatencies")
)

const (
	// messageCost is the CPU time of a message on its sender, and again on its receiver. It keeps a node about half busy at the main job's rate.
	messageCost = 165 * time.Microsecond
	// meanStall is the mean time for which a host takes the core. Its share changes every stealPeriod.
	meanStall   = 15 * time.Millisecond
	stealPeriod = 3 * time.Second
)

// stealPercents are the quantiles of the 270 servers of journal/measurements/time-table.md.
var stealPercents = []float64{3, 4, 5, 5, 6, 7, 8, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 19, 22, 25, 30, 36, 44, 55}

// busyCore is the only core of a machine. It handles messages in order, except while its host stalls it.
type busyCore struct {
	random    random
	meanSteal float64

	mutex                     sync.Mutex
	steal                     float64
	idleAt, stallAt, resumeAt time.Time
	stealDrawnAt, sampledAt   time.Time
	usedTime, sampledUsedTime time.Duration
	messageCount              int
}

func (c *busyCore) drawStall() {
	if c.resumeAt.Sub(c.stealDrawnAt) > stealPeriod {
		c.steal, c.stealDrawnAt = c.meanSteal*(0.7+0.6*c.random.Float64()), c.resumeAt
	}
	c.stallAt = c.resumeAt.Add(time.Duration(c.random.ExpFloat64() * float64(meanStall) * (1 - c.steal) / c.steal))
	c.resumeAt = c.stallAt.Add(time.Duration(c.random.ExpFloat64() * float64(meanStall)))
}

// handleMessage returns when the core has handled a message that is ready now.
func (c *busyCore) handleMessage() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := time.Now()
	if c.idleAt.After(start) {
		start = c.idleAt
	}
	for c.resumeAt.Before(start) {
		c.drawStall()
	}
	if c.idleAt = start.Add(messageCost); c.stallAt.Before(start) {
		c.idleAt = c.resumeAt.Add(messageCost)
	}
	c.usedTime, c.messageCount = c.usedTime+c.idleAt.Sub(start), c.messageCount+1
	return c.idleAt
}

// takeSample covers the time since the last call.
func (c *busyCore) takeSample() cpuusage.Sample {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	used := c.usedTime - max(time.Until(c.idleAt), 0)
	sample := cpuusage.Sample{Duration: time.Since(c.sampledAt), Steal: c.steal}
	sample.Total = min(float64(used-c.sampledUsedTime)/float64(sample.Duration), 1)
	c.sampledAt, c.sampledUsedTime = time.Now(), used
	return sample
}

// busyCluster has the main job's load per node, and the rate of requests from each client to each node of a cluster of 900.
type busyCluster struct {
	*loadedCluster
	cores map[string]*busyCore
	// victim is the node of the current event. No S3 client uses it.
	victim   atomic.Pointer[string]
	failures atomic.Int64
	groups   map[string]*latencies
}

func (c *busyCluster) createBuckets() {
	const bucketsPerNode = 8
	for index := range bucketsPerNode * len(c.names) {
		first := index % len(c.names)
		names := []string{c.names[first], c.names[first/3*3+(first+1)%3], c.names[(first/3*3+3+c.random.IntN(len(c.names)-3))%len(c.names)]}
		destinations := c.listDestinations(names)
		for position, name := range names {
			destinations[position].Cell = getCell(name)
		}
		config, err := c.runConfigCommand("g", func(ctx context.Context, running *node.Node) (*routing.Config, error) {
			return running.Directory.CreateBucketOnce(ctx, directory.Creation{Name: fmt.Sprint("bucket", index), RequestID: routing.DrawID[uint64](), Destinations: destinations})
		})
		require.NoError(c.t, err)
		c.buckets = append(c.buckets, config)
	}
}

func (c *busyCluster) startClient(ctx context.Context, senders *sync.WaitGroup, kind string, interval time.Duration, buckets []*routing.Config, getDispatcher func() (*dispatch.Dispatcher, *busyCore)) {
	source := c.random.deriveStream()
	senders.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Duration(source.ExpFloat64() * float64(interval))):
			}
			bucket, isWrite, key := pickValue(source, buckets...), source.drawEvent(.06), fmt.Sprint("key", source.IntN(1e6))
			senders.Go(func() {
				start := time.Now()
				dispatcher, gateway := getDispatcher()
				if gateway != nil {
					time.Sleep(time.Millisecond)
					time.Sleep(time.Until(gateway.handleMessage()))
				}
				var err error
				if body := []byte(key); isWrite {
					entry := dispatch.DescribeInlineBody(body)
					entry.Key = key
					_, err = dispatcher.Write(context.Background(), bucket.Name, &entry, body, dispatch.WriteOptions{})
				} else if _, err = dispatcher.Get(context.Background(), bucket.Name, key, dispatch.GetOptions{}); wire.GetCode(err) == wire.CodeNotFound {
					err = nil
				}
				if gateway != nil {
					time.Sleep(time.Until(gateway.handleMessage()) + time.Millisecond)
				}
				if err != nil {
					c.failures.Add(1)
				}
				operation := "read"
				if isWrite {
					operation = "write"
				}
				names := []string{"all " + operation, kind}
				if bucket.FindSource(routing.NodeID(*c.victim.Load())) != nil {
					names = append(names, "affected "+operation)
				}
				c.mutex.Lock()
				defer c.mutex.Unlock()
				for _, name := range names {
					if c.groups[name] == nil {
						c.groups[name] = new(latencies)
					}
					*c.groups[name] = append(*c.groups[name], time.Since(start))
				}
			})
		}
	})
}

func (c *busyCluster) createNativeClient(connectionLimit int, buckets []*routing.Config) func() (*dispatch.Dispatcher, *busyCore) {
	transport := &dialingTransport{connections: map[string]*dialedConnection{},
		endpoint: &endpoint{network: c.network, name: fmt.Sprint("client", len(c.transports)), principal: rpc.Principal{AccessKey: accessKeyID}}}
	c.transports = append(c.transports, transport)
	dispatcher := dispatch.New(dispatch.Options{Transport: transport, Seeds: c.names, ConnectionLimit: connectionLimit,
		OnAttempt: func(dispatch.Attempt) { c.requestCount.Add(1) }})
	for _, bucket := range buckets {
		dispatcher.AdvanceConfig(bucket)
	}
	addresses := c.names
	if connectionLimit > 0 {
		addresses = []string{pickValue(c.random, c.names...)}
	}
	transport.roundTrip = 2 * time.Millisecond
	for _, address := range addresses {
		transport.connections[address] = &dialedConnection{make(chan struct{}), make(chan struct{})}
		close(transport.connections[address].established)
	}
	return func() (*dispatch.Dispatcher, *busyCore) { return dispatcher, nil }
}

func (c *busyCluster) startClients(ctx context.Context, senders *sync.WaitGroup) {
	const appServerCount, phoneInterval = 1000, 1340 * time.Millisecond
	rate := float64(*busyRate * len(c.names))
	for range appServerCount {
		c.startClient(ctx, senders, "app", time.Duration(appServerCount/(.7*rate)*1e9), c.buckets, c.createNativeClient(0, c.buckets))
	}
	for range int(.2 * rate * phoneInterval.Seconds()) {
		buckets := []*routing.Config{pickValue(c.random, c.buckets...), pickValue(c.random, c.buckets...), pickValue(c.random, c.buckets...)}
		c.startClient(ctx, senders, "phone", phoneInterval, buckets, c.createNativeClient(4, buckets))
	}
	c.startClient(ctx, senders, "s3", time.Duration(1e9/(.1*rate)), c.buckets, func() (*dispatch.Dispatcher, *busyCore) {
		for {
			if name := pickValue(c.random, c.names...); name != *c.victim.Load() {
				return c.getMachine(name).getNode().Dispatcher, c.cores[name]
			}
		}
	})
}

func (c *busyCluster) reportPhase(name string, duration time.Duration) {
	c.mutex.Lock()
	clear(c.groups)
	c.mutex.Unlock()
	counts := map[string]int{}
	for name, core := range c.cores {
		counts[name] = core.messageCount
	}
	requestCount, dialCount, failureCount := c.requestCount.Load(), c.countDials(), c.failures.Load()
	time.Sleep(duration)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	text := ""
	for _, group := range []string{"all read", "all write", "affected read", "affected write", "app", "phone", "s3"} {
		sorted := *c.groups[group]
		slices.Sort(sorted)
		text += fmt.Sprintf(" %s %d/%d/%d", group, sorted.getPercentile(50).Milliseconds(), sorted.getPercentile(99).Milliseconds(), sorted.getPercentile(100).Milliseconds())
	}
	busy, total := "", 0.0
	for _, name := range c.names {
		share := 100 * float64(c.cores[name].messageCount-counts[name]) * messageCost.Seconds() / duration.Seconds()
		busy, total = busy+fmt.Sprintf(" %.0f+%.0f", share, 100*c.cores[name].meanSteal), total+share
	}
	c.t.Logf("RESULT %s:%s attempts %.3f dials %d failures %d busy %.1f", name, text,
		float64(c.requestCount.Load()-requestCount)/float64(len(*c.groups["app"])+len(*c.groups["phone"])), c.countDials()-dialCount, c.failures.Load()-failureCount, total/float64(len(c.names)))
	c.t.Log("BUSY", busy)
}

// TestReportBusyHostLatencies logs the tables of journal/designs/busy-hosts.md.
func TestReportBusyHostLatencies(t *testing.T) {
	if *busySeed == 0 {
		t.Skip("needs -busy-seed")
	}
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		c := &busyCluster{loadedCluster: &loadedCluster{scenario: &scenario{t: t, cluster: newCluster(*busySeed, len(stealPercents), node.Timing{})}},
			cores: map[string]*busyCore{}, groups: map[string]*latencies{}}
		setCluster(c.cluster)
		for index, rank := range c.random.Perm(len(c.names)) {
			now := time.Now()
			core := &busyCore{random: c.random.deriveStream(), meanSteal: stealPercents[rank] / 100, resumeAt: now, stallAt: now, sampledAt: now}
			c.cores[c.names[index]], c.machines[index].sampleCPU, c.machines[index].scrubInterval = core, core.takeSample, time.Hour
		}
		var isBusy atomic.Bool
		c.network.onDelivery = func(m *message) {
			if core := c.cores[m.to]; core != nil && isBusy.Load() {
				time.Sleep(time.Until(core.handleMessage()))
			}
		}
		c.network.getPathDelay = func(m *message) time.Duration {
			if core := c.cores[m.from]; core != nil && isBusy.Load() {
				return time.Until(core.handleMessage()) + 700*time.Microsecond
			}
			return 700 * time.Microsecond
		}
		require.NoError(t, c.createSystemBucket([]string{"b", "d", "g"}))
		c.createBuckets()
		c.waitForCheck(c.checkSessionsOpen)
		time.Sleep(10 * time.Second)
		for _, host := range c.machines {
			host.diskFaults.syncLatency.Store(int64(3 * time.Millisecond))
			host.process.Load().endpoint.beforeSend = nil
		}
		isBusy.Store(true)
		c.victim.Store(new("m"))
		ctx, stopLoad := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		defer senders.Wait()
		defer stopLoad()
		c.startClients(ctx, &senders)
		time.Sleep(12 * time.Second)
		c.reportPhase("none", 9*time.Second)
		defer c.network.holdMessages(matchCrossing("m")).releaseMessages()
		c.reportPhase("silent", 12*time.Second)
	})
}
