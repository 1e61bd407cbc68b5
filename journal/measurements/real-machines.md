# The main job on real machines

**Problem.** On one machine a packet costs a few microseconds. The first run on nine one-core machines had a median read of
62 ms at only 2,500 operations a second. [docs/reference/scale.md](../../docs/reference/scale.md) has the setup and the current figures.

**First wrong guess:** fsync blocking the only processor. `top` showed a saturated core of which the server used 40%; the
tunnel, the kernel and steal took the rest. With 75 servers talking to each other, a machine saturated at 4,500 to 5,600
packets a second. A bare server between two machines had answered 9,500 requests a second, so planning from that figure was
four times too hopeful.

**Second wrong guess:** that 25 one-core generators could play 8,000 clients. They saturated first, and 9% of the requests
succeeded. With four-core generators, 65% of 26,500 a second did, at 1.85 requests per operation.

Each row below is one 20 s run at 13,250 operations a second without faults, in this order. The runs were not repeated or
alternated, and other changes to the read path landed between them.

| change | median read | read p99 | success | requests per operation |
|---|---|---|---|---|
| Announcements spaced by the number of peers, and a node charged with its machine's busy time (not measured apart) | 14.7 ms | 428 ms | 99.78% | 1.61 |
| The hedge delay starts from the first measured latency; app servers get the client's default of 256 connections, not 64; a longer warm-up | 9.4 ms | 322 ms | 99.93% | 1.37 |
| At least 600 reads a second for each cache node | 7.6 ms | 70 ms | 100% | 1.24 |

**Hedges.** The minimum hedge delay of 3 ms is below the median read here, and a phone that sends one request a second raised
it by an eighth per request. So phones hedged nearly always, usually through a forwarder.

**Cache nodes made the hot bucket worse.** Its sources received 1,600 forwarded reads a second for a bucket that drew 1,150.
A saturated source concluded that a node carries few reads, and added cache nodes. Each of those missed often and confirmed one
read per message with two sources, which kept the sources saturated. A cache node pays only if its confirmations share packets.

**Backfill on one core**, at 6,625 operations a second with the main job's faults, one run each on different machines:

| batches at once | thumbnails: read p99, duration | killed source's buckets | silent server's buckets | hottest bucket's move |
|---|---|---|---|---|
| 4 | 82 ms, 27 s | 67 ms | 140 ms | 4.3 s |
| 1 (chosen) | 43 ms, 33 s | 28 ms | 377 ms | 7.8 s |

The last two columns got worse. The hottest bucket had moved to other machines between the runs, and had more keys; whether
that or the change is the cause is not known.

**A checker finding.** The first power-loss run reported two redirects without a config, from a rebooted source that was
leaving. Such a node must not show its config, so it now answers "unknown bucket", as a wiped one does. The checker is unchanged.

**Read-back overloads a large bucket.** 25 shards with 512 reads in flight each were refused for longer than the tool's
timeout, which left promise 1 undecided. The tool now waits out overload. In the later fault run, 21 of 25 shards missed their
start time while reading earlier histories, so the load was 1,060 operations a second and the planned drain did not happen.

## What a message costs

A bare Go server answering 600 requests a second on sparse connections kept 14 to 34% of a machine busy: about 0.35 ms for each
exchange. A `perf` profile of reelstore there was flat, and its own time per operation was six to eight times that on one large
machine; cold caches after each wake-up are the likely cause. So only fewer exchanges help. At 13,250 operations a second the
cluster made 37,500 a second: 11,300 confirmations, 1,860 lookups, 1,400 hedges of clients, and also 900 needless heartbeats.

12 servers, two alternating runs each:

| variant | rate | machine busy | read p99 |
|---|---|---|---|
| unchanged | 4,000 | 57, 55% | 34, 28 ms |
| `GOMAXPROCS=2` | 4,000 | 63, 60% | 164, 36 ms |
| `GOGC=off` | 4,000 | 63, 63% | 37, 42 ms |
| unchanged | 5,000 | 78, 79% | 89, 110 ms |
| 3 ms between passes of the event loop | 5,000 | 69, 66% | 76, 67 ms |
| peer requests held for a 6 ms tick | 5,000 | 73, 67% | 73, 66 ms |

The guess that the collector or a single processor caused the tail was wrong.

**Poll moderation** (`rpc/moderation.go`) is the interval between passes, scaled by load. A pipeline of 128 writes had cost 7 packets
per write: the backlog sat in the tunnel, so each packet woke the process for one request. With moderation, and without the client's
window (changed together), the preload went from about 600 to 1,250 objects a second and shard. On 70 servers at 20,000 operations a second:

| moderation | machine busy | read p50 | read p99 |
|---|---|---|---|
| off | 62, 66% | 10.4, 15.0 ms | 113, 128 ms |
| from 45% utilization (chosen) | 58, 59% | 14.4, 14.7 ms | 107, 108 ms |
| from 65% | 63% | 12.7 ms | 99 ms |

So it matters for dense traffic, and little for sparse. Its first form also engaged on loopback and raised the median to 9 ms there.
It now requires that over a third of the machine's busy time is outside the process.

**Config prefetch.** Cold app servers looked up each bucket singly. Fetching a 64th of the directory at a time lowered the requests
per operation from 1.22 to 1.13 at 20,000 a second (one run against two, with other changes between them).

**Narrow placement** is in [placement-scatter.md](../designs/placement-scatter.md).

## The 1,000-machine run

The rehearsals found that the fault injector refused to start, and that the largest bucket is the critical path of both preload and
read-back. 690 servers formed a cluster, and 20,000 buckets were created in 25 s. Then:

- **Scaling was not linear.** 140 servers carried 286 operations a second each; 690 carried 191 and failed at 239. The generators were
  saturated and the tunnels lost links, so the store's own share of that is not known. No server was profiled.
- **The peak was the wrong first run.** At 200 machines, three quarters of the scaled peak already took 73% of the CPU. Under overload the
  backfill was so slow that the kill at 50% did not happen during the load. A run at 130,000 a second would have given finite latencies for each event.
- **Bulk clients starved in the read-back.** 22 shards on one bucket got 22 reads a second each, and some of the six on the thumbnails
  got none for a minute or more. With `--no-admission` on those three sources, the six read 8,500 a second. [bulk-clients.md](../designs/bulk-clients.md) has the causes and the fix.
- The machines expired before the thumbnails' verdicts were collected.

## The 2 s oscillation

Throughput and p99 oscillated on 200 machines, and on 102, but not on 39. I suspected admission control, and then the leader's
load polls. Folding the reads of unpopular buckets by their time within 2 s showed a p99 of about 50 ms that rose to 130 ms at every
odd second of the wall clock. An idle machine that ran no server then showed the cause: 354 packets in that tenth of a second, six
for each of the 59 other machines, and none otherwise. So the tunnels' own traffic grows with the cluster, on every machine at once.

## Settings that gained nothing

27 servers at 10,300 operations a second, 20 s each, in this order. Servers and generators had the same setting.

| variant | machine busy | read p50 / p99 |
|---|---|---|
| unchanged | 66% | 13.9 / 80 ms |
| no cache nodes; the hottest bucket draws 1,400 a second | 63% | 13.7 / 68 ms |
| CUBIC instead of BBR | 66% | 14.1 / 89 ms |
| no poll moderation | 72% | 11.7 / 100 ms |
| 500 µs of timer slack, against the wake-ups of Go's `sysmon` | 65% | 13.1 / 87 ms |
| `SCHED_BATCH` | 67% | 14.8 / 88 ms |
| unchanged | 66% | 12.9 / 74 ms |
| no cache nodes, CUBIC and timer slack | 60% | 11.4 / 62 ms |

**Overlapping rounds.** Two rounds that ran at once on the same buckets each reported some 500 violations: reads of values that
the other had written. Each shard's two histories, checked together, held.

## The 450-machine run

A second run on 1,000 machines was beyond the machine time that remained, so 450 ran 45% of the job. Their 306 servers carried 390 operations
a second each, where the 690 had failed at 239. Admission by levels and larger batches on one core had landed between the two; the sizes
differ too, so neither gain is measured apart.

A step of 18 s at the scaled peak served 99.97%, so I ran the job at that rate, with no room to spare. The hottest bucket lost about an eighth of its requests from the
moment its server went silent, and did not recover while its move lasted. S3 clients had 58% of all failures: their attempts time out after 500 ms, below the p99.

**A hot bucket's move ended only after the load.** The hottest bucket's move committed 3.6 s after the load ended, and 3.1 s after it in the second round
at two thirds of the rate. In the first it was still pending when the load ended. A pending source must reach the end of a feed that grew by about 600 objects a second, and
215,000 objects in 181 s is only twice that. On 100 machines, with a quarter of those writes, the move took 5.1 s under load.
Moves now [gain on any rate of writes](../designs/move-under-load.md); this run was not repeated with that.

**Power loss** took 34 s to full service at 20,000 operations a second, against 23 s at 13,250 before. It was not profiled.

## Not tried

- `cluster rebalance` before the run, to take other buckets off the hottest bucket's sources.
- Generators with several cores at full size.
