# Connection fan-out: direct connections against forwarding

## Problem
80,000 clients cannot each hold a socket to every source that they use: a server has 20,000 file descriptors, and a
handshake costs far more than a read. A client can connect to a source, or ask a node that it is already connected to
to forward. The first costs sockets and handshakes; the second costs a hop and server CPU.

## Method
```
go build -o reelstore ./cmd/reelstore
go run ./internal/testing/loadtest -binary ./reelstore -nodes 12 -buckets 100 -clients 500 -pool N -step 1500,4s -step 5000,4s
```
Twelve server processes are pinned to one core each, with TLS on. The clients read 6.7 KB objects at random from 100
buckets, and every answer is checked. The three pool sizes ran alternately, three times each; a cell lists the last
second of each run.

The 32-core machine had a background load average of 36 to 67, also on the pinned cores. Counts are reliable;
latency and CPU time are only indicative. At 400 requests a second per node almost nothing is batched, so the CPU time
per read is several times that of a busy node. Nothing here ran on separate machines.

## Options

| pool per client | connections | forwarded | attempts per read | p50, ms | p99, ms | server µs per read |
|---|---|---|---|---|---|---|
| 256: direct | 3,677 / 3,753 / 3,588 | 0 / 2 / 0% | 1.01 / 1.06 / 1.00 | 0.7 / 0.9 / 0.7 | 4.1 / 9.5 / 2.3 | 338 / 364 / 314 |
| 4: direct until full | 2,000 / 2,012 / 2,012 | 26 / 29 / 25% | 1.04 / 1.08 / 1.01 | 0.9 / 1.0 / 1.1 | 7.5 / 8.7 / 4.3 | 361 / 397 / 430 |
| 1: always forward | 512 / 512 / 506 | 62 / 71 / 62% | 1.22 / 1.07 / 1.20 | 1.3 / 0.8 / 1.6 | 8.0 / 6.2 / 7.8 | 422 / 378 / 515 |

**Chosen: direct until the pool is full, then forward.** Direct is cheapest per read, but its connection count was still
rising towards clients times nodes when the runs ended. A pool of 4 bounds that, for 7 to 37% more server CPU. Both ends
remain available through the pool size. A pool of 1 is a poor choice: a hedge needs a second node, which evicts the only
connection, and the attempts per read show it.

A client below about 15 requests a second also stays with a source that it is connected to. Load then spreads over the
population of clients rather than within each, and a phone holds one connection per bucket instead of three.

## 80,000 clients

The choice above did not survive the full population, and quiet clients now forward **before** their pool is full. Each row is one
run of `benchmarks/run-pinned` on nine pinned nodes at load averages of 20 to 240. The generator was short of CPU in every
failing run, and its slowness provokes hedges too, so the rows show mechanisms rather than capacities.

| Policy | Workload | Result |
|---|---|---|
| Direct until the pool is full | Retry storm, TLS, 60,000/s | Collapsed in the warm-up: up to 7,200 handshakes and 11,100 failed or refused ones a second, 5,000 to 11,000 requests admitted. |
| Forward unless the bucket draws about a request a second; delay hedges that need a handshake | The same at 24,000 to 60,000/s | Still collapsed, now in the generator: a client's TLS handshake cost about 1 ms on the loaded machine, and the search for a free port a third of its CPU time. |
| The same, generator fixed | Plaintext, 8,000/s | 9,000 to 10,000 connections a node, and every operation succeeded. The old policy was not run at this rate. |
| The same | Viral key, plaintext, 36,000/s | 31% served. A refused phone dialled every other node at once: up to 19,400 refused handshakes a second. |
| No dial for 1 s after a refused handshake; hedge delay up to 1 s | Viral key, 25,000/s | 53% served. The dials all went to the key's sources, whose confirmations then slowed the cache nodes. |
| Dial a random node, not a source; no dial for 1 s after a forwarder's refusal (chosen) | The same | 87% served, and all of it after 18 s. |

What remains is the first slow answer: a phone cannot tell a slow node from a silent one, and dials after 4.5 ms. A longer
wait would avoid up to 80,000 handshakes under a viral key, and add itself to the p99 when a node goes silent. That was not measured.
The price of the policy is a forwarded hop for most requests of quiet clients.

## Telling a slow node from a silent one

