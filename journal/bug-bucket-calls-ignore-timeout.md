# Bucket calls ignore the client's timeout (open)

**Found by** an independent model-run test of the Go client.

**How it showed.** With two or more nodes paused, `CreateBucket`, `DeleteBucket` and `ListBuckets` took 23 to 47 s at a `Timeout` of 3 s.
`ls --source` ignores `--timeout` in the same way.

**Cause.** Only the dispatcher receives `Timeout`. The administrative client allows 15 s for each attempt, in two passes over its nodes.

**Failed attempt.** With `Timeout` as the bound of each administrative request, 1 of 3 calls of `DeleteBucket` failed at 3 s while only one
of four nodes was paused, in its `bucket.show` request. The handlers wait for silent nodes with fixed timeouts of up to 3 s. Failing beside a healthy
quorum is worse than failing late, so the bound was removed. A fix must first fit those waits to the request's timeout.

A second attempt selected the node by a hedged ping, and read only the directory. `ListBuckets` still timed out beside one paused node on a busy
machine, so it was reverted too.

**Test.** `TestTimeoutBoundsBucketCalls`, an expected failure.
