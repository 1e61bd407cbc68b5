package metrics

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A node reports this many of its busiest buckets, and as many of the slowest others.
	reportedBucketCount = 10
	bucketWindow        = time.Minute
	// Above samplesPerSecond, requests are sampled. The period is adjusted after each adjustmentCount samples.
	samplesPerSecond = 100
	adjustmentCount  = 64
	maxSampleCount   = 8192
)

// BucketSampler measures the buckets of a sample of the requests, so that its cost depends neither on the load nor on the
// number of buckets. The zero value is ready.
type BucketSampler struct {
	period atomic.Uint32

	mutex        sync.Mutex
	samples      []bucketSample // A ring.
	addedCount   int
	adjustedAt   time.Time
	recentWeight float64 // Since adjustedAt.
}

// Draw is a request's share of the sample. The zero value has none.
type Draw struct {
	partitionID routing.PartitionID
	weight      uint32
	kind        uint8
}

type bucketSample struct {
	Draw
	duration time.Duration
	takenAt  time.Time
}

// drawWeight returns 0 for a request that is not sampled. The expected result is 1.
func (b *BucketSampler) drawWeight() uint32 {
	period := max(b.period.Load(), 1)
	if rand.Uint32N(period) != 0 {
		return 0
	}
	return period
}

// DrawCall must precede the handler of a client's request, which may release the header.
func (b *BucketSampler) DrawCall(request *rpc.Request) Draw {
	if weight := b.drawWeight(); weight > 0 && int(request.Method) < len(clientMethods) {
		target, _ := wire.PeekTarget(request)
		return Draw{target.PartitionID, weight, uint8(clientMethods[request.Method].kind)}
	}
	return Draw{}
}

// ObserveS3Request takes the ID of the request's bucket, or 0.
func (b *BucketSampler) ObserveS3Request(bucketID routing.PartitionID, operation string, duration time.Duration) {
	if weight := b.drawWeight(); weight > 0 {
		b.Observe(Draw{bucketID, weight, uint8(classifyS3Operation(operation))}, duration)
	}
}

// Observe records the duration of the request of draw.
func (b *BucketSampler) Observe(draw Draw, duration time.Duration) {
	if draw.partitionID == 0 || kind(draw.kind) == kindOther {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added := bucketSample{draw, duration, time.Now()}
	if len(b.samples) < maxSampleCount {
		b.samples = append(b.samples, added)
	} else {
		b.samples[b.addedCount%maxSampleCount] = added
	}
	b.recentWeight += float64(draw.weight)
	if b.addedCount++; b.addedCount%adjustmentCount == 0 {
		b.adjustPeriod(added.takenAt)
	}
}

// adjustPeriod requires b.mutex. The floor on the elapsed time keeps a burst from suppressing the samples after it.
func (b *BucketSampler) adjustPeriod(now time.Time) {
	const minElapsed, maxPeriod = 250 * time.Millisecond, 1 << 20
	b.period.Store(uint32(min(b.recentWeight/max(now.Sub(b.adjustedAt), minElapsed).Seconds()/samplesPerSecond, maxPeriod)))
	b.adjustedAt, b.recentWeight = now, 0
}

// listSamples returns the samples of the last window, which is shorter than bucketWindow if the ring has overwritten others.
func (b *BucketSampler) listSamples() (recent []bucketSample, window time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.adjustedAt) > time.Second { // The load has fallen.
		b.adjustPeriod(now)
	}
	if window = bucketWindow; len(b.samples) == maxSampleCount {
		window = min(window, max(now.Sub(b.samples[b.addedCount%maxSampleCount].takenAt), time.Millisecond))
	}
	return slices.DeleteFunc(slices.Clone(b.samples), func(sample bucketSample) bool { return now.Sub(sample.takenAt) > window }), window
}

// bucketSeries holds the samples of one kind of request for one bucket, from the fastest.
type bucketSeries struct {
	samples []bucketSample
	weight  float64
}

func (s *bucketSeries) findQuantile(quantile float64) time.Duration {
	remaining := quantile * s.weight
	for _, sample := range s.samples {
		if remaining -= float64(sample.weight); remaining <= 0 {
			return sample.duration
		}
	}
	return 0
}

type sampledBucket struct {
	name   string
	series [kindOther]bucketSeries
	weight float64
	p99    time.Duration
}

// selectBuckets groups recent by bucket, and returns the busiest and the slowest.
func selectBuckets(recent []bucketSample, getName func(routing.PartitionID) string) []*sampledBucket {
	slices.SortFunc(recent, func(left, right bucketSample) int { return cmp.Compare(left.duration, right.duration) })
	var buckets []*sampledBucket
	byName := map[string]*sampledBucket{}
	for _, sample := range recent {
		name := getName(sample.partitionID)
		if name == "" {
			continue
		} else if byName[name] == nil {
			byName[name] = &sampledBucket{name: name}
			buckets = append(buckets, byName[name])
		}
		series := &byName[name].series[sample.kind]
		series.samples, series.weight = append(series.samples, sample), series.weight+float64(sample.weight)
	}
	for _, bucket := range buckets {
		for _, series := range bucket.series {
			bucket.weight, bucket.p99 = bucket.weight+series.weight, max(bucket.p99, series.findQuantile(0.99))
		}
	}
	slices.SortFunc(buckets, func(left, right *sampledBucket) int { return cmp.Compare(right.weight, left.weight) })
	slices.SortFunc(buckets[min(len(buckets), reportedBucketCount):], func(left, right *sampledBucket) int { return cmp.Compare(right.p99, left.p99) })
	return buckets[:min(len(buckets), 2*reportedBucketCount)]
}

// NewCollector returns the metrics of the sampled buckets. getName returns the name of a partition's bucket, or "".
func (b *BucketSampler) NewCollector(getName func(routing.PartitionID) string) prometheus.Collector {
	return sampler(func(s samples) {
		recent, window := b.listSamples()
		for _, bucket := range selectBuckets(recent, getName) {
			for index, series := range bucket.series {
				if series.weight == 0 {
					continue
				}
				labels := prometheus.Labels{"bucket": bucket.name, "kind": kindNames[index]}
				s.addSample(prometheus.GaugeValue, "bucket_request_rate", "Requests per second in the last minute, for the node's 10 busiest and 10 slowest buckets.",
					series.weight/window.Seconds(), labels)
				s.addSample(prometheus.GaugeValue, "bucket_latency_p50_seconds", "Median duration of the requests in bucket_request_rate.", series.findQuantile(0.5).Seconds(), labels)
				s.addSample(prometheus.GaugeValue, "bucket_latency_p99_seconds", "99th percentile of the duration of the requests in bucket_request_rate.",
					series.findQuantile(0.99).Seconds(), labels)
			}
		}
	})
}
