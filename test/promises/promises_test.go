package promises

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

var roundCount = flag.Int("rounds", 1, "how often a test injects each fault; a round takes about 20 s")

// load is a set of loops that end together.
type load struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

func newLoad(t *testing.T) *load {
	l := new(load)
	l.ctx, l.cancel = context.WithCancel(t.Context())
	t.Cleanup(l.stop)
	return l
}

// addLoop repeats step, with a random delay of up to maxDelay before each call.
func (l *load) addLoop(maxDelay time.Duration, step func()) {
	l.workers.Go(func() {
		for clock.Sleep(l.ctx, rand.N(maxDelay)) == nil {
			step()
		}
	})
}

func (l *load) stop() {
	l.cancel()
	l.workers.Wait()
}

func (c *testCluster) createBuckets() (partitionIDs []routing.PartitionID) {
	for _, name := range bucketNames {
		config, err := c.admin.CreateBucket(c.t.Context(), adminapi.CreateBucketRequest{Name: name})
		require.NoError(c.t, err)
		partitionIDs = append(partitionIDs, config.PartitionID)
	}
	return partitionIDs
}

// requirePromises waits until the copies match, reads every key back, and checks the record.
func (c *testCluster) requirePromises(expectedEvents ...string) {
	healedAt := time.Now()
	c.waitUntil(func(ctx context.Context) error {
		err := c.checkHealth(ctx, adminapi.HealthOK)
		for index := 0; index < len(bucketNames) && err == nil; index++ {
			err = c.runCommand(ctx, "bucket", "verify", bucketNames[index])
		}
		return err
	})
	c.t.Logf("the copies match %v after the load ended", time.Since(healedAt))
	for _, name := range slices.Collect(maps.Keys(c.operations)) {
		c.waitUntil(func(context.Context) error {
			if c.readObject(pickRandom(c.stores), name) == "" {
				return fmt.Errorf("%v cannot be read back", name)
			}
			return nil
		})
	}
	c.mutex.Lock() // An attempt that has lost to a hedge may still count an event.
	defer c.mutex.Unlock()
	c.t.Logf("%d keys; %v", len(c.operations), c.counts)
	violations := c.checkHistory()
	require.Empty(c.t, violations[:min(len(violations), 5)], "%d violations", len(violations))
	for _, event := range expectedEvents {
		require.Positive(c.t, c.counts[event], "the run had no %s", event)
	}
}

// runMixedLoad adds every kind of operation, stale clients and moves to l, and stops l when disturb returns.
func (c *testCluster) runMixedLoad(l *load, partitionIDs []routing.PartitionID, disturb func()) {
	partitionIDs = append(partitionIDs, routing.SystemBucketID)
	for _, user := range c.stores {
		l.addLoop(3*c.delayUnit, func() { c.runRandomOperation(user) })
		l.addLoop(3*c.delayUnit, func() { c.runRandomOperation(user) })
		l.addLoop(2*c.delayUnit, func() { c.readObject(user, hotCounter) })
	}
	l.addLoop(c.delayUnit, func() { c.incrementCounter(c.stores[1], hotCounter, value{size: minValueSize}) })
	for index := range 12 {
		// Between two operations of such a client, its configs fall many versions behind.
		stale := c.openNative(fmt.Sprint("stale-", index), func(*client.Options) {})
		l.addLoop(3*time.Second, func() { c.runRandomOperation(stale) })
	}
	for range 2 {
		l.addLoop(c.maxMoveDelay, func() { c.runRandomMove(l.ctx) })
		l.addLoop(300*time.Millisecond, func() { c.runBucketCycles(l.ctx, drawCycleName()) })
	}
	for _, node := range c.nodes {
		for _, partitionID := range partitionIDs {
			c.watchCopies(l, node.ID, func() routing.PartitionID { return partitionID })
		}
		c.watchCopies(l, node.ID, c.observer.drawChildID)
	}
	disturb()
	l.stop()
	c.checkOwners()
	c.countTransfers()
}

// listMixedLoadEvents returns the events that a run of runMixedLoad must have had, and others.
func listMixedLoadEvents(others ...string) []string {
	return append(others, "put ok", "delete ok", "listing", "counter increment", "move committed", "bucket cycle")
}

func (c *testCluster) injectFaultRounds() {
	for range *roundCount {
		c.injectFaults()
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	c := startCluster(t)
	c.runMixedLoad(newLoad(t), c.createBuckets(), c.injectFaultRounds)
	c.requirePromises(listMixedLoadEvents()...)
}

// A node's cache serves the S3 gateways and the forwarded reads in any case. Whether the sources also name cache nodes
// depends on the speed of the machine, so the test only counts those hints.
func TestHotKeyIsLinearizable(t *testing.T) {
	c := startCluster(t)
	c.createBuckets()
	l := newLoad(t)
	for _, user := range c.stores {
		l.addLoop(5*time.Millisecond, func() { c.readObject(user, hotCounter) })
	}
	// These readers cost little in this process, so that they can saturate the sources.
	saturator := dispatch.New(dispatch.Options{Transport: c.pool, Seeds: c.GetFile().ListAddresses(), OnAttempt: c.countCacheNodeAnswer})
	for range 768 {
		l.addLoop(1, func() { c.readETag(l.ctx, saturator, hotCounter) })
	}
	l.addLoop(10*time.Millisecond, func() { c.incrementCounter(pickRandom(c.stores), hotCounter, value{size: 1000}) })
	time.Sleep(2 * time.Second)
	l.addLoop(200*time.Millisecond, func() { c.runRandomMove(l.ctx) })
	for range 2 * *roundCount {
		paused := pickRandom(c.nodes).ID
		require.NoError(t, c.PauseNode(paused))
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, c.ResumeNode(paused))
		time.Sleep(time.Second)
	}
	l.stop()
	c.requirePromises("get ok", "counter increment")
}

func TestOneCopyAcceptsNoWrite(t *testing.T) {
	c := startCluster(t)
	c.createBuckets()
	name := objectName{bucketNames[0], "key"}
	require.Equal(t, outcomeOK, c.writeObject(c.stores[0], name, value{size: minValueSize}, ""))
	eTag := c.readObject(c.stores[0], name)
	shown, err := c.admin.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: name.bucket})
	require.NoError(t, err)
	require.NoError(t, c.KillNode(string(shown.Sources[0].NodeID)))
	require.NoError(t, c.PauseNode(string(shown.Sources[1].NodeID)))
	var writers sync.WaitGroup
	for _, writer := range c.stores {
		writers.Go(func() {
			// The paused node's own gateway sends no answer at all. Its put must not be stored either.
			isSilent := writer.getName() == "s3-"+string(shown.Sources[1].NodeID)
			if result := c.writeObject(writer, name, value{size: minValueSize}, ""); result != outcomeRefused && (!isSilent || result != outcomeUnknown) {
				c.addViolation("a put through %s returned %q with one copy reachable", writer.getName(), result)
			}
		})
	}
	writers.Wait()
	require.NoError(t, c.ResumeNode(string(shown.Sources[1].NodeID)))
	require.NoError(t, c.StartNode(string(shown.Sources[0].NodeID)))
	c.requirePromises("put refused")
	require.Equal(t, eTag, c.readObject(c.stores[0], name), "a put without a quorum was stored")
}
