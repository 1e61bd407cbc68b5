package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFewLatenciesExceedTheTimeoutAtAnyScale(t *testing.T) {
	const sampleCount = 10_000
	for _, mean := range []time.Duration{100 * time.Microsecond, 10 * time.Millisecond, time.Second} {
		var estimate Estimate
		source, now, hedgeCount := rand.New(rand.NewPCG(1, 2)), time.Now(), 0
		for range sampleCount {
			latency := time.Duration(float64(mean) * (1 + source.ExpFloat64()) / 2)
			if latency > estimate.GetTimeout() {
				hedgeCount++
			}
			estimate.AddSample(now, latency)
		}
		require.Less(t, hedgeCount, sampleCount/20)
		require.Less(t, estimate.GetTimeout(), 5*mean)
	}
}

func TestNegativeSamplesLeaveTheTimeoutShort(t *testing.T) {
	var estimate Estimate
	for index := range 1000 {
		estimate.AddSample(time.Now(), -time.Duration(20+index%5)*time.Millisecond)
		require.Less(t, estimate.GetTimeout().Abs(), time.Microsecond)
	}
}

func TestRareSamplesReplaceTheEstimateSooner(t *testing.T) {
	var frequent, rare Estimate
	now := time.Now()
	frequent.AddSample(now, 10*time.Millisecond)
	rare.AddSample(now, 10*time.Millisecond)
	frequent.AddSample(now, 90*time.Millisecond)
	rare.AddSample(now.Add(memoryDuration), 90*time.Millisecond)
	require.Equal(t, 20*time.Millisecond, frequent.GetLatency())
	require.Equal(t, 50*time.Millisecond, rare.GetLatency())
}
