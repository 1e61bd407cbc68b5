# After delete markers on full disks, the versions below them cannot be deleted

**Open.** An independent test found it. [`durability/delete-markers-block-version-deletes`](../../test/knownissues/testdata/durability/delete-markers-block-version-deletes/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** broken promise.

**Trigger:** no fault. The disks are full of uploads. A client deletes keys of a bucket with versioning until the deletes fail. That frees nothing, so it then deletes the versions below the markers by their IDs.

**Expected:** those deletes succeed and free space. **Got:** all 32 deletes of versions of 200 KB get 507, "too few for write-backs", in every retry. The space of deletes is unused. Further deletes without an ID get 503 instead of 507.

**Repeats:** 3 of 3 runs. `run control` deletes the same versions without markers, and passes.

**Cause:** each marker first archives the head in the space of `ClassQuorum` (`internal/quorum/archive/archive.go:54`), until that is used up. The delete of a version gets `ClassDelete` only if the key's head is live (`internal/quorum/replica/space.go:106`, and `ClassifyWrite` in `internal/storage/space.go`). A marker is a tombstone, so the delete counts as one that frees no space, and gets the exhausted `ClassQuorum` at most. By the code, `noncurrent_days` is refused in the same way.

**Fix:** classify a removal by the row that it removes, not by the head. Keep archive rows above the floor of `ClassMetadata`, so that they cannot take the space that reads and recoveries need. That would also prevent the trigger of `power-cut-on-full-disks-stops-bucket`.
