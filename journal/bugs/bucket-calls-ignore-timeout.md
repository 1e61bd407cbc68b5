# Bucket calls ignored the client's timeout

**Found by** an independent model-run test of the Go client.

**How it showed.** With two or more nodes paused, `CreateBucket`, `DeleteBucket` and `ListBuckets` took 23 to 47 s at a `Timeout` of 3 s.
`ls --source` ignored `--timeout` in the same way.

**Cause.** Only the dispatcher received `Timeout`. The administrative client allows 15 s for each attempt, in two passes over its nodes.

**Fix.** `Timeout` bounds each administrative request. Two earlier attempts with that bound failed beside one paused node, so no step may spend it on one:

| Wait | Now |
|---|---|
| 1 s for the ping of each silent node | Pings are hedged after 100 ms. |
| The whole timeout, at a node that answers its ping and then falls silent | The client keeps pinging it, and turns to another node after a third of the timeout. |
| The leader's poll of all nodes, in `ListBuckets` | It reads only the names in the directory. |
| 3 s in a refresh of the directory, at a source that answers the probe and then falls silent | After 300 ms the refresh also pulls from the next source. |

**A regression.** An independent model-run test found that `ListBuckets` first fetched whole configs, 2,000 to a page. With CORS rules that exceeded
a frame, and at 2 Mbit/s the timeout. It now fetches names, in pages that start at 250 and grow while they are fast. Every
administrative page also ends at 2 MiB (`TestPagesOfLargeItemsFitAFrame`, `TestPagesGrowOnlyWhileTheyArriveQuickly`).

**Cost.** A deletion that needs longer than `Timeout`, as that of a bucket with very many partitions can, fails or has an unknown outcome.
Each request starts with a ping.

**Tests.** `TestTimeoutBoundsBucketCalls` and `TestBucketCallsSucceedBesidePausedNode` in `client`, and `bucket_timeout_test.go` in `internal/testing/simulation`.
