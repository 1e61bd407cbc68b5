package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// The second of bucketNames is hashed in the tests of splits.
var hashedBucket = bucketNames[1]

// maxSplitAttemptCount bounds the splits for one fault. A step can end between two polls, and operators abort splits.
const maxSplitAttemptCount = 20

// runOnSplitCluster runs test once per round. Partitions never merge, so each round has a cluster of its own.
func runOnSplitCluster(t *testing.T, test func(c *testCluster)) {
	for round := range *roundCount {
		t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			c := startClusterOf(t, getTestedBinary(), 7)
			c.maxMoveDelay = 6 * time.Second // A move of a partition excludes its split.
			// A split occupies six of the seven nodes, so the default limit would run few at a time.
			_, err := c.admin.UpdateLimits(t.Context(), adminapi.LimitsRequest{MovesPerNode: new(16)})
			require.NoError(t, err)
			test(c)
		})
	}
}

// runSplitLoad is runMixedLoad with the operations that span partitions. It then checks the record.
func (c *testCluster) runSplitLoad(l *load, disturb func(), expectedEvents ...string) {
	c.stores = append(c.stores, c.openPhone())
	var rootIDs []routing.PartitionID
	for _, name := range bucketNames {
		request := adminapi.CreateBucketRequest{Name: name}
		if name == hashedBucket {
			request.PartitionBy = adminapi.PartitionByHash
		}
		config, err := c.admin.CreateBucket(c.t.Context(), request)
		require.NoError(c.t, err)
		rootIDs = append(rootIDs, config.PartitionID)
	}
	for _, name := range bucketNames[1:] {
		c.addACLChanges(l, name)
	}
	for range 2 {
		c.addBucketCycles(l, c.createSplittingBucket)
		l.addLoop(200*time.Millisecond, func() { c.copyObject(c.drawGateway()) })
		l.addLoop(400*time.Millisecond, func() { // Up to ten generations.
			c.listObjects(pickRandom(c.stores), pickRandom(bucketNames), formatGeneration(c.getGeneration())[:4], pickRandom([]string{"", "/", "/1/"}))
		})
	}
	l.addLoop(2*time.Second, func() { c.moveRandomPartition(l.ctx) })
	c.runMixedLoad(l, rootIDs, disturb)
	c.waitUntil(c.checkChildrenResolved)
	for _, name := range bucketNames {
		c.waitUntil(func(ctx context.Context) error { return c.checkObjectCount(ctx, name) })
	}
	c.requirePromises(listMixedLoadEvents(append(expectedEvents, "split committed", "copy", "anonymous read allowed", "anonymous read denied")...)...)
}

func (c *testCluster) drawGateway() s3Store { return c.stores[2*rand.N(len(c.nodes))].(s3Store) }

// checkChildrenResolved returns an error while a node has a copy of a child that is neither in the directory nor discarded.
func (c *testCluster) checkChildrenResolved(ctx context.Context) error {
	configs, err := c.admin.ListConfigs(ctx, "")
	if err != nil {
		return err
	}
	for _, childID := range c.observer.childIDs {
		index := slices.IndexFunc(configs, func(config *routing.Config) bool { return config.PartitionID == childID })
		for _, node := range c.nodes {
			if index >= 0 && configs[index].FindSource(routing.NodeID(node.ID)) != nil {
				continue
			}
			if reply := c.inspectCopy(ctx, node.ID, childID); reply != nil && reply.HasData {
				return fmt.Errorf("%s keeps a copy under %s", node.ID, &reply.Config)
			}
		}
	}
	return nil
}

// checkObjectCount lists the whole bucket, and returns an error while a parent keeps objects of its child.
func (c *testCluster) checkObjectCount(ctx context.Context, name string) error {
	eTags := c.listObjects(c.stores[1], name, "", "")
	shown, err := c.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: name})
	if err == nil && (eTags == nil || shown.ObjectCount != int64(len(eTags))) {
		return fmt.Errorf("bucket %s counts %d objects, and lists %d", name, shown.ObjectCount, len(eTags))
	}
	return err
}

// createSplittingBucket creates a bucket, and starts to move the key of a bucket cycle to a child. That split races with
// the rest of the cycle, unless it ends first.
func (c *testCluster) createSplittingBucket(ctx context.Context, name string) outcome {
	request, point := adminapi.CreateBucketRequest{Name: name}, "k"
	if rand.N(2) == 0 {
		request.PartitionBy, point = adminapi.PartitionByHash, routing.FormatHash(1)
	}
	if _, err := c.admin.CreateBucket(ctx, request); err != nil {
		return outcomeUnknown
	}
	isSplit := make(chan bool, 1)
	go func() {
		_, err := c.admin.SplitBucket(ctx, adminapi.SplitRequest{Name: name, Key: point}, nil)
		isSplit <- err == nil
	}()
	if rand.N(2) == 0 {
		time.Sleep(rand.N(100 * time.Millisecond))
	} else if <-isSplit {
		c.countEvent("split in a bucket cycle")
	}
	return outcomeOK
}

