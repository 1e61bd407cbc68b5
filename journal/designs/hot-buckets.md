# Hot buckets: cache nodes

## Problem
A bucket has three sources, however large the cluster. One viral clip can draw more reads than three cores can answer.

## First design
Any node can answer a read from memory after a batched R4 round has confirmed the cached version, so the sources send
versions instead of bodies and many reads share one packet. A source that one bucket saturates polls the other nodes
that serve it five times a second, and names enough cache nodes for each to carry 60% of the rate at which a node
saturated. Rendezvous hashing makes the three sources choose the same nodes without agreeing on anything.

Reasoned, not measured:
- A fixed threshold in reads per second would be wrong by a factor of several between machines and object sizes, so the
  rate is learned.
- Letting every forwarder cache, with no named set, spreads the reads so thinly that confirmations stop batching.
  Forwarders and S3 gateways do cache, but hints concentrate the native clients.
- Invalidation by the writer would make writes wait for cache nodes, or trust leases.

## Method
```
go build -race -o reelstore ./cmd/reelstore
go run ./internal/testing/loadtest -binary ./reelstore -nodes N -clients 300 -pool 16 \
    -step 300,3s -step 2000,2s -step 15000,10s -step 300,13s
```
Each server is pinned to one core. One key of 6.7 KB is overwritten ten times a second, and each read is checked against
the last acknowledged write. A cluster of 3 nodes has no node to add, and is the baseline.

**The servers are slowed on purpose by the race detector.** The background load average was 67 to 128 on 32 cores.
With the normal build the generator starved before three times the sources' capacity was reached, and a profile showed
that pinned nodes got 44% of their core. The ratio is meaningful; the absolute rates and latencies are not. The
experiment has not run with the normal build on idle cores or on separate machines.

## Results
15,000 reads a second offered; means of the last six seconds. The two sizes ran alternately.

| run | load average | 3 nodes: served/s | 15 nodes: served/s | 15 nodes: failed/s |
|---|---|---|---|---|
| 1 | 100 | 3,676 | 11,753 | 2,708 |
| 2 | 114 | 5,153 | 12,376 | 2,820 |
| 3 | 119 to 128 | 5,420 | invalid: the generator stalled for seconds | |
| 4, with the leaky saturation counter | 68 | 4,804 | 14,948 | 0 |

In run 4 the key was served at 3.1 times the capacity of its sources. Failures ended 4 s after the step, cache nodes
took 86 to 90% of the requests, and p99 was 129 to 291 ms on the slowed servers. After the load fell, cache nodes took
half of the requests at 10 s and 2% at 13 s. No read in any run missed an acknowledged write. The gain of run 4 over
runs 1 and 2 cannot be separated from the quieter machine. Run 4 also had a looser retry budget, since reverted
(connection-fan-out.md); without it, 3 nodes served 4,090 to 5,308 a second.

With the normal build, three sources served 20,000 reads a second at 64 to 72 µs of CPU each and began to refuse
below 40,000. `reelstore bench workloads/viral-key.toml --scale 0.02 --nodes 9 --rate 8000` passed its checks on 343,896
operations; that rate does not saturate a source.

## What failed
- **Confirming again after waiting for a fetch.** A read that joins a running fetch cannot use its result, which may
  predate the read. The first version then started over, so a read could need two confirmations and two fetches, and
  slower rounds met more overwrites. At 12,000 reads a second, 15 nodes served 389 to 7,857 a second. Fetches are now
  numbered, and a read accepts any that started after it arrived: 5,183 to 16,875 a second (one run each, pool of 4).
  `TestOverwriteAndDeleteAreVisibleToEveryLaterRead` fails if the comparison of numbers is removed.
- **Believing the first saturated interval.** An interval in which the load changed pairs a high load with a low rate,
  and the estimate ratcheted down: in the model test up to 37 cache nodes where 12 suffice. Saturation must now last
  three intervals, the mean rate bounds the estimate from below, and growth without saturation is one node at a time.
- **Requiring those intervals to be consecutive.** In one run on starved cores only 14 to 20% of requests left the
  sources during six seconds of overload. The guess, not confirmed, is that the load signal flickered; the counter now
  leaks instead of resetting.
- **The last announcement wins.** Sources name different numbers of cache nodes, so the list flapped. The longest one
  now holds while it is renewed.

## Second design: rounds and relays

On real one-core machines packets are the limit, about 5,600 a second. In the first design every cache node confirmed with two
sources, and writes, misses and forwarders went straight to the sources, so their packets grew with the number of callers.
Overwrites also defeat a forwarder's cache: with 150 a second over the same keys, a node that reads 450 a second misses a quarter.

Method: `workloads/hot-bucket.toml` on 39 one-core machines, where the bucket draws 90% of the rate. Each row is one run, in this order.
Other work landed between the runs, and the hosts' speed varied, so only large differences mean much. The first three rows had
30% phones and S3 clients instead of 13%, which is several times the main job's share per node.

