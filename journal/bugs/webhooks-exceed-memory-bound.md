# Each webhook keeps 4,096 keys of its bucket in memory, outside every budget

**Open.** An independent test found it. [`limits/webhooks-exceed-memory-bound`](../../test/knownissues/testdata/limits/webhooks-exceed-memory-bound/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** memory without a bound.

**Trigger:** three nodes with `--cache-size 64MiB`. Buckets with eight webhooks each receive 4,096 objects, four buckets at a time. The keys have 1,000 bytes, which only shortens the script. No rule selects them, so nothing is posted.

**Expected:** at most 579 MB on each node.

**Got:** the live heap of each node grows by 12 MB for each bucket, and stays when the bucket is idle. From about 24 buckets on, it exceeds the soft limit: uploads take several times as long, and nodes peak at 1.1 to 2.0 GB. In a heap profile of an idle node after 20 buckets, these keys and their maps were 248 of 363 MB. By the same measure, a key of 100 bytes costs about 200, so 400 active buckets with one webhook each fill a node (inferred).

**Repeated:** 3 of 3. **Control:** without the rules, all 48 buckets take 402 MB.

**Cause:** `follower.recent` (`internal/access/watch/follower.go:30`, filled in line 109) holds up to 4,096 keys for each partition of each watch, and drops them only for newer ones. A node runs one watch for each subscription, and one for each standby. A node that the collector slows down probably loses its jobs to the others (`internal/control/assignment/scheduler.go:127`), which would explain the peaks.

**Fix:** drop a key from `recent` once the positions have passed it, or at least when the watch is idle.
