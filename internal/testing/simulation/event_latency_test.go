package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var eventScale = flag.Int("event-scale", 0, "run TestReportEventLatencies with this `multiple` of 200 operations a second")

// silenceNode holds the messages of node a for duration.
func (c *loadedCluster) silenceNode(duration time.Duration) {
	defer c.network.holdMessages(matchCrossing("a")).releaseMessages()
	time.Sleep(duration)
}

// killNode stops node b, which resets its connections.
func (c *loadedCluster) killNode() {
	killed := c.getMachine("b").process.Load()
	c.getMachine("b").crashProcess()
	killed.endpoint.resetCalls()
}

// moveBuckets moves the copies of four buckets from a to d.
func (c *loadedCluster) moveBuckets() {
	for _, bucket := range c.buckets[:4] {
		_, err := c.startMove("g", bucket.PartitionID, "a", "d", 0)
		require.NoError(c.t, err)
		c.waitForConfig(bucket.PartitionID, func(config *routing.Config) bool { return config.FindSource("a") == nil })
	}
}

// splitBuckets splits the other two buckets.
func (c *loadedCluster) splitBuckets() {
	for _, bucket := range c.buckets[4:6] {
		_, err := c.startSplit("g", bucket.PartitionID, "key5", []string{"g", "b", "c"})
		require.NoError(c.t, err)
		c.waitForConfig(bucket.PartitionID, func(config *routing.Config) bool { return !config.Interval.IsWhole() })
	}
}

func (c *loadedCluster) waitForConfig(partitionID routing.PartitionID, isExpected func(*routing.Config) bool) {
	c.partitionID = partitionID
	c.waitForCondition("the config has changed", func() bool { return isExpected(c.getConfig()) })
}

// runEvents passes the latencies during each event and in the next 2 s to check.
func (c *loadedCluster) runEvents(warmUp, silence time.Duration, check func(event string, reads, writes latencies)) {
	time.Sleep(warmUp)
	for _, event := range []struct {
		name string
		run  func()
	}{
		{"none", func() { time.Sleep(warmUp / 2) }}, {"silent", func() { c.silenceNode(silence) }},
		{"move", c.moveBuckets}, {"split", c.splitBuckets}, {"killed", c.killNode},
	} {
		reads, writes := c.measurePhase(event.name, func() {
			event.run()
			time.Sleep(2 * time.Second)
		})
		check(event.name, reads, writes)
	}
}

// requireBelow allows one request five times limit. A client may dial the silent node before any other knows of the silence.
func (c *loadedCluster) requireBelow(sorted latencies, limit time.Duration, kind, event string) {
	require.Less(c.t, sorted[len(sorted)-2], limit, "second slowest %s, event %s", kind, event)
	require.Less(c.t, sorted[len(sorted)-1], 5*limit, "slowest %s, event %s", kind, event)
}

// The durations are virtual, so they do not depend on the machine. The silence outlasts every timeout, so the records of the silent node expire.
func TestEventsStallNoRequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		hardware
		maxRead, maxWrite time.Duration
	}{
		"one machine":      {hardware{}, 50 * time.Millisecond, 50 * time.Millisecond},
		"2 ms round trip":  {hardware{linkDelay: time.Millisecond, syncLatency: time.Millisecond}, 100 * time.Millisecond, 100 * time.Millisecond},
		"20 ms round trip": {hardware{linkDelay: 10 * time.Millisecond}, 700 * time.Millisecond, 700 * time.Millisecond},
		"slow disk":        {hardware{syncLatency: 40 * time.Millisecond}, 250 * time.Millisecond, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, testCase.hardware, createLoad(1), func(c *loadedCluster) {
				c.runEvents(4*time.Second, 6*time.Second, func(event string, reads, writes latencies) {
					c.requireBelow(reads, testCase.maxRead, "read", event)
					c.requireBelow(writes, testCase.maxWrite, "write", event)
				})
			})
		})
	}
}

// createSparseLoad has app servers that send one request in 2 s to the buckets of node a, as each does in a cluster of 900 nodes.
// A phone sends a third of its requests there.
func createSparseLoad(appServerCount int) eventLoad {
	return eventLoad{appServerCount: appServerCount, phoneCount: appServerCount * 6 / 10, appServerInterval: 40 * time.Millisecond,
		appServerUnaffectedShare: .98, phoneUnaffectedShare: 2.0 / 3}
}

// Nodes f, g and h are no cellmates of a. They learn of its silence from the replies to what they forward.
func TestClientOfOtherBucketsLearnsOfASilentNode(t *testing.T) {
	runLoadedCluster(t, hardware{linkDelay: time.Millisecond}, createLoad(1), func(c *loadedCluster) {
		client := c.newClient(dispatch.Options{}, false)
		client.dispatcher.AdvanceConfig(c.buckets[6])
		listSilentNodes := func() (addresses []string) {
			for _, name := range []string{"f", "g", "h"} {
				_, err := c.getMachine(name).getNode().Dispatcher.Get(c.t.Context(), c.buckets[1].Name, "absent", dispatch.GetOptions{})
				require.Equal(c.t, wire.CodeNotFound, wire.GetCode(err))
			}
			_, err := client.dispatcher.Get(c.t.Context(), c.buckets[6].Name, "absent", dispatch.GetOptions{})
			require.Equal(c.t, wire.CodeNotFound, wire.GetCode(err))
			for _, report := range client.dispatcher.ListSilentNodes(time.Now()) {
				addresses = append(addresses, report.Address)
			}
			return addresses
		}
		time.Sleep(2 * time.Second)
		require.Empty(c.t, listSilentNodes())
		silence := c.network.holdMessages(matchCrossing("a"))
		c.waitForCondition("a is reported", func() bool { return slices.Equal(listSilentNodes(), []string{"a"}) })
		time.Sleep(5 * time.Second)
		require.Equal(c.t, []string{"a"}, listSilentNodes())
		silence.releaseMessages()
		c.waitForCondition("the report has expired", func() bool { return len(listSilentNodes()) == 0 })
	})
}

// TestReportEventLatencies logs the tables of journal/designs/peer-health.md.
func TestReportEventLatencies(t *testing.T) {
	if *eventScale == 0 {
		t.Skip("needs -event-scale")
	}
	quiet := hardware{linkDelay: time.Millisecond, meanQueuing: 1500 * time.Microsecond, syncLatency: 2 * time.Millisecond}
	contended := quiet
	contended.stallInterval, contended.stallDuration = 200*time.Millisecond, 15*time.Millisecond
	t.Run("sparse", func(t *testing.T) {
		runLoadedCluster(t, quiet, createSparseLoad(10**eventScale), func(c *loadedCluster) {
			time.Sleep(30 * time.Second)
			c.measurePhase("none", func() { time.Sleep(30 * time.Second) })
			c.measurePhase("silent", func() { c.silenceNode(time.Minute) })
		})
	})
	for name, delays := range map[string]hardware{"local": {}, "quiet": quiet, "contended": contended,
		"distant": {linkDelay: 10 * time.Millisecond, meanQueuing: 500 * time.Microsecond}, "slow-disk": {syncLatency: 40 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, delays, createLoad(*eventScale), func(c *loadedCluster) {
				c.runEvents(24*time.Second, 24*time.Second, func(string, latencies, latencies) {})
			})
		})
	}
}
