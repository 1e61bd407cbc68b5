# The limits of a node's buffers summed to more than its memory bound

**Found by** a review of the documents. Stalled S3 transfers, together with native clients that neither finish their requests nor read
their responses, then took a process with a cache of 1 MiB to 573 and 606 MB in two runs. The bound is 513 MB.

**Cause.** Each kind of buffer had its own limit, and nothing spanned them.

**Fix.** They also share a `membudget.Budget`. After each collection the server sets it to what the buffers hold plus the memory that is
free below the soft limit. So it also makes room for what no buffer counts, such as buckets, native connections and backfills.
[Deployment](../../docs/guide/sizing.md#memory) lists what gives way first. While memory is free, every limit is as before.

Lower fixed limits were rejected: the S3 limits alone sum to 544 MiB, so each kind would have lost most of its memory even on an otherwise idle node.

A first version let transfers take the memory of all S3 connections, and measured only when a collection happened. In one of two runs a small put
then failed for 30 s. Connections without a transfer now have their own floor, and a node that is short of memory collects every 5 s.
It also reached 524 MB, because pipelined reads load their bodies before any response is queued. Each such call then reserved 256 KiB, which
[delayed other reads](waiting-reads-block-healthy-bucket.md) and was removed. With it, each consecutive small response of its connection exempted one call. A heavier mix, with partial XML bodies and a burst of 2,400 such reads before, during or after the
transfers, took 411 to 488 MB in 18 runs. It took up to 616 MB while one small response exempted all calls and each collection renewed the reservations' room.

**Cost.** 100 S3 clients that put and got objects of 8 MiB took as long as before, without a failure, and the node peaked at 458 MB instead of 530 MB (two runs each).
Near the bound, a node refuses new transfers, pipelines fewer large reads, and closes stalled connections earlier than each limit alone would.

**Not covered.** Forwarded and exempt requests, requests queued for peers and replication's transfers keep their fixed limits. Their memory shrinks the
budget, but the budget does not shrink them. `TestRunningRequestsOfPeersFollowTheMemoryBudget` in `internal/serving/admission` shows one such limit, as an expected failure.

**Tried.** Running requests were counted in the budget, large ones started only within it, and the limit of requests queued for peers followed it. That passed the test,
but hardly changed a process. Under 480 S3 writers with two sources paused, the busiest node peaked at 359 to 376 MB instead of 364 to 374 MB. With `GOMEMLIMIT=150MiB`
it still took 258 to 261 MB, instead of 272 to 276 MB (three runs each). The change was dropped. It left out replication's transfers, and no run reached the default bound.

**Tests.** `TestStalledS3AndNativeClientsStayWithinMemoryBound` in `internal/app/server`, `TestLargeReadsAreNotPipelinedWhileMemoryIsShort` in `internal/transport/rpc`,
and `TestBuffersShareFreeMemory` in `internal/flow/membudget`.

## Bursts of reads on established connections

An independent model-run test added stalled XML bodies, and 100 clients that sent 24 reads of 256 KiB each after a ping. It measured 685 to 800 MB
without the budget, and 484 to 590 MB with it, above the bound in 4 of 9 runs.

**Cause.** Small responses exempt pipelined calls from their reservation, at that time all of them. Heap profiles showed up to 300 MB of bodies: loaded from the disk all at once, and then
queued faster than the sweeper closed their connections.

**Fix.** A store loads at most 16 MiB of inline bodies above 32 KiB at a time. From 16 MiB above the limit of queued responses, the goroutine that queues
one closes a slow client itself. The same clients then took 437 to 466 MB in 12 runs. The cost in speed was not measured.

**Tests.** `TestReadsThatWaitForTheDiskHoldFewBodies` in `internal/storage`, and `TestBurstOfResponsesIsBoundedWithoutTheSweeper` in `internal/transport/rpc`.
