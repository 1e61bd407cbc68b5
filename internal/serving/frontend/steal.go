package frontend

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// stealTimeConstant is about the age of the hints that a client of a large cluster has.
const stealTimeConstant = 5 * time.Second

// stealGauge holds wire.Hints.StealPercent.
type stealGauge struct {
	mean    float64
	percent atomic.Uint32
}

func (g *stealGauge) addSample(sample cpuusage.Sample) {
	g.mean += (sample.Steal - g.mean) * float64(sample.Duration) / float64(sample.Duration+stealTimeConstant)
	percent := uint32(100 * g.mean)
	if percent < wire.MinStealPercent {
		percent = 0
	}
	g.percent.Store(percent)
}

// RecordCPUSample updates the hints about this node's load. One goroutine calls it every hotcache.BalanceInterval.
func (f *Frontend) RecordCPUSample(sample cpuusage.Sample) {
	f.balancer.FinishInterval(sample.Duration, sample.Total)
	f.offers.addSample(f.balancer.GetLoad(), f.balancer.GetReadRate())
	f.steal.addSample(sample)
}
