package keysample_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func createSamples(keys ...string) (samples []keysample.Sample) {
	for _, key := range keys {
		samples = append(samples, keysample.Sample{RoutingKey: key, Weight: 1})
	}
	return samples
}

func listKeys(points []keysample.Point) (keys []string) {
	for _, point := range points {
		keys = append(keys, point.RoutingKey)
	}
	return keys
}

func TestPointsAreShortAndValid(t *testing.T) {
	for name, test := range map[string]struct {
		interval       routing.Interval
		keys, expected []string
		partCount      int
	}{
		"shortest prefix":      {keys: []string{"clips/1234/a.mp4", "clips/1299/b.mp4"}, partCount: 2, expected: []string{"clips/129"}},
		"lower is a prefix":    {keys: []string{"a", "abc"}, partCount: 2, expected: []string{"ab"}},
		"whole characters":     {keys: []string{"èa", "éa"}, partCount: 2, expected: []string{"é"}},
		"no NUL":               {keys: []string{"a", "a\x00b"}, partCount: 2},
		"one key":              {keys: []string{"a", "a", "a"}, partCount: 2},
		"equal parts":          {keys: []string{"f1", "e1", "d1", "c1", "b1", "a1"}, partCount: 3, expected: []string{"c", "e"}},
		"more parts than keys": {keys: []string{"a", "b"}, partCount: 10, expected: []string{"b"}},
		"outside the interval": {interval: routing.Interval{Start: "b", End: "d"}, keys: []string{"a", "b", "c", "d", "e", "f"}, partCount: 2, expected: []string{"c"}},
		"hashed":               {interval: routing.Interval{IsHashed: true}, keys: []string{routing.FormatHash(1), routing.FormatHash(1 << 63)}, partCount: 2, expected: []string{"8000000000000000"}},
	} {
		assert.Equal(t, test.expected, listKeys(keysample.ChoosePoints(test.interval, createSamples(test.keys...), test.partCount)), name)
	}
}

func TestRequestPointMustGoOnDividingTheRequests(t *testing.T) {
	const sampleCount = 1000
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func(int) string { return fmt.Sprintf("%06d", random.IntN(1_000_000)) }
	getRisingKey := func(index int) string { return fmt.Sprintf("999999/%06d", index) }
	getViralKey := func(int) string { return "500000" }
	mixKeys := func(share float64, getKey func(int) string) func(int) string {
		return func(index int) string {
			if random.Float64() < share {
				return getKey(index)
			}
			return drawKey(index)
		}
	}
	for name, test := range map[string]struct {
		getKey     func(index int) string
		childShare float64 // 0 if there is no point.
	}{
		"random keys":                  {drawKey, 0.5},
		"rising keys":                  {getRisingKey, 0},
		"viral key":                    {mixKeys(0.9, getViralKey), 0},
		"rising keys beside old keys":  {mixKeys(0.6, getRisingKey), 0.6},
		"a popular key among the rest": {mixKeys(0.1, getViralKey), 0.5},
	} {
		var samples []keysample.Sample
		for index := range sampleCount {
			samples = append(samples, keysample.Sample{RoutingKey: test.getKey(index), Weight: 1, Age: time.Duration(sampleCount - index)})
		}
		point, isFound := keysample.ChooseRequestPoint(routing.Interval{}, samples)
		if assert.Equal(t, test.childShare > 0, isFound, name) && isFound {
			assert.InDelta(t, test.childShare, point.ChildShare, 0.15, name)
		}
	}
}

func TestMeterFollowsTheLoadAndTheSplits(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		parent, child, isSplit := &routing.Config{PartitionID: 2}, &routing.Config{PartitionID: 3}, false
		meter := keysample.NewMeter(func(_ routing.PartitionID, routingKey string) *routing.Config {
			if isSplit && routingKey >= "m" {
				return child
			}
			return parent
		})
		for _, readRate := range []int{200, 100_000, 200} {
			for range 10 * 100 {
				for range readRate / 100 {
					meter.RecordRead(parent, "a", 0)
				}
				meter.RecordWrite(parent, "z", 0)
				time.Sleep(10 * time.Millisecond)
				if time.Now().Nanosecond() == 0 { // A poll.
					meter.MeasureLoads()
				}
			}
			isSplit = true
			loads := meter.MeasureLoads()
			assert.InEpsilon(t, readRate, loads[2], 0.5, "read rate %d", readRate)
			assert.InEpsilon(t, 100*keysample.WriteWeight, loads[3], 0.05, "reads at %d/s do not displace the writes", readRate)
			assert.Less(t, len(meter.ListSamples(2)), 2100)
			isSplit = false
		}
		time.Sleep(keysample.Window + time.Second)
		require.Empty(t, meter.MeasureLoads())

		for range 8 {
			meter.RecordRefusal(2, true)
		}
		assert.Equal(t, map[routing.PartitionID]float64{2: keysample.WriteWeight}, meter.MeasureLoads())
		assert.Empty(t, meter.ListSamples(2))
	})
}

func BenchmarkRecordRead(b *testing.B) {
	meter, config := keysample.NewMeter(nil), &routing.Config{PartitionID: 2}
	for b.Loop() {
		meter.RecordRead(config, "clips/0123456789.mp4", 6700)
	}
}
