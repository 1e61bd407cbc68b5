# An emptied bucket refuses every write with `QuotaExceeded` while one node is down

**Open.** An independent test found it. [`versioning/quota-stays-reached-while-node-is-down`](../../test/knownissues/testdata/versioning/quota-stays-reached-while-node-is-down/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** wrong answer, and an outage of writes.
- **Trigger:** a split bucket has reached its quota. One of its nodes goes down, and the user then deletes objects to make room.
- **Expected:** writes succeed within 30 s. **Got:** the bucket has no object, and each PUT still gets 403 after 60 s. An SDK does not retry that status. By the code, it lasts until the node returns or its copy is replaced, after `dead_timeout` (10 minutes) at the earliest.
- **Repeats:** 3 of 3 runs.
- **Control:** no node is down. A PUT succeeds about 15 s after the deletes.
- **Cause:** `internal/control/monitor/view.go:114-116` takes the highest count of all sources, including the last report of a node that is down. `planQuota` (`internal/control/admin/quota.go:71`) keeps `HasReachedObjects` or `HasReachedBytes` from that total.
- **Fix:** for a quota, use only the reports of sources that are up and do not lag.
