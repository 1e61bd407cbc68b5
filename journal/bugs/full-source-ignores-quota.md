# A node with a full disk enforces no quota

**Open.** An independent test found it. [`versioning/full-source-ignores-quota`](../../test/knownissues/testdata/versioning/full-source-ignores-quota/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** broken promise.
- **Trigger:** one of a bucket's three sources has a nearly full disk, so its copy stores no further bodies. One sequential writer uses all three gateways in turn.
- **Expected:** writes get 403 at the quota. **Got:** every write that the full node coordinates succeeds, on the other two disks. Each bucket held 1.9 MB under a quota of 0.5 MB, and only the script's end stopped it. It lasts for as long as that copy stays, which is for good if no other node has room.
- **Repeats:** 3 of 3 runs, in all 12 buckets.
- **Control:** no disk is full. Each bucket stops at exactly its quota.
- **Cause:** `internal/quorum/coordinator/quota.go:78` takes the usage from the coordinator's own copy, however far that lags. `planQuota` (`internal/control/admin/quota.go:62`) sets no flag in a bucket with one partition.
- **Fix:** let the replies of the token's round carry their sources' counts, and use the highest. Or set the flags in every bucket.
