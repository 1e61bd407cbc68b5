# A quota refuses small overwrites that add nothing

**Open.** An independent test found it. [`versioning/quota-refuses-overwrite-that-adds-nothing`](../../test/knownissues/testdata/versioning/quota-refuses-overwrite-that-adds-nothing/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** wrong answer.
- **Trigger:** no fault. There are two cases. (1) A bucket is above its byte limit, as after concurrent writes, a restore or a lower quota, and an object of 1,000 bytes is replaced by one of the same size. (2) A bucket with suspended versioning is near its limit, and a null version of 1,000 bytes is replaced by one of 100.
- **Expected:** 200. **Got:** 403 `QuotaExceeded` in both cases.
- **Repeats:** 3 of 3 runs.
- **Control:** a quota that has room for both bodies.
- **Cause:** (1) `internal/model/routing/quota.go:35` tests a growth of 0 too. The Complete of an upload relies on that, because it declares the size 0. (2) `internal/quorum/coordinator/quota.go:32` subtracts the replaced object only without versioning, although a put replaces the null version while versioning is suspended.
- **Fix:** give a Complete a flag of its own, and accept any other replacement whose growth is not positive. Subtract the base if its state is not kept by the write (`VersionState.IsKeptBy`).
