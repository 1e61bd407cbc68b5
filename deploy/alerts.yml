# Example alerting rules for Prometheus. They assume the jobs "reelstore" and "reelstore-cluster" of docs/guide/monitoring.md.
groups:
  - name: reelstore-cluster
    rules:
      - alert: ReelstoreBucketsWaiting
        expr: max(reelstore_cluster_waiting_buckets) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} buckets have no quorum and refuse requests."
          action: "`reelstore cluster status` says what each one waits for, and which command ends the wait."
      - alert: ReelstoreDirectoryUnavailable
        expr: max(reelstore_cluster_directory_available) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The system bucket has no quorum. Existing buckets serve; new buckets, keys and nodes wait.
      - alert: ReelstoreStatusUnavailable
        expr: absent(reelstore_cluster_status_available == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No scraped node reports the status of the cluster, so the other cluster alerts cannot fire.
      - alert: ReelstoreBucketsDegraded
        expr: max(reelstore_cluster_degraded_buckets) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} buckets lack a current copy. One more failure would stop them."
      - alert: ReelstoreCopiesLagging
        expr: max(reelstore_cluster_lagging_copies) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} copies lag, so recent writes have only two copies."
          action: "`reelstore cluster status` names the cause. If no node has room for these copies, add nodes."
      - alert: ReelstoreErrorRate
        expr: |
          sum(rate(reelstore_requests_total{protocol!="forwarded", outcome="server_error"}[5m]))
            / sum(rate(reelstore_requests_total{protocol!="forwarded"}[5m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail at the servers."

  - name: reelstore-node
    rules:
      - alert: ReelstoreNodeDown
        expr: up{job="reelstore"} == 0 or reelstore_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Its copies are replaced after dead_timeout."
      - alert: ReelstoreDiskNearlyFull
        expr: reelstore_disk_nearly_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses uploads for lack of space."
      - alert: ReelstoreDiskFilling
        expr: reelstore_disk_free_bytes / reelstore_disk_size_bytes < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
          action: Run `reelstore cluster rebalance`, or add nodes.
      - alert: ReelstoreDiskDamage
        expr: increase(reelstore_storage_damaged_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damaged blocks, which it repairs from its peers. Consider draining it."
      - alert: ReelstoreDiskSlow
        expr: rate(reelstore_storage_sync_seconds_total[5m]) / rate(reelstore_storage_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A commit on {{ $labels.instance }} takes {{ $value | humanizeDuration }} on average."
      - alert: ReelstoreOverloaded
        expr: sum by (instance) (rate(reelstore_requests_total{outcome="overloaded"}[5m])) > 10
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests a second."
      - alert: ReelstoreReadsSlow
        expr: |
          histogram_quantile(0.99, sum by (instance, le) (
            rate(reelstore_request_duration_seconds_bucket{protocol="native", kind="read"}[5m]))) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of reads on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: ReelstoreErasureOverdue
        expr: reelstore_storage_unerased_seconds > reelstore_storage_erase_deadline_seconds
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} still holds bytes that were deleted {{ $value | humanizeDuration }} ago."
          action: Free space on a nearly full disk, or replace one that has unreadable blocks. A node that was down catches up by itself.
      - alert: ReelstoreStandbyLagging
        expr: reelstore_standby_lag_seconds > 300
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} copies a standby that is {{ $value | humanizeDuration }} behind its origin."
          action: "`reelstore cluster status` names the standby and the error. A new standby lags until its first copy has finished."
      - alert: ReelstoreWebhookLagging
        expr: reelstore_webhook_lag_seconds > 300
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has an event from {{ $value | humanizeDuration }} ago that its webhook has not accepted."
          action: The node's log names the webhook, the bucket and the error. Repair the receiver, or change its URL with `reelstore webhook set`.
      - alert: ReelstoreQuotaNearlyReached
        expr: max(reelstore_cluster_quota_ratio) > 0.9
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A bucket uses {{ $value | humanizePercentage }} of its quota."
          action: "`/metrics/cluster/buckets` names it. Delete objects or noncurrent versions, or raise the limit with `reelstore bucket quota`."
