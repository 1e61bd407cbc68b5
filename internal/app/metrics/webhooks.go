package metrics

import (
	"github.com/reelhouse/reelstore/internal/control/webhook"
)

func sampleWebhooks(s samples, webhooks webhook.Statistics) {
	var maxLag float64
	lags := make(map[string]float64)
	for targetName, lag := range webhooks.LagByTarget {
		lags[targetName], maxLag = lag.Seconds(), max(maxLag, lag.Seconds())
	}
	s.addGauge("webhook_workers", "Subscriptions of a bucket to a webhook that this node delivers.", float64(webhooks.WorkerCount))
	s.addGauge("webhook_lag_seconds", "Age of the oldest event that this node has yet to deliver.", maxLag)
	s.addGauges("webhook_target_lag_seconds", "Age of the oldest undelivered event of each webhook.", "webhook", lags)
	s.addCounter("webhook_events_total", "Events that receivers have accepted.", float64(webhooks.EventCount))
	s.addCounters("webhook_requests_total", "Attempts to deliver events.", "result",
		map[string]float64{"ok": float64(webhooks.RequestCount), "failed": float64(webhooks.FailureCount)})
}
