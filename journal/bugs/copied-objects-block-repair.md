# A bucket with many copies of an object is never repaired, moved or drained

**Open.** An independent test found it. [`limits/copied-objects-block-repair`](../../test/knownissues/testdata/limits/copied-objects-block-repair/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** a state that never heals.

**Trigger:** four nodes have `--disk-capacity 2GiB`. A client stores an object of 20 MiB, and copies it to 200 keys of the same bucket, which the manual advertises as free: a copy shares the body. The bucket takes 23 MiB on each disk. One of its nodes dies. Without `disk_capacity`, 3,000 copies of 100 MiB, made in 8 s, did the same on a disk with 58 GiB free.

**Expected:** after `dead_timeout`, the empty fourth node receives the 23 MiB.

**Got:** the bucket stays on two copies for good, so the next failure stops it. `bucket move` is refused, and `node drain` waits without end: `no node ... has room for 4215326976 bytes`. No flag overrides that. `node list` shows 3.9 GiB of data on disks of 2 GiB. Any key with the write right can put a bucket into this state, unless it has a quota.

**Repeated:** 4 of 4. **Control:** with 20 copies, the dead node is replaced within seconds.

**Cause:** the summary adds the full size of every entry, also of those that share their chunks (`internal/storage/schema.go:232`, and line 235 for noncurrent versions). `EstimateDiskBytes` (`internal/control/monitor/view.go:130`) takes that for disk space, and both the placer (`internal/control/placement/choose.go:246`) and `reserveSpace` (`internal/control/admin/move.go:241`) refuse by it. A restore and a change of metadata in a versioned bucket share bodies too (inferred from the code).

**Fix:** report the bytes of each source's distinct chunks and inline bodies, and place by those.
