package acceptance

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

var (
	bucketCount  = flag.Int("buckets", 20_000, "buckets in TestManyBucketsRestartAndRecover")
	idleDuration = flag.Duration("idle", 0, "how long TestManyBucketsRestartAndRecover measures the idle CPU use")
)

func formatBucketName(index int) string { return fmt.Sprintf("bucket-%05d", index) }

// TestManyBucketsRestartAndRecover checks that every bucket serves after a crash and after a reboot of all nodes. With
// -v it prints the times and, with -idle, the CPU use of each idle node.
func TestManyBucketsRestartAndRecover(t *testing.T) {
	c := startCluster(t)
	client := c.newClient("", dispatch.Options{Timeout: waitTimeout})
	runOnEachBucket := func(description string, start time.Time, run func(*recordingClient) error) {
		c.runConcurrently(*bucketCount, func(index int) error { return run(&recordingClient{client.Dispatcher, c, formatBucketName(index)}) })
		t.Logf("%s: %d buckets in %s", description, *bucketCount, time.Since(start))
	}
	runOnEachBucket("created and written", time.Now(), func(bucket *recordingClient) error {
		if _, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: bucket.bucket}); err != nil {
			return err
		}
		return bucket.putKey("clip")
	})
	readClip := func(bucket *recordingClient) error {
		_, err := bucket.Get(c.ctx, bucket.bucket, "clip", dispatch.GetOptions{})
		return err
	}

	c.applyToNodes(c.KillNode, 1, 2, 3, 4, 5, 6)
	start := time.Now()
	c.applyToNodes(c.StartNode, 1, 2, 3, 4, 5, 6)
	runOnEachBucket("restarted and read", start, readClip)
	if *idleDuration > 0 {
		time.Sleep(*idleDuration)
		before := c.readCPUSeconds()
		time.Sleep(*idleDuration)
		for index, after := range c.readCPUSeconds() {
			t.Logf("node-%d idle: %.2f%% of a core", index+1, 100*(after-before[index])/idleDuration.Seconds())
		}
	}

	c.applyToNodes(c.RebootNode, 1, 2, 3, 4, 5, 6)
	start = time.Now()
	c.applyToNodes(c.StartNode, 1, 2, 3, 4, 5, 6)
	runOnEachBucket("rebooted and read", start, readClip)
	require.Equal(t, *bucketCount, c.waitForHealth(adminapi.HealthOK).BucketCount)
}

func (c *testCluster) readCPUSeconds() (seconds []float64) {
	for _, node := range c.GetFile().Nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(c.t, err)
		stat, err := process.Stat()
		require.NoError(c.t, err)
		seconds = append(seconds, stat.CPUTime())
	}
	return seconds
}
