# Overload

These runs are of commit `ffbbc8b0` or earlier ones.

## Figures

Phones send 80% of the requests, over TLS. Every answer was checked, and no promise was violated. Goodput is in operations per second, and
the latency is that of the served reads in the median second. Objects are 120 KB, and the servers encrypt without vector instructions,
because the generators cannot otherwise exceed the capacity. **The generators still fell behind,** and latencies include their lag.

| `retry` | The clients |
|---|---|
| `immediate-throttled` | retry at once until their timeout, without a budget, over a transport that obeys throttles |
| `immediate` | also ignore throttles |

Both keep the limits on requests in flight and on dials. `SERVER_FLAGS=--no-admission` turns the server's protections off.

### Four cores

Three nodes share one core of a busy Xeon VM. Closed-loop clients get 1,590 to 1,710 operations a second from them. 6,000 clients offer 13,200,
eight times that: for 10 s to all buckets, and then for 7 s to one.

```sh
SERVER_GODEBUG=cpu.all=off GOMAXPROCS=1 START_DELAY=18 taskset -c 1-3 benchmarks/run-pinned out 0,0,0 3 workloads/overload-one-core.toml
```

| Clients | Goodput: mean, worst second | Median read | Success in the 4 s after | One bucket: others served | Lag at p99 |
|---|---|---|---|---|---|
| **Target** | 90%, 70% | 100 ms | 99.9% from the third | 99% | |
| `immediate-throttled` | 1,515 (92%), 1,060 (65%) | 92 ms | 60, 99.3, 99.8, 100% | 99.9% | 0.2 s |
| | 1,090 (66%), 860 (52%) | 113 ms | 59, 99.0, 99.8, 100% | 100% | 0.3 s |
| | 1,300 (79%), 1,030 (63%) | 115 ms | 55, 98.7, 99.8, 100% | 99.9% | 0.2 s |
| `immediate`, at 9,900/s | 1,300 (79%), 1,030 (63%) | 107 ms | 60, 95, 100, 100% | 98.1% | 0.2 s |
| | 1,260 (77%), 900 (55%) | 112 ms | 72, 100, 100, 100% | 98.6% | 0.2 s |
| | 1,270 (77%), 970 (59%) | 132 ms | 68, 99.5, 100, 100% | 98.4% | 0.2 s |
| Default clients, with 30 ms added to each fsync | 1,480 (90%), 900 (55%) | 78 ms | 66, 99.3, 99.5, 100% | | 0.1 s |
| 3,000 default clients at 7,500/s, over tunnels with a round trip of 20 ms | 810, 590 | 209 ms; 70 ms at the base rate | 58, 99.4, 100, 100% | | 0.05 s |

The tunnels of `benchmarks/run-tunneled` use the servers' core too, so that row has a lower capacity, which was not measured.

### 80,000 clients

`workloads/overload-pinned.toml`, shortened to 91,000 operations a second for 12 s, with the same setting on eight nodes with one core each of a 32-core EPYC VM.
That is about 15 times their best second. **The 24 generator cores were saturated,** so only the goodput means much.

| Goodput: mean, worst second | Median read | Success in the 4 s after | One bucket: others served |
|---|---|---|---|
| 3,990, 540 | 1.4 s | 27, 64, 84, 83% | 34 to 59% |
| 4,050, 730 | 1.5 s | 26, 57, 82, 83% | 33 to 49% |
| 4,190, 1,000 | 1.5 s | 29, 71, 86, 85% | 31 to 55% |

### Pauses

Three nodes at 30% of a core each were stopped for 50 to 100 ms, about every 0.7 s. They refused nothing in three runs of 12 s.

## Misses

- **Credits have not been measured on real machines,** nor with 80,000 clients whose generators kept up.
- **Where packets are the bottleneck, goodput can fall to zero.** With `benchmarks/run-tunneled`, three nodes on one core and 35 µs a packet, it does so just above the
  capacity, until 4 s after the load has fallen. Phones whose answers are late dial other nodes before any can throttle them, and TCP retransmits into the backlog.
- **Goodput is 66 to 92% of the capacity, and 52 to 65% in the worst second.** A node must read one request from every connection to throttle it.
- **Two seconds after the end, up to 0.5% of the requests still fail.**
- **Clients that ignore throttles** cost a node a read for every request, and lose 1 to 2% of their requests to other buckets.

`TestMoveAndRepairFinishUnderOverload` checks that moves and repair go on. [journal/measurements/credits-and-rounds.md](credits-and-rounds.md) and
[journal/designs/admission-policy.md](../designs/admission-policy.md) hold the alternatives that were tried.

## S3

**S3 misses the targets of 90% goodput and of fast answers.** On the machine and objects of [Overload](#four-cores), 150 clients with `protocol = "s3"`
and `retry = "immediate"` offered 11,000 requests a second for 8 s. Closed-loop clients got 2,510 in one run. `workloads/s3-overload.toml` is such a load for a larger machine.

| Goodput: mean, worst second | Share of the capacity | Median read | Success in the three seconds after |
|---|---|---|---|
| 1,950, 1,530 | 78%, 61% | 1.2 s | 75, 99.1, 100% |
| 2,090, 1,740 | 83%, 69% | 1.1 s | 83, 99.8, 100% |
| 2,100, 1,940 | 84%, 77% | 0.9 s | 80, 100, 100% |

An HTTP client cannot be throttled, and a refusal costs nearly as much as an answer, so requests wait instead.
