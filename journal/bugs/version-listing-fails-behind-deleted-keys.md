# A listing of versions with a delimiter fails for good behind millions of deleted keys

**Open.** An independent test found it. [`limits/version-listing-fails-behind-deleted-keys`](../../test/knownissues/testdata/limits/version-listing-fails-behind-deleted-keys/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** failed requests, without end.

**Trigger:** a versioned bucket has one object, and has had millions of keys under `tmp/`, which are all deleted. A client lists its versions with the delimiter `/`, as the console's browser does. The script needs 2 million keys, because it sets `Options.Timeout` to 1 s. With 4 million, the default timeout and S3's ListObjectVersions fail too.

**Expected:** the one version, if need be over several pages.

**Got:** every attempt fails on an idle, healthy cluster, with `unavailable: too few sources of bucket clips agreed` (S3: 503). It never recovers: tombstones stay for good, and do not count towards a split.

**Repeated:** 3 of 3. **Control:** without the delimiter, the same listing succeeds in pages of 131,072 deleted keys.

**Cause:** a listing of versions visits every tombstone, at about 1 µs each (`internal/storage/scan.go:126`). A page normally ends after eight scans, but `markPosition` refuses to end it inside a common prefix (`internal/quorum/coordinator/merge.go:170`, `list.go:63`). So one request must cross all of that prefix's tombstones, and each retry starts again. `ListFirstItem` (`object_versions.go:156`) crosses them in one request too: `bucket delete` took 13 s behind 4 million.

**Fix:** let the position item say that its common prefix has not been reported, so that the next page continues inside it. Or keep delete markers apart from plain tombstones in the index.
