# Clients overload their own saturated machine or link

Open. Found in a run of the main job on 450 servers.

**How it showed.** All 47,725 failed operations came from one of 50 load generators, with 800 clients and 2,650 operations a second on four cores.
Its host took 60 to 70% of its CPU time for about 27 s. Within 4 s its packets rose from 8,600 to 46,000 a second, and its bytes from 18 to 67 MB/s.
About 80% of its operations timed out until the CPU time returned. The servers were healthy.

**Cause.** The client takes every late answer for a fault of one node. A queue in its own machine delays all answers, and each further attempt lengthens that queue.
Servers stop such a feedback loop with refusals and hints, but idle servers send neither. None of the client's own limits holds:

- The first hedge of an operation is outside the retry budget.
- `HedgeBudget` ignores answers that take over four hedge delays, and raises the delay to 120 ms at most. The latency estimate raises it to a quarter of the timeout at most.
- An empty retry budget only delays an attempt, by about 45 ms in the first round and 500 ms later, unless a node has refused the request (`startNextAttempt`).
- Pings wait in the same queue, so live nodes look silent. Quiet clients then dial, and operations that have tried every candidate start lookups, which are hedged too.

**Measured.** On the virtual clock, 2 app servers and 140 phones send 475 reads a second through one FIFO queue to 12 nodes. Each request costs one round trip of the queue's capacity, and a dial two.
The model has no packet loss, writes or S3 clients. After a stall of 500 ms, with capacity for 1.25 times the reads, 10 s had these counts per read:

| first attempts | first hedges | further attempts | lookups | pings | dials | round trips in all |
|---|---|---|---|---|---|---|
| 1.00 | 0.99 | 2.13 | 0.47 | 0.29 | 0.18 | 5.2 |

The share of failed reads, in one run each:

| capacity / offered load | no stall | stall of 100 ms | 500 ms | 1 s |
|---|---|---|---|---|
| 1.25 | 0 | 74% | 86% | 93% |
| 2 | 0 | 0 | 64% | 85% |
| 3 | 0 | 0 | 0 | 45% |
| 4 | 0 | 0 | 0 | 0 |

If only first attempts use capacity, no read fails at 1.25 and 500 ms.

**Test.** `TestReadsSucceedAfterAStallOfTheClientsSharedLink` in `internal/access/dispatch`, an expected failure.
