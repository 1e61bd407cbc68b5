# Quotas and the metrics of buckets

A bucket had no limit, so one client could fill the cluster. A write must not get another round for a quota.

## Where the limit is checked

| Option | Result |
|---|---|
| A counter that each write changes by R7 | Exact, but all writes of a bucket would race on one key. Not built. |
| Only the leader's totals, as a flag in the settings | Counts are reported every 15 s. Measured delay on six nodes: 14 s. Kept for split buckets only. |
| The counts of the coordinator's own copy, at the token | No message. Chosen. It is a lower bound in a split bucket, so it applies there too. |

The check is at the token, where a full disk refuses too. A write that has its token is never refused, so a decided multipart upload
always finishes.

The first guess was that the copy's counts are current. They omit the values that are accepted and not committed, for about 5 ms.
A write that the accepted values could push over a limit now waits 20 ms and counts again. Measured with boto3 on six local nodes:

| | Stored counts | With the wait |
|---|---|---|
| Objects that one writer stores under a limit of 10 | 12 | 10 |
| Objects that 32 writers store under a limit of 100, three runs | 103, 103, 104 | 102, 113, 106 |
| Puts beyond the limit that succeed directly after it was reached | not measured | 5 of 200 |
| Puts that are refused directly after a delete has made room | not measured | 0 of 200 |

The wait does not help concurrent writers. The rest comes from a coordinator that was not in the quorum of the previous write.

Unreferenced chunks do not count. They include the bodies of deleted objects for 5 minutes, so a delete would not have made room.

## Metrics

A histogram for each bucket grows with the data, and costs a map lookup for each request. A node instead samples about 100 requests
per second, and reports its 10 busiest and 10 slowest buckets. That costs 11 ns per request (`BenchmarkSampleBucket`), beside 170 ns
for the existing counters (`BenchmarkObserveCall`). A bucket with a very small share of a busy node's requests may have no sample.
