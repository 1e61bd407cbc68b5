# Waiting transfers ignored a raised bandwidth limit

Found by an independent model-run test of the operator's commands.

**How it showed.** 60 s after a limit of 100 KiB/s was removed, 3 to 9 of 20 refilling buckets were still degraded.

**Cause.** Each batch slept for the delay of its reservation at the old rate.

**Fix.** A change replaces the limiter and wakes the batches, which reserve again.

**Cost.** Each change allows one more burst of 1.5 MiB.

**Tests.** `TestChangedBandwidthLimitAppliesToWaitingBatches`.
