# A damaged object whose metadata was changed can never be deleted or replaced

**Open.** An independent test found it. [`versioning/damaged-versions-cannot-be-deleted`](../../test/knownissues/testdata/versioning/damaged-versions-cannot-be-deleted/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** the documented remedy fails, and the key is blocked for good. The damage itself exceeds the fault bound.
- **Trigger:** in a bucket with versioning, a large object is copied onto itself to change its metadata, so two versions share one body. A restore does the same. One chunk then rots on all three copies.
- **Expected:** the deletes by ID succeed, and the key takes writes again. **Got:** the delete of each version gets 503 and says to delete the other one. Puts and deletes get 503 too, so the bucket cannot be emptied or deleted either.
- **Repeats:** 3 of 3 runs.
- **Control:** one version. Its delete succeeds, and so does the put.
- **Cause:** `createHead` refuses damaged content (`internal/quorum/archive/change.go:177`). The delete of the current version must promote the damaged older one, and the delete of the older one must repeat the damaged head.
- **Fix:** let a removal carry an entry whose chunks are damaged, as damaged. Or let the delete of a damaged noncurrent version under a damaged head remove both.
