# A listing of versions with a delimiter always gets 503 after many deletes under one prefix

**Open.** An independent test found it. [`versioning/version-listing-fails-on-many-deleted-keys`](../../test/knownissues/testdata/versioning/version-listing-fails-on-many-deleted-keys/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** failed requests, for good.
- **Trigger:** no fault. One partition has had 3 million keys deleted under `tmp/`, and has versioning. The script takes about 4 minutes and 4.5 GB.
- **Expected:** ListObjectVersions with the delimiter `/` answers, if need be with a truncated page. **Got:** 503 after 3 s, every time, in a bucket with one object. ListObjects answers at once. A million deleted keys cost about 1.6 s on four busy cores, so a faster machine needs more of them.
- **Repeats:** 2 of 2 runs, with 5 of 5 listings each.
- **Control:** the deleted keys have no common prefix. The first page then takes 0.1 s.
- **Cause:** a listing of versions reads every tombstone, because it may be a delete marker. It can end a page early (`internal/quorum/coordinator/list.go:63`), but not within a common prefix (`internal/quorum/coordinator/merge.go:169-171`). So each retry starts the whole prefix again.
- **Fix:** keep delete markers apart from other tombstones in the index. Or let a page carry a position within a common prefix, and let the dispatcher continue from it with a new timeout.
