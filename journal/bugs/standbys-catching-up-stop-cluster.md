# Standbys that catch up together stop their whole cluster

**Open.** An independent test found it. [`limits/standbys-catching-up-stop-cluster`](../../test/knownissues/testdata/limits/standbys-catching-up-stop-cluster/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** hang, self-restarts of all nodes, and memory without a bound.

**Trigger:** a cluster of three nodes has 100 standbys. It is stopped with SIGTERM, each origin receives 1,100 objects of 100 bytes (11 MB in all), and it is started again. Plain use does the same: `bucket replicate` for 150 existing buckets of 2,000 objects, one command after another, stopped the cluster from about the 100th command on (2 of 2 runs).

**Expected:** the copy takes seconds, the cluster's other buckets serve, and each node stays within `cache_size` plus 512 MB.

**Got:** every read of an ordinary bucket times out, and so do commands on `_system`. In both runs whose logs were read for it, all three nodes missed their heartbeats and restarted themselves. That took one of them about 45 s, and its copies then started again.

| Standbys | `cache_size` | Result |
|---|---|---|
| 60 | 64 MiB | No read succeeded in 112 s. Peak 1.4 GB, against a bound of 579 MB. |
| 100 | 64 MiB (the script) | Two thirds of the reads failed, and listings still failed after 118 s. Peak 2.0 GB. |
| 100 | 256 MiB (default) | No read succeeded for 90 s. Peak 2.3 GB, against 780 MB. |
| 200 | 64 MiB | All nodes passed 3 GB within 45 s, at which the script kills them. |

`STANDBY_COUNT` and `CACHE_MIB` select the row. **Repeated:** 5 of 5, with 60 to 200 standbys. **Control:** the same number of objects in two of the origins is copied within 10 s, with no failed read, and within the bound.

**Cause:** `keyConcurrency` (`internal/control/standby/copy.go:23`, used in line 55) allows 1,024 copies for each worker, and nothing bounds the sum over a node's workers. The byte budgets (`service.go:29`) weigh only bodies, so small objects pass them. Each copy is a goroutine that retries without limit (`copy.go:108`), and its writes enter the node as a peer's requests. A node had 25,000 goroutines, whose stacks take it past the soft memory limit, so that the collector uses its processors. A node that then answers late loses its jobs to the others after 5 s while it still runs them (`internal/control/assignment/scheduler.go:127`), which adds to the load (inferred).

**Fix:** share one semaphore of keys among a node's workers, and charge each copy a fixed size in `bufferedHeadBytes`. Let these writes yield to clients, as backfills do.
