package workload

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

func TestZipfMatchesItsDefinition(t *testing.T) {
	const rankCount, drawCount = 20, 400_000
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 1.5} {
		distribution, random := newZipf(rankCount, exponent), rand.New(rand.NewPCG(1, 1))
		counts, weightSum := make([]float64, rankCount), 0.0
		for range drawCount {
			counts[distribution.drawRank(random)]++
		}
		for rank := range rankCount {
			weightSum += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			expected := drawCount * math.Pow(float64(rank+1), -exponent) / weightSum
			require.InDelta(t, expected, count, 4*math.Sqrt(expected), "exponent %g, rank %d", exponent, rank)
		}
	}
}

func TestSizesHaveTheDeclaredMean(t *testing.T) {
	for _, distribution := range []string{spec.Fixed, spec.Uniform, spec.LogNormal} {
		random, sum := rand.New(rand.NewPCG(1, 1)), int64(0)
		for range 100_000 {
			sum += computeSize(&spec.Size{Distribution: distribution, Mean: 6700, Sigma: 0.8}, random.Uint64())
		}
		require.InEpsilon(t, 6700, sum/100_000, 0.02, distribution)
	}
}

func TestStaleClientsStayBehind(t *testing.T) {
	target := new(bucket)
	target.addRoot(1)
	log := &target.getRoot().configs
	for _, version := range []uint64{1, 4, 2, 3} {
		require.True(t, target.addConfig(&routing.Config{Version: version}, 0))
	}
	require.False(t, target.addConfig(&routing.Config{Version: 2}, 0))
	require.True(t, target.addConfig(&routing.Config{Version: 2, Name: "fork"}, 0), "a fork must reach the history")
	require.EqualValues(t, 3, log.findStaleConfig(&routing.Config{Version: 4}, 1, 0).Version)
	require.EqualValues(t, 2, log.findStaleConfig(&routing.Config{Version: 2}, 1, 0).Version)
	require.EqualValues(t, 1, log.findStaleConfig(&routing.Config{Version: 4}, 1000, 0).Version)
}

func TestAnalysisAttributesLatencyAndStalls(t *testing.T) {
	load := &report.Load{ClientGroups: make([]report.ClientGroup, 1),
		Events: []report.Event{{Start: 2 * time.Second, End: 3 * time.Second}}}
	load.AllocateSeconds(10)
	createSample := func(intendedMillis, latencyMillis int, status sampleStatus) sample {
		return sample{intendedAt: time.Duration(intendedMillis) * time.Millisecond, latencyMicros: uint32(latencyMillis * 1000), status: status}
	}
	workload := &spec.Workload{Clients: []spec.ClientGroup{{Protocol: spec.ProtocolNative}}}
	samples := []sample{createSample(0, 1, statusSucceeded), createSample(2000, 900, statusSucceeded), createSample(2100, 100, statusSucceeded),
		createSample(4900, 10, statusFailed), createSample(5100, 1, statusSucceeded), createSample(8000, 1500, statusFailed)}
	affected := analysis{workload: workload, load: load, exposures: []exposure{{interval{2 * time.Second, 3 * time.Second}, 0}},
		outages: []interval{{7 * time.Second, 9 * time.Second}}}
	affected.addPartition(createCountedPartition(10), samples)
	(&analysis{workload: workload, load: load}).addPartition(createCountedPartition(10), []sample{createSample(0, 1, statusSucceeded), createSample(2500, 1, statusSucceeded)})

	event := &load.Events[0]
	require.EqualValues(t, 3, event.Affected.GetCount())
	require.EqualValues(t, 3, event.AffectedWithQuorum.GetCount())
	require.EqualValues(t, 1, event.Affected.Reads.FailureCount)
	require.Equal(t, 700*time.Millisecond, event.Affected.LongestStall, "from the completion at 2.2 s to the one at 2.9 s")
	require.EqualValues(t, 1, event.Unaffected.GetCount())
	require.EqualValues(t, 1, load.Excused.GetCount())
	require.EqualValues(t, 7, load.WithQuorum.GetCount())
	require.EqualValues(t, 8, load.Total.GetCount())
	require.EqualValues(t, 2, load.Total.Reads.FailureCount)
	require.EqualValues(t, 2, load.AffectedSeconds[2].GetCount())
	require.EqualValues(t, 1, load.ComputeUnaffected(2).GetCount())
	require.InEpsilon(t, time.Millisecond, load.ComputeUnaffected(2).Reads.GetQuantile(1), 0.01)
	require.Equal(t, []int64{2, 0, 3, 0, 0, 1, 0, 0, 0, 0}, load.CompletionCounts)
}

func createCountedPartition(secondCount int) *partition {
	return &partition{requestCounts: make([]atomic.Int32, secondCount)}
}

func TestRateEventWithABucketLeavesTheRateOfOtherBucketsUnchanged(t *testing.T) {
	const factor, drawCount = 10, 100_000
	workload := &spec.Workload{Mix: spec.Mix{Get: 1}, Events: []spec.Event{{Action: spec.ActionRate, Factor: factor, Bucket: "hot"}},
		Buckets: []spec.BucketGroup{{Name: "hot", Count: 1, ObjectCount: 1, Share: 1, KeyPattern: "{n}"},
			{Name: "other", Count: 1, ObjectCount: 1, Share: 1, KeyPattern: "{n}"}}}
	r := &run{Options: Options{Shard: Shard{0, 1}}, workload: workload, catalog: newCatalog(workload, "run", 1)}
	requests, otherCount := r.newChooser(0), 0
	for range drawCount {
		if requests.drawRequest(new(client), 0).bucket.shortName == "other" {
			otherCount++
		}
	}
	require.InEpsilon(t, drawCount/factor/2, otherCount, 0.1)
}
