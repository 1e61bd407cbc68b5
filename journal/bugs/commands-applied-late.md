# Abandoned commands undid later ones that changed nothing

Found by independent model-run tests of reconfiguration and of the S3 gateway.

**How it showed.** A failed DeleteBucket deleted the bucket after a later CreateBucket had succeeded. A failed `abort-move` cancelled a
move that the operator had confirmed since. Behind a proxy that keeps its upstream connection open, a paused gateway made a
bucket public after a later request had made it private.

**Cause.** One source had accepted the proposal, and finished it after its restart. The later command found nothing to change, and so
chose no version that would have excluded it. Behind the proxy, the state of the socket did not show that the client had left.

**Fix.** A repeated move, an abort of an idle bucket and a repeated split now write. So does the deletion of an absent record, as in
`rebalance --cancel`. Tools such as rclone create their bucket before each upload, and a config version for each would make every
client stale. So a deletion records an intent first, and a creation of an existing bucket has a successor chosen only while that
intent is open. A deletion of a free name fences an open creation likewise. A prepare phase would not have sufficed: a later round
that includes the one acceptor adopts its value again.

The gateway takes a bucket request's age from the kernel (Linux). After 0.9 s, it applies the change only to a config version
that it knew before then, and otherwise answers 503.

**Cost.** A repeated `bucket move` during the joint step restarts its verification. A bucket request that waits for 0.9 s in an
overloaded gateway must be sent again.

**Left open.** A proxy that itself holds a request back, or a client that gives up within 0.9 s behind a proxy that hides the close.
No gateway can tell such a request from a new one: the signed date has a resolution of a second, and may be 15 minutes off.
`TestBucketRequestDelayedInTransitDoesNotUndoLaterOne` is the expected failure.

**Tests.** `internal/testing/simulation/command_fence_test.go`, `TestBucketRequestsThatWaitedInPausedNodeDoNotApplyLate`.
