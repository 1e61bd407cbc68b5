package metrics

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// gatherByBucket returns the values of each metric of buckets by the label bucket.
func gatherByBucket(t *testing.T, buckets *BucketSampler) map[string]map[string]float64 {
	registry, values := prometheus.NewRegistry(), map[string]map[string]float64{}
	registry.MustRegister(buckets.NewCollector(func(id routing.PartitionID) string { return fmt.Sprint(uint64(id)) }))
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		values[family.GetName()] = map[string]float64{}
		for _, metric := range family.GetMetric() {
			values[family.GetName()][metric.GetLabel()[0].GetValue()] = metric.GetGauge().GetValue()
		}
	}
	return values
}

func TestBucketMetricsNameOnlyTheBusiestAndTheSlowest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var buckets BucketSampler
		busiest := &rpc.Request{Method: wire.MethodGet, Header: wire.Encode(&wire.GetRequest{Target: wire.Target{PartitionID: 1}})}
		for index := range 12_000 { // 2,000 requests per second, of which bucket 1 has 1,900.
			for range 19 {
				buckets.Observe(buckets.DrawCall(busiest), time.Millisecond)
			}
			buckets.ObserveS3Request(routing.PartitionID(3+index), "GetObject", 2*time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		buckets.Observe(Draw{2, 1, uint8(kindWrite)}, time.Second)
		values := gatherByBucket(t, &buckets)
		require.Len(t, values["reelstore_bucket_request_rate"], 2*reportedBucketCount)
		require.InEpsilon(t, 1900, values["reelstore_bucket_request_rate"]["1"], 0.2) // 15 standard deviations.
		require.Equal(t, 0.001, values["reelstore_bucket_latency_p50_seconds"]["1"])
		require.Equal(t, 1.0, values["reelstore_bucket_latency_p99_seconds"]["2"])

		time.Sleep(bucketWindow + 1)
		require.Empty(t, gatherByBucket(t, &buckets))
	})
}

func BenchmarkSampleBucket(b *testing.B) {
	var buckets BucketSampler
	request := &rpc.Request{Method: wire.MethodGet, Header: wire.Encode(&wire.GetRequest{Target: wire.Target{PartitionID: 1}})}
	for b.Loop() {
		buckets.Observe(buckets.DrawCall(request), time.Millisecond)
	}
}