The busiest of nine pinned nodes is silent, under 80,000 clients with TLS. One run each, in this order, with other work landing between them.

| change | operations/s | affected read / write p99 | requests per operation, before and during |
|---|---|---|---|
| None (the generator fell behind) | 20,000 | 1.4 s / infinite | 1.7 to 2.0, 1.52 |
| A first request carries the bucket's name | 16,000 | 40 / 89 ms | 1.12, 1.18 |
| A ping precedes the dial; the delay follows the kernel's round trip; the first request leaves with the proof | 16,000 | 30 / 68 ms | 1.15, 1.25 |
| A hedged confirmation also asks the slow peer; sweeps in slices | 16,000 | 15 / 36 ms | 1.30, 1.44 |
| No rounds on a network with short round trips | 12,000 | 18 / 37 ms | 1.14, 1.33 |
| No poll moderation on loopback | 12,000 | 9.9 / 17 ms | 1.09, 1.16 |

A write takes two requests, so 1.06 is the floor. A phone's own latency samples were the wrong guide: its only one usually included a handshake.

**How long to wait before a dial** is a trade-off. With `workloads/viral-key-one-machine.toml`, 25 ms more raised the viral key's
success from 99.89% to 100%, and cut its p99 from 188 to 121 ms. But on nine nodes over 1% of the requests meet the silent node, so
those 25 ms would add to the p99 above. The extra wait was then twelve round trips, up to 25 ms. Traces on 36 real machines showed 24 ms
until the ping, 30 ms until the dial, and 12 ms until the answer. With three round trips, up to 6 ms, and six hops instead of eight in the hedge
delay, the affected read p99 fell from 69 to 52 ms, and the viral key stayed at 100% with a p99 of 215 instead of 255 ms. Those are single runs,
and the second also had a cache-node policy that was reverted.

With seven generator cores for 16,000 operations a second, one cold start collapsed into repeated handshakes, with the generator saturated.
A slow first handshake is since hedged after 120 ms instead of 25. That did not remove the collapse: a later warm-up on seven saturated generator
cores, at 12,000 a second, served 16% for the whole run.

## Resuming

A node that resumed after 5 s found the requests, pings and handshakes of about 3,000 phones that other nodes had long served. It ran them all,
counted as overloaded, and refused the phones that were still connected only to it.

| variant, one run each, nine pinned nodes | affected read / write p99 | longest stall | success |
|---|---|---|---|
| As it was, without backoff | 11.4 / 22 ms | 2.5 s | 99.98% |
| Phones close a silent connection, and the node skips closed ones (chosen), without backoff | 10.9 / 21 ms | 50 ms | 100% |
| Also a ping 1 ms earlier, and a latency peak that halves in 1 s instead of 3, with backoff | 9.3 / 25 ms | 61 ms | 100% |

Commits 3932ad4 and 3820cf3 then ran alternately on an otherwise idle machine, without backoff. Other work lies between them too.

| commit | read p99 | write p99 | longest stall | success |
|---|---|---|---|---|
| 3932ad4 | 31.9, 10.6, 9.6 ms | 36, 17, 16 ms | 2.1 s, 173 ms, 42 ms | 99.886, 100, 100% |
| 3820cf3 | 10.1, 8.1, 8.1 ms | 23, 21, 15 ms | 59, 40, 24 ms | 100% each |

The first old run was already overloaded in its warm-up. Later commits had 11.8 to 20.7 ms and stalls of 66 to 214 ms in four runs on a busy machine,
before the accept defect under "Reconnecting" was fixed. The earlier ping costs about 0.02 requests per operation, and more on slow cores.

Reasoned, not built: a cancel frame must still be read and decrypted. Serving the backlog of a pause last would delay clients that have no other node.

**The reported stall was not an upper bound.** It counted from the start of the request that ended it, so a late, fast request hid the wait of an
earlier one. The first two rows have that error. Merging the completions of all shards was not built: most affected buckets see two writes a
second, so one slow write is a stall either way.

## Reconnecting

A cold start of 80,000 clients at 12,000 operations a second had a read p99 of 59 ms, although its handshakes are full ones. The reconnect
storm at the same rate was far worse, so its cost had to be the closing of 10,000 connections a node.