// drawSplitPoint returns a point among the keys in use: a key, a common prefix, or the start of a listing.
func (c *testCluster) drawSplitPoint(bucket string) string {
	if bucket == hashedBucket {
		return routing.FormatHash(rand.Uint64())
	}
	key := drawKey(c.getGeneration() + rand.N(3))
	return key[:len(key)-rand.N(5)]
}

// waitForSplitBuckets returns after the load has run on at least two partitions of each bucket. Its timeout includes
// the minute for which the placer does not repeat an automatic split that an operator has aborted.
func (c *testCluster) waitForSplitBuckets() {
	for _, name := range bucketNames {
		require.NoError(c.t, clock.WaitUntil(c.t.Context(), waitTimeout+time.Minute, 100*time.Millisecond, func(ctx context.Context) error {
			configs, err := c.admin.ListConfigs(ctx, name)
			if err == nil && len(configs) < 2 {
				return fmt.Errorf("bucket %s has not split", name)
			}
			return err
		}))
	}
	time.Sleep(2 * generationLength)
}

func (c *testCluster) splitAtRandom(ctx context.Context, bucket string) {
	_ = c.runCommand(ctx, "bucket", "split", bucket, "--key", c.drawSplitPoint(bucket)) // Faults and aborts may fail it.
}

// findPartition returns the partition that covers routingKey, or nil after a failure.
func (c *testCluster) findPartition(ctx context.Context, bucket, routingKey string) *adminapi.Partition {
	shown, err := c.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: bucket, StartAt: routingKey, PartitionLimit: 1})
	if err != nil {
		return nil
	}
	return &shown.Partitions[0]
}

// moveRandomPartition moves one copy of a partition that is in use.
func (c *testCluster) moveRandomPartition(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	bucket := pickRandom(bucketNames)
	if partition := c.findPartition(ctx, bucket, c.drawSplitPoint(bucket)); partition != nil {
		_, _ = c.admin.MoveBucket(ctx, adminapi.MoveRequest{Name: bucket, From: pickRandom(partition.Sources).NodeID,
			Intervals: []routing.Interval{partition.GetInterval()}}) // The operators race.
	}
}

// splitFault is a fault of one source of the parent or of the child, at one step of a split. Without a fault it is an abort.
type splitFault struct {
	*fault
	step    routing.SplitStep
	isChild bool
}

func listSplitFaults() (listed []splitFault) {
	for _, step := range []routing.SplitStep{routing.SplitPending, routing.SplitJoint, routing.SplitCommitted} {
		listed = append(listed, splitFault{step: step})
		for index := range faults {
			if slices.Contains([]string{"kill", "pause", "reboot", "wipe"}, faults[index].name) {
				listed = append(listed, splitFault{&faults[index], step, false}, splitFault{&faults[index], step, true})
			}
		}
	}
	rand.Shuffle(len(listed), func(first, second int) { listed[first], listed[second] = listed[second], listed[first] })
	return listed
}

// waitForSplitStep returns the parent's first config in which the split at point has reached step or has ended, or nil.
func (c *testCluster) waitForSplitStep(ctx context.Context, parent *adminapi.Partition, point string, step routing.SplitStep) *routing.Config {
	for clock.Sleep(ctx, 200*time.Microsecond) == nil {
		reply := c.inspectCopy(ctx, string(pickRandom(parent.Sources).NodeID), parent.PartitionID)
		if reply == nil || reply.Config.Split == nil || reply.Config.Split.Point != point {
			continue
		}
		if config := &reply.Config; config.Split.Step >= step || config.Split.Step == routing.SplitNone {
			return config
		}
	}
	return nil
}

