# Reads that wait for a quorum delay their client's other reads

Found by an independent model-run test of the [memory budget](bug-buffer-limits-exceed-memory-bound.md), which caused it. Open; no fix has been tried.

**How it showed.** 119 Go clients each ran 45 reads of buckets without a quorum. About 1.3% of their reads of a healthy bucket failed, against none at 2fac5f8.

**Cause.** Each pipelined call reserves 256 KiB until it ends, although a waiting read holds no body. With the budget used up, the node stops reading those connections.
The reservation stays, because a burst of reads otherwise takes the whole node past its memory bound without any fault.

**Untried design.** Reserve when a body is loaded.

**Test.** `TestWaitingCallsDoNotBlockLaterOnes`, an expected failure.
