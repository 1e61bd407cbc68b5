# A bucket on removed nodes shows as healthy

**Found by** a review. **Open.**

**Symptom.** Two sources of a bucket are on removed, stopped nodes, where an earlier release could create them. Reads are refused, and
`bucket show` says `waiting`, but `status` says `ok`.

**Cause.** Removed nodes are not polled, and `monitor.View.GetNode` takes a node that has not been polled for up.

**Test.** `TestBucketOnRemovedNodesIsNotHealthy` in `internal/simulation`, an expected failure.
