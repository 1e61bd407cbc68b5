# A bucket on removed nodes showed as healthy

**Found by** a review.

**Symptom.** Two sources of a bucket were on removed, stopped nodes, where an earlier release could create them. Reads were refused, and
`bucket show` said `waiting`, but `status` said `ok`.

**Cause.** Removed nodes were not polled, and `monitor.View.GetNode` takes a node that has not been polled for up.

**Fix.** A removed node is polled while a config lists it. Counting it as down instead would stop the placer from moving copies off
removed nodes that still run.

**Cost.** Once a node has been removed, each poll scans the configs in memory. This was not timed.

**Test.** `TestBucketOnRemovedNodesIsNotHealthy`.
