# Retry storms, reconnects and viral keys

These runs are of commit `ffbbc8b0` or earlier ones.

A hot bucket gets cache nodes within seconds, and then [splits](../../docs/guide/operations.md#automatic-splits-and-moves) until its sources are no busier
than the other nodes. A single viral key cannot be split, and keeps its cache nodes. All rows below were measured with unsplit buckets.

TLS is on, every answer was checked, no promise was violated and no node died. Each row is one run. The figures are those of the
[affected requests](../../docs/reference/bench.md#the-report). A stall is an upper bound, since each shard sees only its own completions. Requests per operation
include pings, and compare all buckets in the second before the event with the affected ones during it. A write takes two requests, so the floor is 1.06.

## One machine

A 32-core VM with a shared disk. Nine nodes have one core each, and the generators 11 to 15 more. Other work ran on the remaining cores, except in the rows
marked *idle* (commit `ed55ad5`, 23 generator cores).
Every written key was read back. The script needs Linux and `jq`.

```sh
START_DELAY=22 taskset -c 9-21 benchmarks/run-pinned out 0,1,2,3,4,5,6,7,8 13 \
    workloads/retry-storm.toml --rate 12000 --warmup 20s --duration 15s
```

| Workload at 12,000 operations/s | Read / write p99 | Longest stall | Success | Requests per operation |
|---|---|---|---|---|
| **Target for a silent server** | 10 / 25 ms | 50 ms | 99.99% | under 1.3x |
| `retry-storm` † | 10.3 / 24 ms | 66 ms | | 1.21 during the event |
| | 8.5 / 13 ms | 40 ms | | 1.14 during the event |
| | 8.9 / 16 ms | 38 ms | | 1.19 during the event |
| `retry-storm-no-backoff` | 13.3 / 27 ms | 54 ms | 100% | 1.11 to 1.26 |
| *idle* | 16.5 / 33 ms | 185 ms | 100% | 1.24 during the event |
| `reconnect-storm` | 128 / 139 ms | 209 ms | 100% | 1.10 to 1.50 |
| | 223 / 245 ms | 372 ms | 100% | 1.11 to 1.53 |
| `cold-start`, without `--warmup` | 42 / 55 ms | 117 ms | 100% | 1.42 |

† These three runs are the only ones on this page with the current [failure detection](../../docs/internals/load.md#slow-and-silent-nodes).

Clients connect on their next request, so both connection storms begin at about 6,000 handshakes a second. The largest node used 357 MB,
with a 256 MiB cache.

### A viral key

The key's three sources share one core, and the other nodes have one each. The key draws 22,500 reads/s.

```sh
START_DELAY=33 taskset -c 10-23 benchmarks/run-pinned out 0,0,0,1,2,3,4,5,6,7,8,9 13 workloads/viral-key-one-machine.toml --duration 15s
```

| Other nodes | Served | Read p99 | Median read in the first and the tenth second | Generator lag at p99 |
|---|---|---|---|---|
| 9 | 100% | 211 ms | 69 ms, 6 ms | 2 ms |
| 9 | 99.998% | 260 ms | 101 ms, 91 ms | 17 ms |
| 6 | 99.70% | 1.2 s | 62 ms, 81 ms | 12 ms |

### Overwrites through cache nodes

```sh
START_DELAY=3 taskset -c 5-19 benchmarks/run-pinned out 0,0,0,1,2,3,4 13 workloads/hot-overwrites.toml
```

The load of 52 clients on 26 keys steps from 300 to 30,000 operations/s for 6 s, and 1% are overwrites and deletes. Four cache nodes join after 0.5 s,
and leave 2.2 s after the load falls. The merged history of 170,000 operations has no stale read. 6% of the requests are refused, in the first 2 s.

## Real machines

36 servers with one core and 6 generators with four, of the kind that [Real machines](../../docs/reference/scale.md) describes. Their traffic goes through
tunnels that use their own cores, and their speeds differ by up to 2x. The warm-up took 36 s, and the silent server was stopped for 10 s.
Each of 18 shards checked its own history, and there was no read-back. The runs used commit a950475, and the second viral one 2b21a87 with relays from
12 cache nodes on. Both predate the last changes to admission, accepts and the connection pool.

| Workload | Operations/s | Read / write p99 | Longest stall | Success | Requests per operation |
|---|---|---|---|---|---|
| **Target for a silent server** | | 25 / 50 ms | 250 ms | 99.99% | under 1.3x |
| `retry-storm` | 5,000 | 96 / 144 ms | 188 ms | 100% | 1.22 to 1.38 |
| `retry-storm-no-backoff` | 5,000 | 76 / 109 ms | 187 ms | 100% | 1.14 to 1.24 |
| `cold-start` | 5,000 | 65 / 101 ms | 227 ms | 100% | 1.46 |
| `reconnect-storm` | 5,000 | 367 / 440 ms | 642 ms | 100% | 1.11 to 1.46 |
| | 5,000 | 363 / 432 ms | 671 ms | 100% | 1.11 to 1.46 |
| One key draws 18,000 reads/s | 20,000 | 1.4 s / 471 ms, with 70 ms of generator lag | 498 ms | 99.992% | 1.12 to 1.41 |
| | 20,000 | 297 / 451 ms | 511 ms | 100% | 1.13 to 1.30 |
| `hot-bucket`: 25,200/s on one bucket, a source silent, 5,120 clients | 28,000 | infinite | 738 ms | 84% | 1.20 to 1.13 |

From the third second after a reconnect, read p99 is 36 to 73 ms. The viral key got 33 cache nodes within 5 s in the first run, and 18 within 2 s in the second.
Its median read then settled at about 21 ms. The cache nodes left under 3 s after the load fell.

## Misses

- **A silent server misses the p99 and stall targets in one of three runs on one machine.** A ninth of the phones hold only a connection to that server. They need a ping and a
  handshake first, on nodes that are 60 to 75% busy.
- **Latency on real machines is two to four times the target.** Read p99 is 33 to 130 ms there even before the fault: packets keep the hottest bucket's
  sources and cache nodes 70% busy, and its requests cross up to four of them.
- **One unsplit bucket on one-core machines does not carry 25,000 operations a second with a source silent.** With three sources it does, at a read p99 of 280 to 480 ms.
  The source that chooses the cache nodes is already 83 to 100% busy then.
- **A viral key needs spare nodes.** With six instead of nine, 0.3% of its requests time out.
- **An S3 client whose endpoint is silent waits for its own timeout.** Put a load balancer with health checks in front.
