package metrics

import (
	"github.com/reelhouse/reelstore/internal/control/standby"
)

func sampleStandbys(s samples, standbys standby.Statistics) {
	var maxLag float64
	lags := make(map[string]float64)
	for bucket, lag := range standbys.LagByBucket {
		lags[bucket], maxLag = lag.Seconds(), max(maxLag, lag.Seconds())
	}
	s.addGauge("standby_lag_seconds", "Highest lag of the standbys that this node copies from other clusters.", maxLag)
	s.addGauges("standby_bucket_lag_seconds", "Lag of each standby that this node copies.", "bucket", lags)
	s.addCounter("standby_changes_total", "Changes copied from other clusters.", float64(standbys.ChangeCount))
	s.addCounter("standby_bytes_total", "Bytes of objects copied from other clusters.", float64(standbys.ByteCount))
	s.addCounter("standby_failures_total", "Failed steps of the replication from other clusters, which are retried.", float64(standbys.FailureCount))
}
