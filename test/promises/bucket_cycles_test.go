package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const concurrentCycleCount = 16

// With this many cycles some bucket is always sealed or half created, so they pause while a disk loss waits for every
// bucket to be healthy. A bucket that stays sealed fails that wait. They run again when the disk is lost.
func TestConcurrentBucketCyclesUnderFaults(t *testing.T) {
	c := startCluster(t)
	c.stores = append(c.stores, c.openPhone())
	c.createBuckets()
	l := newLoad(t)
	for range concurrentCycleCount {
		c.addBucketCycles(l, c.createBucket)
	}
	l.addLoop(400*time.Millisecond, func() { c.runRandomMove(l.ctx) })
	c.injectFaultRounds()
	l.stop()
	c.requirePromises("bucket cycle", "deletion before a racing put")
}

// addBucketCycles adds a loop of bucket cycles, which turns to a new name after an outcome that is not definite.
func (c *testCluster) addBucketCycles(l *load, createBucket func(context.Context, string) outcome) {
	bucket := drawCycleName()
	l.addLoop(20*time.Millisecond, func() {
		c.healthWait.RLock()
		isComplete := c.runBucketCycle(bucket, createBucket)
		c.healthWait.RUnlock()
		if isComplete {
			c.countEvent("bucket cycle")
		} else {
			bucket = drawCycleName()
			time.Sleep(rand.N(300 * time.Millisecond))
		}
	})
}

func drawCycleName() string { return fmt.Sprintf("cycle-%x", rand.Uint64()) }
