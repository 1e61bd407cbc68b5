package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/serving/hotcache"
)

func TestOnlyLastingStealIsReported(t *testing.T) {
	var gauge stealGauge
	measurePercent := func(steal float64, duration time.Duration) uint32 {
		for range duration / hotcache.BalanceInterval {
			gauge.addSample(cpuusage.Sample{Duration: hotcache.BalanceInterval, Steal: steal})
		}
		return gauge.percent.Load()
	}
	require.Zero(t, measurePercent(1, 2*hotcache.BalanceInterval))
	require.InDelta(t, 40, measurePercent(0.4, time.Minute), 1)
	require.Zero(t, measurePercent(0.1, time.Minute))
}
