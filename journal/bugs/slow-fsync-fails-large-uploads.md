# With slow fsyncs, a few concurrent clip uploads all fail

**Open.** An independent test found it. [`overload/slow-fsync-fails-large-uploads`](../../test/knownissues/testdata/overload/slow-fsync-fails-large-uploads/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** failed requests; the goodput of large uploads is zero.

**Trigger:** `strace` delays each fsync of three otherwise idle nodes by 200 ms. Eight S3 clients upload clips of 6.7 MB, one after the other, beside one upload of 7 KB a second.

**Expected:** slow uploads, at about the one clip a second that two clients get.

**Got:** 32 of 32 uploads get 503 `ServiceUnavailable` after 3 s. With `FSYNC_DELAY=30ms CONCURRENCY=48 UPLOAD_COUNT=144`, which resembles a hard disk, 133 of 144 failed (one run, on two CPUs).

**Repeated:** 3 of 3.

**Control:** with 10 ms, all succeed. So do all with 200 ms and `CONCURRENCY=2`.

**Cause:** for 2 s after any small write, a store admits only 4 MiB of chunks at a time (`maxSharedBulkBytes`, `internal/storage/commit.go:22`). That gives about 2 MiB per fsync, whatever the disk's bandwidth. Each upload queues six chunks, and each chunk has a fixed timeout of 3 s (`internal/access/dispatch/dispatcher.go:26`), which no server setting changes. One late chunk fails its whole upload. No upload is refused at its start, and chunks that have timed out are still written (`context.Background()`, `internal/quorum/replica/replica.go:171`). So the queue stays above 3 s, and holds only chunks of failed uploads.

**Fix (untested):** scale the limit with the duration of an fsync, drop queued chunks whose deadline has passed, and extend a chunk's timeout while its sources make progress. Let new uploads wait for running ones.
