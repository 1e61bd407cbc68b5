package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// NewClusterCollector returns the metrics of the whole cluster, as getStatus reports it at each scrape.
func NewClusterCollector(getStatus func() (*adminapi.Status, error)) prometheus.Collector {
	return sampler(func(s samples) {
		status, err := getStatus()
		s.addGauge("cluster_status_available", "1 if this node could determine the status of the cluster.", convertBoolean(err == nil))
		if err != nil {
			return
		}
		nodeCounts := map[string]float64{string(adminapi.NodeUp): 0, string(adminapi.NodeDown): 0, string(adminapi.NodeDead): 0}
		laggingCount := 0
		for _, node := range status.Nodes {
			laggingCount += node.LaggingCount
			nodeCounts[string(node.State)]++
		}
		remainingCounts := map[string]float64{"drain": 0, "rebalance": 0}
		for _, drain := range status.Drains {
			remainingCounts["drain"] += float64(drain.RemainingCount)
		}
		if status.Rebalance != nil {
			remainingCounts["rebalance"] = float64(status.Rebalance.RemainingCount)
		}
		s.addGauges("cluster_nodes", "Nodes by state.", "state", nodeCounts)
		s.addGauges("cluster_remaining_moves", "Moves that drains and the rebalance have yet to finish.", "work", remainingCounts)
		s.addGauge("cluster_directory_available", "1 if the system bucket has a quorum.", convertBoolean(status.IsDirectoryAvailable))
		s.addGauge("cluster_buckets", "Buckets.", float64(status.BucketCount))
		s.addGauge("cluster_partitions", "Partitions of all buckets.", float64(status.PartitionCount))
		s.addGauge("cluster_splitting_partitions", "Partitions with a split in progress.", float64(status.SplittingCount))
		s.addGauge("cluster_moving_buckets", "Buckets with a move in progress.", float64(status.MovingCount))
		s.addGauge("cluster_degraded_buckets", "Buckets that have a quorum, and a source that does not vote or that lags.", float64(status.DegradedCount))
		s.addGauge("cluster_lagging_copies", "Copies that lag behind the others of their partition.", float64(laggingCount))
		s.addGauge("cluster_waiting_buckets", "Buckets with a partition that has no quorum, and refuses requests.", float64(status.WaitingCount))
		s.addGauge("cluster_objects", "Live objects, each counted once.", float64(status.ObjectCount))
		s.addGauge("cluster_object_bytes", "Size of the live objects, each counted once.", float64(status.ByteCount))
		s.addGauge("cluster_stale_request_ratio", "Fraction of recent requests that named an old config.", status.StaleShare)
		var maxQuotaFill float64
		for _, usage := range status.Usages {
			maxQuotaFill = max(maxQuotaFill, usage.QuotaFill)
			labels := prometheus.Labels{"bucket": usage.Name}
			s.addSample(prometheus.GaugeValue, "cluster_bucket_bytes", "Size with versions and parts, for up to 300 buckets: the largest, the busiest and the fullest.",
				float64(usage.ByteCount), labels)
			s.addSample(prometheus.GaugeValue, "cluster_bucket_objects", "Live objects of the buckets in cluster_bucket_bytes.", float64(usage.ObjectCount), labels)
			s.addSample(prometheus.GaugeValue, "cluster_bucket_request_rate", "Requests per second at a bucket's sources, over about 30 s.", usage.RequestRate, labels)
			s.addSample(prometheus.GaugeValue, "cluster_bucket_quota_ratio", "Highest fraction of a limit that a bucket uses, or 0 without a quota.", usage.QuotaFill, labels)
		}
		s.addGauge("cluster_quota_ratio", "Highest fraction of a limit that any bucket uses.", maxQuotaFill)
	})
}
