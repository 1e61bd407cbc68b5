package hotcache

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/routing"
)

const (
	// samplingPeriod makes most reads skip the meter's lock.
	samplingPeriod = 8
	// bytesPerRead is the body size that counts as one more read, so that a bucket of large clips can be hot too.
	bytesPerRead = 32 << 10
	// minTrackedRate keeps the long tail of buckets out of the result.
	minTrackedRate = 20
)

// readMeter measures the reads per bucket that this node serves.
type readMeter struct {
	mutex  sync.Mutex
	counts map[routing.BucketID]int
}

// recordRead reports whether this read is the first sample of the interval.
func (m *readMeter) recordRead(bucketID routing.BucketID, byteCount int) (isFirst bool) {
	weight := 1 + byteCount/bytesPerRead
	if weight < samplingPeriod {
		if rand.N(samplingPeriod) >= weight {
			return false
		}
		weight = samplingPeriod
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isFirst = m.counts == nil; isFirst {
		m.counts = make(map[routing.BucketID]int)
	}
	m.counts[bucketID] += weight
	return isFirst
}

// takeDemands ends an interval of length elapsed. The result has no loads, and is nil if no read was sampled.
func (m *readMeter) takeDemands(elapsed time.Duration) map[routing.BucketID]Demand {
	m.mutex.Lock()
	counts := m.counts
	m.counts = nil
	m.mutex.Unlock()
	if counts == nil {
		return nil
	}
	totalCount, demands := 0, make(map[routing.BucketID]Demand)
	for _, count := range counts {
		totalCount += count
	}
	for bucketID, count := range counts {
		if rate := float64(count) / elapsed.Seconds(); rate >= minTrackedRate && count > samplingPeriod {
			demands[bucketID] = Demand{ReadRate: rate, Share: float64(count) / float64(totalCount)}
		}
	}
	return demands
}

// convertCPUTime maps a utilization from 50% to 100% to a load from 0 to 127. A queue forms only at saturation, so CPU
// time gives the earlier warning; the upper half of the scale is left to queueing delay.
func convertCPUTime(used, elapsed time.Duration) uint8 {
	utilization := used.Seconds() / elapsed.Seconds() / float64(runtime.GOMAXPROCS(0))
	return uint8(min(max(utilization-0.5, 0)*256, 127))
}
