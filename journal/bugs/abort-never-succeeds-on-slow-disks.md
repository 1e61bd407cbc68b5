# An Abort never succeeded on slow disks

Found by an independent model-run test of slow disks. No release has it. Nothing was lost.

**Symptom.** With an fsync of 300 ms on two sources, 8 of 8 AbortMultipartUpload requests got 503, while puts and parts succeeded.

**Cause.** An Abort was [refused 0.9 s after its arrival](abandoned-write-behind-proxy.md). That check follows the write of the unsettled record, so it counted the Abort's own fsyncs.

**Fix.** An Abort lists the versions of the parts as it starts. After 0.9 s it lists them again, on its unsettled record, and goes on if the first listing ended in time
and no part has changed. An earlier check alone would be unsafe: a part is acknowledged on the settled record while the write of the unsettled one is delayed.

**Cost.** One more listing for each Abort, concurrent with its first read, and a second for a slow one.

**Test.** `TestSlowAbortFailsOnlyIfUploadMayHaveResumed` in `internal/s3/multipart`.