// injectSplitFault starts a split with transfers in progress, and injects the fault. It returns false if it missed the step,
// and an error if the split has not ended within waitTimeout.
func (c *testCluster) injectSplitFault(l *load, bucket string, injected splitFault) (isInjected bool, err error) {
	if injected.fault != nil && injected.isDiskLoss {
		c.waitForRecovery()
	}
	ctx, cancel := context.WithTimeout(l.ctx, waitTimeout)
	defer cancel()
	point := c.drawSplitPoint(bucket)
	parent := c.findPartition(ctx, bucket, point)
	if parent == nil || parent.Start == point {
		return false, nil
	}
	finishTransfers := c.startTransfers(bucket, routing.Interval{Start: point, End: parent.End, IsHashed: bucket == hashedBucket})
	splitEnded := make(chan struct{})
	watchContext, stopWatching := context.WithCancel(ctx)
	go func() {
		if _, err := c.admin.SplitBucket(ctx, adminapi.SplitRequest{Name: bucket, Key: point}, nil); err != nil { // An operator may abort it.
			c.t.Logf("at %v: %v", c.getTime(), err)
		}
		stopWatching()
		close(splitEnded)
	}()
	config := c.waitForSplitStep(watchContext, parent, point, injected.step)
	if isInjected = config != nil && config.Split.Step == injected.step; isInjected {
		c.injectAtStep(ctx, config, injected)
	}
	<-splitEnded
	l.workers.Go(finishTransfers)
	if ctx.Err() != nil {
		state, err := json.Marshal(c.findPartition(l.ctx, bucket, point))
		require.NoError(c.t, err)
		return isInjected, fmt.Errorf("the split of %s at %q has not ended after %v: %s", bucket, point, waitTimeout, state)
	}
	return isInjected, nil
}

// injectSplitFaults injects each of selected. It stops at the first split that times out.
func (c *testCluster) injectSplitFaults(l *load, selected []splitFault) error {
	for index, injected := range selected {
		for attempt := 1; ; attempt++ {
			if isInjected, err := c.injectSplitFault(l, bucketNames[index%len(bucketNames)], injected); err != nil {
				return err
			} else if isInjected {
				break
			}
			require.Less(c.t, attempt, maxSplitAttemptCount, "no split was observed at step %s", injected.step)
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

func (c *testCluster) injectAtStep(ctx context.Context, parent *routing.Config, injected splitFault) {
	if injected.fault == nil {
		_, err := c.admin.AbortMove(ctx, parent.Name)
		c.t.Logf("at %v: abort in %s: %v", c.getTime(), parent, err)
		return
	}
	sources := parent.Sources
	if child := parent.GetCarriedChild(); injected.isChild && child != nil {
		sources = child.Sources
	} else if injected.isChild {
		sources = parent.Split.Sources
	}
	node := c.getNode(string(sources[rand.N(2)*rand.N(len(sources))].NodeID)) // The first source drives the step.
	require.NoError(c.t, injected.begin(c, node))
	c.t.Logf("at %v: %s %s in %s", c.getTime(), injected.name, node.ID, parent)
	c.countEvent("fault at step " + injected.step.String())
	time.Sleep(rand.N(pickRandom([]time.Duration{300 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second})))
	require.NoError(c.t, injected.end(c.Cluster, node.ID))
}

// Each round injects a random third of the faults, and three rounds inject all.
func TestPromisesHoldWithFaultsAtEachStepOfSplit(t *testing.T) {
	var remaining [][]splitFault
	runOnSplitCluster(t, func(c *testCluster) {
		if len(remaining) == 0 {
			listed := listSplitFaults()
			remaining = slices.Collect(slices.Chunk(listed, len(listed)/3))
		}
		l, selected := newLoad(c.t), remaining[0]
		remaining = remaining[1:]
		var timeoutErr error
		c.runSplitLoad(l, func() { timeoutErr = c.injectSplitFaults(l, selected) },
			"multipart upload across a split", "streamed put across a split", "download across a split", "split in a bucket cycle")
		knownbug.AllowFailure(c.t, "A requested split can take over a minute on saturated nodes", func(t require.TestingT) { require.NoError(t, timeoutErr) })
	})
}

// The limits are low enough for the placer to split by size and by load. No operator splits the first bucket.
func TestPromisesHoldWhileBucketsSplitUnderFaults(t *testing.T) {
	runOnSplitCluster(t, func(c *testCluster) {
		_, err := c.admin.UpdateLimits(c.t.Context(), adminapi.LimitsRequest{SplitObjects: new(int64(100)), SplitBytes: new(int64(4 << 20)), SplitLoad: new(int64(200))})
		require.NoError(c.t, err)
		l := newLoad(c.t)
		for _, bucket := range bucketNames[1:] {
			l.addLoop(time.Second, func() { c.splitAtRandom(l.ctx, bucket) })
		}
		c.runSplitLoad(l, func() {
			c.injectFaults()
			c.waitForSplitBuckets()
		})
	})
}
