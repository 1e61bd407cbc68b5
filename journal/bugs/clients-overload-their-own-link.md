# Clients overload their own saturated machine or link

Fixed by [congestion control in the client](../designs/client-congestion-control.md), which has the results, the costs and a limit for phones that share no process. Found in a run of the main job on 450 servers, which has not been repeated. The rest of this file describes the client before that.

**How it showed.** All 47,725 failed operations came from one of 50 load generators, with 800 clients and 2,650 operations a second on four cores.
Its host took 60 to 70% of its CPU time for about 27 s. Within 4 s its packets rose from 8,600 to 46,000 a second, and its bytes from 18 to 67 MB/s.
About 80% of its operations timed out until the CPU time returned. The servers were healthy.

**Cause.** The client takes every late answer for a fault of one node. A queue in its own machine delays all answers, and each further attempt lengthens that queue.
Servers stop such a feedback loop with refusals and hints, but idle servers send neither. None of the client's own limits holds:

- The first hedge of an operation is outside the retry budget.
- `HedgeBudget` ignores answers that take over four hedge delays, and raises the delay to 120 ms at most. The latency estimate raises it to a quarter of the timeout at most.
- An empty retry budget only delays an attempt, by about 45 ms in the first round and 500 ms later, unless a node has refused the request (`startNextAttempt`).
- A client counts as busy by the balance of its retry budget, so an app server that has spent it counts as quiet. It may then close silent connections, as a phone does.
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

**Rejected fixes.** The rule was: while no newer attempt has been answered, a hedge needs the retry budget, and waits for it. Failed reads after a stall of 500 ms, in one run each:

| variant | capacity 1.25 | 1.5 | 2 | cost |
|---|---|---|---|---|
| none | 86% | 80% | 64% | |
| (a) A client stays busy when it has spent its budget | 86% | 80% | 63% | Not measured. |
| The rule for busy clients | 85% | 80% | 58% | Not measured. |
| The same with (a) | 73% | 60% | 0 | Not measured. |
| The rule for all clients, with (a) | 73% | 0.1% | 0 | A phone with an empty budget needs 1.9 s to leave a silent node, not 5 ms. In a silent zone, 289 of 300 such reads fail, against none. |
| The same, and each check of a due hedge is charged | 0 | 0 | 0 | The tests of phones that leave a silent or partitioned zone fail. |

A phone has too few requests to distinguish its own queue from a silent zone. The clients of one process could share that evidence, and now do.

**Test.** `TestReadsSucceedAfterAStallOfTheClientsSharedLink` in `internal/access/dispatch`.
