# Unanswered probes held the upload memory

Found by an independent model-run test of the S3 gateway. It was a regression of the [probe of the client](abandoned-write-retransmitted.md).

**Symptom.** The link of 220 clients failed while each overwrote 250 KB. All other uploads of that gateway got `SlowDown` for a minute.

**Cause.** A request kept its share of the memory for complete chunks, or for XML documents, while it waited for the client.

**Fix.** After 1 s of a probe, that share becomes the memory of a stalled connection, which is reset when others need it.

**Related.** After a probe had timed out, its connection refused every later overwrite, because the failure was never cleared. It now lasts for one request.

**Tests.** `TestUnansweredProbesDoNotHoldUploadMemory` and `TestTimedOutProbeDoesNotFailNextRequest`.
