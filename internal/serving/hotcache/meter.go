package hotcache

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// samplingPeriod makes most reads skip the meter's lock.
	samplingPeriod = 4
	// bytesPerRead is the body size that counts as one more read, so that a bucket of large clips can be hot too.
	bytesPerRead = 32 << 10
	// minTrackedRate keeps the long tail of buckets out of the result.
	minTrackedRate = 30
)

// readMeter measures the read requests per bucket that this node serves.
type readMeter struct {
	mutex  sync.Mutex
	counts map[routing.PartitionID]int
}

func (m *readMeter) recordRead(partitionID routing.PartitionID, byteCount int) {
	weight := 1 + byteCount/bytesPerRead
	if weight < samplingPeriod {
		if rand.N(samplingPeriod) >= weight {
			return
		}
		weight = samplingPeriod
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.counts == nil {
		m.counts = make(map[routing.PartitionID]int)
	}
	m.counts[partitionID] += weight
}

// takeRates ends an interval of length elapsed, and returns requests per second.
func (m *readMeter) takeRates(elapsed time.Duration) (rates map[routing.PartitionID]float64, totalRate float64) {
	m.mutex.Lock()
	counts := m.counts
	m.counts = nil
	m.mutex.Unlock()
	rates = make(map[routing.PartitionID]float64)
	for partitionID, count := range counts {
		rate := float64(count) / elapsed.Seconds()
		if totalRate += rate; rate >= minTrackedRate {
			rates[partitionID] = rate
		}
	}
	return rates, totalRate
}

// convertToLoad maps a utilization from 50% to 100% to a load from 0 to 127. A queue forms only at saturation, so CPU
// time gives the earlier warning; the upper half of the scale is left to queueing delay.
func convertToLoad(utilization float64) uint8 { return uint8(min(max(utilization-0.5, 0)*256, 127)) }

// convertToUtilization is the inverse of convertToLoad. It makes a node that shares its CPU count as busy.
func convertToUtilization(load uint8) float64 {
	if load < NoticeableLoad {
		return 0
	}
	return min(0.5+float64(load)/256, 1)
}