| change | offered/s | success | read p50 / p99 |
|---|---|---|---|
| All requests through cache nodes; one batch to one source; rounds paced only above 300 batches a second | 8,000; 20,000 | 64%; 30% | |
| Relays, pacing by the number of callers, writes wait for a packet | 8,000; 20,000 | 10%; 11% | |
| Hedges wait for an ignored ping, and never go to a hot source; the list is kept under overload | 20,000 | 12% | |
| One `Versions` message for a whole batch; keys that are being written are deferred; fewer phones and S3 clients | 8,000; 20,000 | 100%; 99.995% | 21 / 114 ms; 61 / 598 ms |
| One relay per 11 cache nodes, not 7; poll moderation (real-machines.md) | 28,000 | 98.9% | 200 ms / 1.7 s |
| A hedged confirmation also asks the slow peer | 28,000 | 98.1% | 238 ms / infinite |
| One relay per 9; later moderation on nodes with a role; **a fresh bucket**, without the uploads of all earlier runs | 28,000 | 99.999% | 95 / 381 ms |

Each part alone, at 10,000 a second without faults, one run each:

| variant | read p50 / p99 | write p50 | packets a second on a source | its idle time |
|---|---|---|---|---|
| All on | 36 / 112 ms | 73 ms | 1,800 to 2,900 | 34 to 47% |
| No relays (two runs) | 44 to 55 / 100 to 155 ms | 102 to 125 ms | 2,600 to 3,600 | 9 to 31% |
| Writes do not wait for a packet | 39 / 180 ms | 65 ms | 2,000 to 3,800 | 29 to 33% |
| No poll moderation | 25 / 119 ms | 56 ms | 2,600 to 3,200 | 30 to 42% |

The runs without relays were an accident: a field was missing from a generated codec. Because of the last row, a node with a role now
starts to moderate 25 points of utilization later.

### What failed
- **Pacing only when batches are frequent.** A saturated source answers few batches, so it never asked for rounds.
- **Believing a falling rate.** Under overload the served rate falls, and the leader dissolved the list when it was needed most.
- **Hedges as a way around slow cache nodes.** They ended at the sources. A source refused 16,000 direct reads in one run and served almost nothing.
- **One confirmation per key.** When the peer was late, each key of a batch became a goroutine and two more queries. That was 30% of the
  saturated source's profile.
- **A confirmation behind a slow batch asked only the third source.** With that one silent, tokens waited over a second.
- **Doubling without regard to the rate.** A bucket of 3,200 requests a second got 35 cache nodes with batches of about one key.
  In the main job, cache nodes made buckets of 500 reads a second three times slower. A bucket now needs 1,000 a second, and each cache node about 220.
- **Relays in a cluster of nine,** which take two of six nodes away from clients.

## A warm bucket in a busy cluster

In the main job the hottest bucket drew only 3,100 requests a second, but got 17 cache nodes with relays, and was several times slower than the
others. The guess was that fewer cache nodes and hops would help. It was wrong. 36 one-core machines served 11,000 operations a second, 28% from that bucket.

| policy | the bucket's read p99 in two periods of 7 s |
|---|---|
| Unchanged (chosen) | 82, 64 ms |
| No relays | 69, 64 ms |
| No relays, and rounds at most 8 ms apart | 66, 72 ms |
| Rounds at most 8 ms apart | 76, 61 ms |
| 100 requests a second justify a cache node, not 220 | 90, 73 ms |

The other buckets had 23 to 30 ms. Without relays the choosing source was at times 100% busy. Requiring 500 requests a second left 3 to 11 cache nodes at 88 to 99% CPU. With a
source silent, the affected p99 was then 342 instead of 128 ms, and 0.05% failed (one run each, the worse one just after a restart).

Relays from 12 cache nodes on, instead of 7, gave a bucket of 2,000 requests a second a p99 of 81 ms with a source silent, against 96 and 76 ms. That was removed too.

**25,200 requests a second with a source silent did not repeat:** 84% succeeded. That run had 36 servers instead of 39, a bucket with the uploads of six
earlier runs, generators that lagged by 15 ms, and a new admission policy. Which of these matters is not known.

**Six spare nodes** served 99.86, 99.93, 99.93 and 99.70% of a viral key at four commits. In the one traced run, most failures were phones that knew no
cache node and stayed with the source that refused them. Naming cache nodes in refusals was not tried.

**Sources stayed among the cache nodes** of a small cluster if fewer than three candidates had reported when the first list was made. Overloaded ones now leave. Its own gain was not measured.

**A measuring error:** starting a Python interpreter on every one-core machine raised that second's p99 from 60 to 300 ms.

## Known limits
- At 1,500 writes a second the sources are 90 to 100% busy, mostly with the log, the index and the bytes of writes. Only more buckets spread that.
- A request crosses up to four queues, so a hot bucket is several times slower than a cold one on real machines.
- A refusal by admission control carries no hints, so a client learns of cache nodes only from a request that is served or from a lookup.
- Not tried: relays that coordinate the quorum themselves, which would save a round trip and the traffic between sources; and
  dividing the keys among cache nodes, which would cut the misses.
