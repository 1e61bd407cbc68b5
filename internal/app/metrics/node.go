package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/serving/admission"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// NewNodeCollector returns the metrics of one node's storage, copies and connections.
func NewNodeCollector(n *node.Node, rpcServer *rpc.Server, peerPool *rpc.Pool) prometheus.Collector {
	buildLabels := prometheus.Labels{"version": version.GetInfo().Version}
	return sampler(func(s samples) {
		s.addSample(prometheus.GaugeValue, "build_info", "Always 1. The label is the version of the binary.", 1, buildLabels)
		s.addGauge("ready", "1 if the node has joined a cluster and serves.", convertBoolean(n.IsRegistered()))
		s.addGauge("peer_connections", "Open connections to other nodes.", float64(peerPool.GetConnectionCount()))
		sampleAdmission(s, n.Admission.GetStatistics())
		sampleStorage(s, n.Store.GetStatistics())
		s.addGauge("storage_unreferenced_bytes", "Chunks that no object refers to: of running uploads, or waiting for their expiry.",
			float64(n.Store.SumUnreferencedBytes()))
		sampleReplicas(s, n.Replicas.ListReplicas())
		sampleConnections(s, rpcServer.GetStatistics())
		sampleWebhooks(s, n.Webhooks.GetStatistics())
		sampleStandbys(s, n.Standbys.GetStatistics())
	})
}

func sampleStorage(s samples, store storage.Statistics) {
	s.addGauge("disk_size_bytes", "Capacity of the data directory's filesystem.", float64(store.TotalBytes))
	s.addGauge("disk_free_bytes", "Free space of the data directory's filesystem.", float64(store.FreeBytes))
	s.addGauge("disk_nearly_full", "1 while uploads are refused for lack of space.", convertBoolean(store.IsNearlyFull))
	s.addGauge("storage_used_bytes", "Size of the log and the index.", float64(store.UsedBytes))
	s.addGauge("storage_live_bytes", "Part of the log that compaction cannot reclaim.", float64(store.LiveBytes))
	s.addGauge("storage_unerased_seconds", "Age of the oldest deleted bytes that are still in the log.", store.DeadBodyAge.Seconds())
	s.addGauge("storage_erase_deadline_seconds", "The setting erase_deadline.", store.EraseDeadline.Seconds())
	s.addGauge("storage_accepted_fill_ratio", "Memory of the writes that are not committed yet, as a fraction of its limit.", store.AcceptedFill)
	s.addCounter("storage_syncs_total", "Group commits.", float64(store.SyncCount))
	s.addCounter("storage_sync_seconds_total", "Time spent writing and syncing the log.", store.SyncDurations.Sum.Seconds())
	s.addStage("fsync", store.SyncDurations)
	s.addCounter("storage_written_bytes_total", "Bytes appended to the log.", float64(store.WrittenBytes))
	s.addCounter("storage_compacted_segments_total", "Log segments reclaimed.", float64(store.CompactedSegmentCount))
	s.addCounter("storage_scrubbed_bytes_total", "Bytes that the scrubber has verified.", float64(store.ScrubbedBytes))
	s.addCounter("storage_damaged_total", "Entries and chunks found damaged.", float64(store.DamagedCount))
	s.addCounters("cache_hits_total", "Cache lookups that found their item.", "cache",
		map[string]float64{"entry": float64(store.EntryCache.HitCount), "body": float64(store.BodyCache.HitCount)})
	s.addCounters("cache_misses_total", "Cache lookups that went to the disk.", "cache",
		map[string]float64{"entry": float64(store.EntryCache.MissCount), "body": float64(store.BodyCache.MissCount)})
}

func sampleReplicas(s samples, replicas []*replica.Replica) {
	roleCounts := map[string]float64{"voter": 0, "non_voter": 0}
	phaseCounts := make(map[string]float64)
	var objectCount, staleCount float64
	for _, local := range replicas {
		progress := local.GetProgress()
		staleCount += float64(progress.StaleRequestCount)
		if !local.HasData() {
			continue
		}
		if local.IsVoter() {
			roleCounts["voter"]++
		} else {
			roleCounts["non_voter"]++
		}
		if progress.Phase != "" {
			phaseCounts[progress.Phase]++
		}
		objectCount += float64(local.GetSummary().ObjectCount)
	}
	s.addGauges("copies", "Copies of partitions on this node.", "role", roleCounts)
	s.addGauges("copy_tasks", "Copies with background work, such as backfill or recovery.", "phase", phaseCounts)
	s.addGauge("objects", "Live objects in this node's copies.", objectCount)
	s.addCounter("stale_requests_total", "Requests that named an old config.", staleCount)
}

func sampleConnections(s samples, server rpc.ServerStatistics) {
	s.addGauge("connections", "Open incoming connections of the native protocol.", float64(server.ConnectionCount))
	s.addGauge("queued_response_bytes", "Responses that wait for slow connections.", float64(server.QueuedResponseBytes))
	s.addCounters("handshakes_total", "Handshakes of incoming connections.", "result", map[string]float64{
		"ok": float64(server.HandshakeCount), "refused": float64(server.RefusedHandshakeCount), "failed": float64(server.FailedHandshakeCount)})
	s.addCounter("expired_requests_total", "Requests dropped because they timed out before they were read.", float64(server.ExpiredRequestCount))
}

func sampleAdmission(s samples, controller admission.Statistics) {
	s.addGauge("load_ratio", "Load as admission control sees it: 0 is idle, 1 is refusing.", float64(controller.Load)/255)
	for index, class := range controller.Classes {
		labels := prometheus.Labels{"class": admission.Class(index).String()}
		s.addSample(prometheus.CounterValue, "admission_admitted_total", "Requests admitted.", float64(class.AdmittedCount), labels)
		s.addSample(prometheus.CounterValue, "admission_refused_total", "Requests refused as overload.", float64(class.RefusedCount), labels)
		s.addSample(prometheus.CounterValue, "admission_expired_total", "Requests that timed out in the queue.", float64(class.ExpiredCount), labels)
		s.addSample(prometheus.CounterValue, "admission_delay_seconds_total", "Queueing delay of the admitted requests.", class.TotalDelay.Seconds(), labels)
		s.addSample(prometheus.GaugeValue, "admission_queue_length", "Requests in the queue.", float64(class.QueueLength), labels)
	}
}
