package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// loadLifetime is how long a measurement holds without a newer one.
	loadLifetime = 4 * overload.WindowDuration
	// From saturatedUtilization on, packets queue in the network stack, where only their transit time shows them.
	saturatedUtilization = 0.85
	// saturationMemory bridges the samples that fall below that under a steady overload.
	saturationMemory = time.Second
	fullLoadDelay    = 15 * time.Millisecond
)

// loadGauge publishes the load for readers that do not take the Controller's mutex.
type loadGauge struct {
	epoch time.Time
	// value holds the load in its low byte, and above it the microseconds from epoch to the measurement.
	value atomic.Int64
}

func (g *loadGauge) publishLoad(now time.Time, meanDelay time.Duration, isRefusing bool) {
	load := int64(math.MaxUint8)
	if !isRefusing {
		load = int64((math.MaxUint8 - 1) * math.Sqrt(min(float64(max(meanDelay, 0))/float64(fullLoadDelay), 1)))
	}
	g.value.Store(now.Sub(g.epoch).Microseconds()<<8 | load)
}

// SetUtilization tells the Controller how busy the node's processors are, from 0 to 1.
func (c *Controller) SetUtilization(utilization float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isSaturated.Store(utilization > saturatedUtilization); c.isSaturated.Load() {
		c.saturatedAt = time.Now()
	}
	c.wasSaturated.Store(time.Since(c.saturatedAt) < saturationMemory)
	c.mayCongest.Store(time.Since(c.sampledAt) < saturationMemory && c.wasSaturated.Load())
}

// recordTransit omits the waits inside this process, which the queue's policy already limits.
func (c *Controller) recordTransit(preview *rpc.Preview) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[ClassNew]
	c.sampledAt = preview.ReceivedAt
	queue.policy.RecordTransit(preview.ReceivedAt, preview.TransitDelay-preview.ReadyWait, preview.IsPeer)
	c.observeQueue(queue, preview.ReceivedAt)
}

// GetCongestion returns the delay in the node's network stack as a multiple of overload.TargetNetworkDelay.
func (c *Controller) GetCongestion() float64 {
	if !c.wasSaturated.Load() {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[ClassNew]
	c.observeQueue(queue, time.Now())
	return queue.policy.GetCongestion()
}

// ShouldDelayHedges reports whether requests queue, or are about to do so in the network. Clients must learn of that
// beforehand: once answers are late, their pings and dials double the packets within one round trip.
func (c *Controller) ShouldDelayHedges() bool {
	return c.mayCongest.Load() || c.GetLoad() >= wire.MinQueueingLoad
}

// GetLoad returns 255 while requests are refused. Otherwise it returns 0 to 254 in proportion to the square root of
// the mean queueing delay: about 65 for 1 ms, and 254 for fullLoadDelay.
func (c *Controller) GetLoad() uint8 {
	value := c.load.value.Load()
	if uint8(value) == 0 || time.Since(c.load.epoch)-time.Duration(value>>8)*time.Microsecond > loadLifetime {
		return 0
	}
	return uint8(value)
}

// ClassStatistics describe one Class. The counts and TotalDelay accumulate from the start.
type ClassStatistics struct {
	AdmittedCount, RefusedCount, ExpiredCount uint64
	TotalDelay                                time.Duration // Queueing delay of the admitted requests.
	QueueLength, QueuedBytes, UsedSlots       int
}

// Statistics are gauges and counters for metrics.
type Statistics struct {
	Classes       [ClassCount]ClassStatistics
	WorkerCount   int
	ExternalCount int // Admitted external requests that are not yet released.
	Load          uint8
}

// GetStatistics returns the current gauges and counters.
func (c *Controller) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics := Statistics{c.statistics, c.workerCount, int(c.externalCount.Load()), c.GetLoad()}
	for index, queue := range c.queues {
		class := &statistics.Classes[index]
		class.QueueLength, class.QueuedBytes, class.UsedSlots = queue.length, queue.bytes, queue.usedSlots
	}
	return statistics
}