| variant | affected read p99 | success |
|---|---|---|
| As it was | 1.14 s | 99.74% |
| Twice the handshake rate under load (a wrong guess; reverted) | 1.56 s | 99.89% |
| Disconnects beyond a burst of 128 are handled at 2,000 a second and core (chosen; two runs) | 142 and 108 ms | 100% |

On 36 real machines the cost is the packets of those closes: four each, for 2,400 connections a node. One run each, at 5,000 operations a second:

| variant | affected read / write p99 | longest stall | requests per operation |
|---|---|---|---|
| Orderly close | 754 / 942 ms | 1.25 s | 1.51 |
| Reset (chosen) | 309 / 412 ms | 651 ms | 1.35 |

**A regression that no test caught.** With the reset, the storm on one machine had a read p99 of 33 ms. Half an hour later it served 66, 65 and 72%.
The first guess, a saturated generator, was wrong. The accept loop slowed to 40 a second whenever any client task awaited the next pass. Since the event
loop had begun to yield before its first pass, the paced clean-ups made that true for 4 s. A backlog now means more tasks than one pass reads. Two runs
then served 100%, at a p99 of 128 and 223 ms.

## The client's CPU time

A generator spent 60 µs on a multiplexed read at 40,000 a second on four cores. System calls took 36% of that and the scheduler 19%: cores that are half
idle wake up for nearly every request. On one saturated core, with 64 goroutines and TLS, the public client's read of 6.7 KB costs far less.

| change | result |
|---|---|
| The public client reuses body buffers, as the generator did already (chosen; three alternating runs, with other changes of that hour) | 14.4 to 15.4 µs and 8.9 KB of garbage became 11.2 to 12.1 µs and 2.3 KB |
| Pooled operations, channels and timers (two runs; removed) | 60 µs became 55 and 60. A reset timer also makes Go scan all timers of its processor, which was half of an overloaded generator's time. |
| One event loop for all connections of a generator, on top of that (two runs; removed) | 55 and 58 µs, and a p99 that was 2 ms higher |

The rest is flat: system calls 17%, AES 15%, allocation 12%, the timer and `select` 8%, the clock 5%, the checksum 4%.

## What failed
- **Hedging a slow handshake with another handshake.** When 1,500 clients started together on the overloaded machine,
  they held 8,754 / 7,438 / 11,484 connections after one second, although each needed two. A hedge now prefers any
  connected node, and further handshakes are spaced by 50 ms or more: 4,772 / 6,053 / 4,360 in alternate runs. By the
  third second the gap had narrowed (8,003 to 9,758 against 9,995 to 11,484), attempts per read were higher (2.4 to 2.8
  against 1.4 to 2.1), and latency showed no clear difference. A cold start still dials more than it needs, because a
  client cannot tell a slow node from a silent one within 4 ms.
- **A hedge delay that moved only in small steps.** It tracks the 98th percentile, by +12.5% after a slower answer and
  -0.25% after a faster one. After an overload it stood near a second, and clients at 3 requests a second kept it: with
  a source then paused, p99 was 840 to 1,330 ms. The delay now halves whenever it exceeds eight times a measured
  latency, and ignores answers from a node that forbids hedging.
- **Relying on measured latency to avoid a silent node.** After 4 ms of silence its estimate is within the noise of the
  choice, so a new client could lose a lookup and then a read to the same node (7.4 ms in virtual time). A node that a
  hedge has overtaken is now avoided until it answers, and the worst case is under 5 ms.
- **Letting every first-round attempt through without budget.** This was meant to stop buckets without a quorum from
  spending the budget of healthy ones. Under threefold overload it raised attempts per read from 1.11 to 1.4. It now
  applies only to nodes that do not forbid hedging.

## Known limits
- A full pool never replaces a useful connection by a better one, so a client that filled its pool with cache nodes
  keeps forwarding through them after the bucket has cooled (the likely reason why 84% of reads were still
  forwarded 5 s after a peak, with a pool of 4 on 12 nodes).
- The retry budget is per client, not per bucket.

## The switch
`dispatch.Options.IsBackoffDisabled` retries at once and without budget. It exists so that load tests can play clients
that never back off. Against nodes that refuse everything, 1,000 reads send fewer than 1,150 requests without it, and
one read sends more than 400 in 100 ms with it (`TestOverloadIsNotAmplifiedUnlessBackoffIsDisabled`, virtual time).
