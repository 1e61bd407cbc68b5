# A split ends the download of a noncurrent version that was moved to another key

**Open.** An independent test found it. [`versioning/split-ends-download-of-deleted-version`](../../test/knownissues/testdata/versioning/split-ends-download-of-deleted-version/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** a failed download, minor.
- **Trigger:** no fault. A large version that has been noncurrent for over 5 minutes is copied to another key and deleted by its ID, during a download of it. A split then separates the two keys. The script takes 6 minutes.
- **Expected:** the download finishes. **Got:** it is truncated a few seconds after the delete.
- **Repeats:** 2 of 2 runs.
- **Control:** no copy.
- **Cause:** the fix of the same bug for renamed objects sets `readableUntil` only when a key's head is replaced. `isObjectReplaced` (`internal/storage/blob.go:84-86`) excludes hidden keys, and so the tombstone of an archive row. The copy still pins the blob, so the split does not pass it to the child.
- **Fix:** count the tombstone of an archive row as a replacement.
