# A quota counts an object twice after its delete marker has been removed

**Open.** An independent test found it. [`versioning/quota-counts-undeleted-object-twice`](../../test/knownissues/testdata/versioning/quota-counts-undeleted-object-twice/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** wrong answer.
- **Trigger:** no fault. In a bucket with versioning, objects are deleted and then recovered in S3's usual way, by deleting their markers. Any other delete of a current version by its ID does the same.
- **Expected:** with 5 MiB in all versions and a quota of 10 MiB, a PUT of 1 MiB succeeds. **Got:** 403 `QuotaExceeded`, for as long as the recovered objects stay current. No listing shows the missing half.
- **Repeats:** 3 of 3 runs.
- **Control:** the markers stay, so the same 5 MiB are noncurrent.
- **Cause:** a promotion copies the version into the head and keeps its archive row (`internal/quorum/archive/change.go:51-58`). `internal/storage/schema.go:230-235` counts both, and `internal/quorum/replica/usage.go:9` adds them. The token of a put that is then abandoned leaves such a row too.
- **Fix:** do not count the archive row whose ID is that of its key's head. Listings need the row, so it cannot simply be deleted.
