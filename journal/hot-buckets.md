# Hot buckets: cache nodes

## Problem
A bucket has three sources, however large the cluster. One viral clip can draw more reads than three cores can answer.

## Design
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
go run ./internal/frontend/loadtest -binary ./reelstore -nodes N -clients 300 -pool 16 \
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

## Known limits
- A refusal by admission control carries no hints, so a client learns of cache nodes only from a request that is served
  or from a lookup at a node that knows them.
- A deleted or absent key is not cached. Concurrent reads of it share one fetch.
- Writes and listings of a hot bucket still go to its three sources.
