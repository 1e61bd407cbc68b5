# The main job on real machines

**Problem.** On one machine a packet costs a few microseconds. The first run on nine one-core machines had a median read of
62 ms at only 2,500 operations a second. [docs/scale.md](../docs/scale.md) has the setup and the current figures.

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

## Not tried

- Bounding a forwarder's requests in flight per source. It is the first thing to try against the collapse at 10x.
- Delaying a confirmation batch by a few milliseconds on a busy pair. By estimate it saves a quarter of those messages.
- Narrow placement groups, which would let TCP acknowledgements ride on data. Delayed ones are 6% of the packets.
- `cluster rebalance` before the run, to take other buckets off the hottest bucket's sources.
- Preloading bucket by bucket. In turns, 6 million objects took 637 s, at 15,000 a second until only the thumbnails were left
  and at about 2,000 from then on. At that rate the 3 million thumbnails of the full job take 25 minutes.

1,000 machines were not run. The targets do not hold on 100, and by the packet count 750 servers cannot carry the full peak.
