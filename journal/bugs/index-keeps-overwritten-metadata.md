# The index keeps the metadata of overwritten objects, and fills a small disk

**Open.** An independent test found it. [`durability/index-keeps-overwritten-metadata`](../../test/knownissues/testdata/durability/index-keeps-overwritten-metadata/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** space leak. It is bounded, so it matters only on small disks or under a small `disk_capacity`.

**Trigger:** no fault. One client overwrites one key 8,000 times, with 8 KB of metadata, content headers and tags, and then deletes it.

**Expected:** the space returns. **Got:** the empty store uses 41 to 43 MiB on disks of 64 MiB, and refuses uploads with 507 after 5 to 7 MB of objects. On disks of 2 GiB it uses 60 to 94 MiB. A restart frees nothing; a `REBUILD` frees all.

**Repeats:** 2 of 2 runs. `run control` sends the same bytes as bodies, ends with 3 MiB, and passes.

**Cause:** each bundle row carries whole accepted operations (`internal/storage/accepted_checkpoint.go:30`). The bundles are limited by count and not by bytes (`internal/storage/publish.go:48`), and `clearRows` leaves them in the index (`internal/storage/deferred.go:75`). The index of the empty store had 4,115 such rows with 33 MB. They are live for Pebble, so no compaction removes them.

**Fix:** delete the obsolete bundles by a range deletion when they are cleared, and clear them once their bytes exceed a fraction of the memtable, or the store is idle.

**Same mistake (reasoned):** the accepted value of a multipart object with 10,000 parts adds 250 KB to its bundle.
