package watch

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
)

const (
	uploadRate  = 5000
	uploadCount = 10 * uploadRate
	uploadSize  = 1000
)

// timeline holds the times of an open-loop run, by the index of the upload, which is its key.
type timeline struct {
	start                      time.Time
	acknowledgedAt, reportedAt [uploadCount]atomic.Int64 // Nanoseconds since start.
	eventCount, distinctCount  atomic.Int64
}

func (l *timeline) recordEvent(key string) {
	index, _ := strconv.Atoi(key)
	if l.eventCount.Add(1); l.reportedAt[index].CompareAndSwap(0, int64(time.Since(l.start))) {
		l.distinctCount.Add(1)
	}
}

// runUploads reports the latency of the uploads, from their intended times.
func (c *testCluster) runUploads(b *testing.B, l *timeline) {
	var uploads sync.WaitGroup
	body, latencies, start := make([]byte, uploadSize), make([]time.Duration, uploadCount), time.Now()
	for index := range uploadCount {
		dueAt := start.Add(time.Duration(index) * time.Second / uploadRate)
		time.Sleep(time.Until(dueAt))
		uploads.Go(func() {
			_, err := c.store.Put(c.ctx, bucket, strconv.Itoa(index), bytes.NewReader(body), nil)
			assert.NoError(b, err)
			l.acknowledgedAt[index].Store(int64(time.Since(l.start)))
			latencies[index] = time.Since(dueAt)
		})
	}
	uploads.Wait()
	reportPercentiles(b, "put", latencies)
}

// reportEventLatency reports the time from each acknowledgement to its first event.
func (c *testCluster) reportEventLatency(b *testing.B, l *timeline) {
	c.waitForCheck(func() error {
		if count := l.distinctCount.Load(); count < uploadCount {
			return fmt.Errorf("%d of %d uploads have been reported", count, uploadCount)
		}
		return nil
	})
	latencies := make([]time.Duration, uploadCount)
	for index := range latencies {
		latencies[index] = time.Duration(l.reportedAt[index].Load() - l.acknowledgedAt[index].Load())
	}
	reportPercentiles(b, "event", latencies)
	b.ReportMetric(float64(l.eventCount.Load()-uploadCount), "repeats")
}

func reportPercentiles(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

// Each benchmark is one run on a new cluster: use -benchtime 1x.
func BenchmarkUnwatchedUploads(b *testing.B) {
	startCluster(b, 3).runUploads(b, &timeline{start: time.Now()})
}

func BenchmarkWatchedUploads(b *testing.B) {
	c, l := startCluster(b, 3), &timeline{start: time.Now()}
	store := c.openClient(c.File.AccessKey, c.File.SecretKey)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		for batch, err := range store.Watch(ctx, bucket, &client.WatchOptions{IsFromBeginning: true}) {
			if err != nil { // reportEventLatency misses the events, unless the run has ended.
				return
			}
			for _, event := range batch.Events {
				l.recordEvent(event.Key)
			}
		}
	}()
	c.runUploads(b, l)
	c.reportEventLatency(b, l)

	start := time.Now()
	events, _, err := c.catchUp(store, bucket, client.WatchOptions{IsFromBeginning: true})
	require.NoError(b, err)
	require.Len(b, events, uploadCount)
	b.ReportMetric(uploadCount/time.Since(start).Seconds(), "replayed/s")
}

// startWebhook returns once the receiver has had a first event.
func (c *testCluster) startWebhook(l *timeline) *receiver {
	const probeKey = "probe"
	hasStarted := make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(hasStarted) })
	r := c.startReceiver("benchmark", func(record *notification.Event) {
		if key := record.S3.Object.Key; key == probeKey {
			reportStart()
		} else {
			l.recordEvent(key)
		}
	})
	require.NoError(c, c.putRules(c.openS3Client(c.File.AccessKey, c.File.SecretKey), bucket, r.createRule("all", allCreations)))
	c.putObject(probeKey)
	select {
	case <-hasStarted:
	case <-c.ctx.Done():
		c.Fatal("the webhook has received no event")
	}
	return r
}

func BenchmarkWebhook(b *testing.B) {
	c, l := startCluster(b, 3), &timeline{start: time.Now()}
	c.startWebhook(l)
	c.runUploads(b, l)
	c.reportEventLatency(b, l)
}

func BenchmarkFailingWebhook(b *testing.B) {
	c, l := startCluster(b, 3), &timeline{start: time.Now()}
	r := c.startWebhook(l)
	r.isFailing.Store(true)
	c.runUploads(b, l)
	r.isFailing.Store(false)
	c.reportEventLatency(b, l)
	first, last := l.reportedAt[0].Load(), l.reportedAt[uploadCount-1].Load()
	b.ReportMetric(uploadCount/time.Duration(last-first).Seconds(), "drained/s")
}
