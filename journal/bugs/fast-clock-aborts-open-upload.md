# A node that restarted with a fast clock aborted an open upload

**Found** by an independent test of fbce5825, with the script `suspected/fast-clock-aborts-open-upload`.

**Symptom.** Complete got 404 after a seventh of `multipart_expiry`.

**Cause.** The sweeper trusted its own wall clock for uploads that predated its start.

**Fix.** It takes ages from the same stored history as the expiry of objects.

**Cost.** See [the design](../designs/cluster-time.md).

**Test.** `TestFastClocksOfRestartedNodesAbortNoUploadEarly`. `TestWallClockJumpDoesNotExpireAnUpload` expected the seventh, and now requires the whole expiry.
