# Reads that wait for a quorum delay their client's other reads

Found by an independent model-run test of the [memory budget](buffer-limits-exceed-memory-bound.md), which caused it.

**How it showed.** 119 Go clients each ran 45 reads of buckets without a quorum. About 1.3% of their reads of a healthy bucket failed, against none at 2fac5f8.

**Cause.** Each pipelined call reserved 256 KiB until it ended, although a waiting read holds no body. With the budget used up, the node stopped reading those connections.

**Fix.** Calls reserve nothing, and bodies are counted where they are held. Loads from the disk, waits for a quorum and queued responses already had
their limits. The write-backs of reads now have one too, of 48 MiB, beyond which a read is refused as overloaded.

A node that really is short of memory still runs few calls of a connection at once. That number now doubles after 50 ms without a large response,
so waiting calls block no later ones for long. Small responses raise it to at most 64 above the running calls; before, their credit had no cap.

**Measured.** With the same clients, 22 reads failed before the fix and none of 13,933 after it. Stalled clients of all kinds took a node to 412 to 486 MB in nine
runs, against a bound of 513 MB.

**Tests.** `TestWaitingCallsDoNotBlockLaterOnes`, `TestLargeReadsAreNotPipelinedWhileMemoryIsShort` and `TestSmallResponsesAllowABoundedBurst` in `internal/transport/rpc`,
and `TestReadsThatWaitForAWriteBackHoldFewBodies` in `internal/testing/simulation`.
