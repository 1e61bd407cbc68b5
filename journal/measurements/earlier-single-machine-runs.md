# Earlier runs on one machine

Figures of earlier builds, with their commands. [Performance](../../docs/reference/performance.md) has the current ones.

## Cost of ordered writes

Every write is [ordered by Paxos](../../docs/internals/rules.md#one-fsync), with one fsync. `2fac5f8` ordered unconditional writes by timestamps, and was 7 to 32% faster on new keys and the mix.
**The other sections were measured before that change, so their rows with small objects overstate reelstore by about as much.**

These are the median and range of three alternating invocations of the [method](#method), with `--duration 2s --max-objects 5000`, on commit `91d3ed5`.
Objects have 6.7 KB, and no request failed. The host was contended during the first invocation, and the rates rose with each one.

| work | system | per second | per server core-second | write p99, ms |
|---|---|---|---|---|
| native PUT of new keys, 64 clients | reelstore | 11,980 (10,100-14,600) | 2,480 (2,260-3,250) | 9.8 (9.4-14.4) |
| | `2fac5f8` | 15,360 (9,980-20,850) | 3,000 (2,040-4,300) | 7.9 (5.8-14.0) |
| | SeaweedFS | 4,470 (3,370-5,980) | 902 (754-1,230) | 33 (23-40) |
| native 94:6 mix, 64 clients | reelstore | 64,500 (37,600-92,900) | 10,100 (6,880-14,630) | 6.1 (4.7-13.8) |
| | `2fac5f8` | 84,900 (58,900-117,700) | 13,270 (9,320-18,560) | 5.2 (4.2-9.9) |
| | SeaweedFS | 26,400 (25,900-38,000) | 5,810 (5,540-7,610) | 15.7 (12.5-19.1) |
| native PUT of one key, 16 clients | reelstore | 5,830 (4,460-6,240) | 2,860 (2,130-3,060) | 4.0 (3.9-5.2) |
| | `2fac5f8` | 6,510 (6,040-8,450) | 1,710 (1,630-2,300) | 4.1 (3.0-4.7) |
| S3 PUT of new keys, 64 clients | reelstore | 12,190 (11,130-16,230) | 2,030 (1,870-2,690) | 11.2 (7.3-11.8) |
| | SeaweedFS | 3,460 (1,880-3,910) | 493 (258-530) | 32 (28-57) |
| S3 94:6 mix, 64 clients | reelstore | 55,900 (41,500-57,100) | 9,170 (6,760-9,230) | 5.6 (5.2-8.4) |
| | SeaweedFS | 8,710 (7,230-8,950) | 1,130 (971-1,190) | 39 (36-50) |

The workload of one key is a closed loop with `mix = { overwrite = 1 }` on a bucket of one object.

Three further alternating invocations on a quiet host had no other system beside reelstore, and ran GET, the mix and PUT for 3 s each:

| native work | per second | `2fac5f8` | per server core-second | `2fac5f8` |
|---|---|---|---|---|
| GET | 142,200 (129,700-146,300) | 159,000 (137,400-164,600) | 24,200 (21,900-24,900) | 26,800 (23,300-27,700) |
| 94:6 mix | 97,200 (80,100-101,000) | 103,800 (79,500-108,600) | 15,300 (12,400-15,900) | 16,300 (11,900-17,000) |
| PUT of new keys | 15,500 (13,500-15,900) | 17,600 (12,800-20,300) | 3,490 (2,930-3,630) | 3,460 (2,760-4,190) |

## Targets

| work | target | measured | met |
|---|---|---|---|
| native 94:6 mix, against SeaweedFS's volume API | 2x per second and per core-second | 2.4x (1.5-2.4); 1.8x (1.2-1.9) | per second, at the median |
| native GET | 2x | 2.2x (2.1-2.4); 2.2x (2.1-2.4) | yes |
| native PUT | 3x | 2.7x (2.4-3.0); 2.8x (2.6-3.0) | no |
| peak mix, 1 million objects, TLS | 265,000/s, p99 10 ms (reads) and 25 ms (writes) | 130,000/s within these limits; 190,000/s with p99 21 and 44 ms in two runs of three; [not reproduced since](#peak-mix) | no |
| main job on 1,000 one-core machines | 265,000/s, affected p99 25 and 50 ms | Not run at full size, and missed on [270 servers](time-table.md). | no |
| the same on 100, with a tenth of the data | the same | 26,500/s with 99.999% success and affected p99 up to 404 and 512 ms; at most 47,000/s | no |
| S3 mix, against the fastest S3 peer | 5x | 6.2x (5.7-6.6) per second | yes |
| 6.7 MB S3 GET, against the best S3 peer | 2x per core-second | 1.5x (1.5-1.6) alone; 1.4x (1.2-1.4) among other workloads | no |
| 6.7 MB S3 PUT, against SeaweedFS | 4x per core-second | 3.0x (2.6-4.2). MinIO uses less CPU than either. | no |
| the same, against the disk | 80% of its limit | 2,150 MB/s (1,930-2,610); `dd` wrote 2,245 in another invocation | yes |
| list 3 million keys | 500,000 keys/s | 543,000 (479,000-561,000) | at the median |
| first page after 1 million deletes in its prefix | 10 ms | 2.7 to 5.1 ms | yes |
| kill all nodes with 3 million objects, restart, read | 2 s | 1.4 to 1.6 s | yes |
| move of 3,000 objects under load | 1 s | 0.14 and 0.22 s | yes |
| move of 3 million objects, source killed halfway | 60 s | 45 s | yes |
| p99 of affected requests, read and write | 10 and 25 ms | 8.1 and 19.8 ms in the large move; 3.4 and 27.5 ms in that run's small move; 16.3 and 45.8 ms beside a silent server | in the large move |
| success of affected requests | 99.99% | at least 99.999% | yes |
| listings match after a 60 s outage (`workloads/outage.toml`, other work on the machine) | 5 s | 0.32 s | yes |
| longest stall of a bucket | 50 ms | 33 ms in the large move. Beside a silent server: native 89 ms, S3 412 ms. | no |
| memory above `--cache-size` | 512 MB | 357 MB in the large move | yes |

An S3 client waits for its own timeout when its endpoint goes silent.

## Method

A 32-core AMD EPYC VM that ran nothing else, on a shared host, with ext4 on a virtual disk. Go 1.26, `CGO_ENABLED=0`.
Servers run on CPUs 0 to 7, and the generator on the others. Every body is verified and every history is
[checked](../../docs/reference/bench.md#what-is-checked).

`benchmarks/compare` starts all systems, preloads them, and gives each the load in turn for 3 s after a warm-up of 1 s. Such
runs include little compaction and no scrubbing. Tables show the median and the range of three invocations, and the p99 of the
worst. One binary varies by 30% or more between invocations and hosts: compare only within a table.

```sh
micromamba create -p ./peers -c conda-forge seaweedfs minio-server garage
export CGO_ENABLED=0
go build -o reelstore ./cmd/reelstore && go build -o compare ./benchmarks/compare
C="taskset -c 8-31 ./compare --peer-dir $PWD/peers/bin --client-gomaxprocs 8 --duration 3s --rounds 1"

$C --systems reelstore,reelstore-tls,seaweedfs-volume          # add reelstore=BINARY for another build
$C --systems reelstore-s3,seaweedfs-s3,minio --workloads mix,large-get,large-put --max-objects 10000
$C --systems garage --workloads mix,large-get,large-put --max-objects 500 --duration 2s
$C --systems reelstore-tls --workloads workloads/peak.toml --steps 100000,130000,160000,190000,265000 \
  --cache-size 1GiB --duration 25s --client-gomaxprocs 16 --client-heap-gib 16
go run ./benchmarks/largebucket --binary ./reelstore            # listings and restart; measured on 10 cores of a busy machine
./reelstore bench workloads/large-move.toml --duration 55s
./reelstore demo
```

| system | setup | copies fsynced |
|---|---|---|
| reelstore | 3 nodes, `GOMAXPROCS=3`, 256 MiB of cache each | 2 of 3 |
| SeaweedFS 4.18, volume API | 3 volume servers, `GOMAXPROCS=2 GOGC=1000`; file IDs assigned in bulk and kept by the client | 1 of 3 |
| SeaweedFS 4.18, S3 | the same, and a filer with `GOGC=1000` | 0 of 3 |
| MinIO 2025-01-20 | one process, 4 drives | its default |
| Garage 2.2.0 | 3 nodes, fsync on | 2 of 3 |

## Native protocol

64 clients with one request in flight each, 6.7 KB objects, Zipf 1.0 over 50,000. No TLS unless stated. Commit `9f4cbd5`.

| work | system | per second | per server core-second | p99 read / write, ms |
|---|---|---|---|---|
| 94:6 mix | reelstore | 113,900 (109,500-114,800) | 18,160 (17,410-18,250) | 1.1 / 4.3 |
| | reelstore, TLS | 101,300 (96,800-102,600) | 16,110 (14,630-16,310) | 1.5 / 5.6 |
| | SeaweedFS | 34,800 (33,300-35,700) | 7,260 (6,930-7,270) | 5.4 / 16.9 |
| GET | reelstore | 153,200 (149,400-166,100) | 25,900 (25,400-28,100) | 1.1 |
| | reelstore, TLS | 136,300 (131,200-137,400) | 22,900 (22,200-23,200) | 1.2 |
| | SeaweedFS | 71,200 (70,400-72,100) | 11,900 (11,800-12,000) | 2.4 |
| PUT | reelstore | 20,200 (14,700-21,000) | 4,220 (3,040-4,260) | 7.7 |
| | reelstore, TLS | 18,200 (14,500-18,600) | 3,500 (3,000-3,770) | 7.6 |
| | SeaweedFS | 5,910 (5,010-6,060) | 1,130 (1,060-1,170) | 27.0 |

reelstore's CPU time includes the [polling of a busy node](../../docs/internals/protocol.md#event-loop). On a second machine of this type, whose host
was contended during two of the three invocations, the ratios per second were 2.8 (1.3-4.9) for the mix, 2.1 (1.7-2.4) for GET
and 3.9 (2.4-4.3) for PUT.

## S3

The mix has 10,000 objects. The 6.7 MB runs have 16 clients, 64 objects and unsigned payloads. Garage ran in invocations of its
own, with 500 objects. Commit `2b21a87`; the PUT rows, except Garage's, are from `fed0f79`, with `--workloads large-put` alone.

| work | system | per second | per server core-second | p99 read / write, ms |
|---|---|---|---|---|
| 94:6 mix | reelstore | 60,400 (58,400-63,100) | 9,790 (9,460-10,260) | 2.2 / 5.4 |
| | SeaweedFS | 10,200 (9,010-10,200) | 1,350 (1,180-1,350) | 15 / 44 |
| | MinIO | 6,990 (6,480-7,550) | 1,080 (1,010-1,170) | 35 / 238 |
| | Garage | 1,360 (1,260-1,360) | 442 (397-478) | 88 / 136 |
| 6.7 MB GET | reelstore | 1,193 (720-1,258) | 177 (149-185) | 123 |
| | SeaweedFS | 584 (561-591) | 80 (78-80) | 59 |
| | MinIO | 962 (797-979) | 128 (127-132) | 102 |
| | Garage | 256 (246-278) | 39 (38-40) | 100 |
| 6.7 MB PUT | reelstore | 107 (96-130) | 24.1 (20.6-25.8) | 245 |
| | SeaweedFS | 60 (47-63) | 8.0 (6.2-8.3) | 610 |
| | MinIO | 32 (28-147) | 35.4 (28.9-37.8) | 807 |
| | Garage | 19 (19-20) | 5.6 (3.9-5.6) | 1,294 |

After the other two workloads, the PUT of `2b21a87` had 27.0 (26.5-27.3) per core-second, 3.3 times SeaweedFS's. Single PUT runs of
MinIO or reelstore can be four to five times slower than the others, for an unknown reason.
Three concurrent `dd bs=4M conv=fdatasync` wrote 2,245 MB/s (2,160-2,250).
MD5 and the sockets take over half of a large upload's CPU time, and the kernel's send path and `pread` three quarters of a
download's; see the journal on [large objects](../designs/large-objects.md) and on [their CPU time](large-object-cpu.md).
With each system alone and runs of 2 s, commit `68ba2b8` has 28.6 (20.9-28.6) PUTs per core-second against MinIO's 34.8 (34.7-38.3), and 198 (180-205) GETs against 130 (119-134).

## Peak mix

`workloads/peak.toml`: open loop from 8 app servers, 1 million objects, TLS, 1 GiB of cache per node. Three runs offer each
rate for 5 s, in rising order, and measure 4 s of it. Commit `763ea65`. The generator has a heap of 16 GiB, because its
collections would otherwise dominate the p99.

| offered per second | succeeded per second | read p99 of each run, ms | write p99, ms |
|---|---|---|---|
| 100,000 | 99,900 | 4.6, 3.5, 2.5 | 19.8, 10.9, 9.6 |
| 130,000 | 130,100 | 6.2, 4.7, 4.7 | 17.3, 14.5, 13.6 |
| 160,000 | 160,300 | 52.5, 11.0, 6.7 | 101, 27.4, 18.4 |
| 190,000 | 189,900 (124,300-189,900) | infinite, 21.0, 17.7 | infinite, 43.5, 38.4 |
| 265,000 | 154,200 (151,300-157,700) | infinite | infinite |

A p99 is infinite when over 1% of the requests fail. Above capacity the generator also fell behind, and requests cost more,
because they pass through the admission queue. At 190,000/s an operation takes about 37 µs of CPU time; the target allows 30.

**No later build has reproduced these figures.** Two ran alternately on another 32-core VM, with `--steps 100000,130000 --max-objects 150 --duration 8s --client-heap-gib 12`
(52,500 objects). `2ea5ae83` precedes poll moderation and flow control. The host was contended, and the latency of both builds rose with the time that the VM's CPUs waited for it.

| commit | CPUs' wait for the host in a run of about 20 s, summed | read / write p99 at 100,000/s, ms | at 130,000/s | per server core-second |
|---|---|---|---|---|
| `2ea5ae83` | 12 s | 8.3 / 17.5 | 28 / 59 | 17,400 |
| `2ea5ae83` | 27 s | 10.4 / 24.3 | 37 / 78 | 18,100 |
| `f6e6ff1c` | 40 s | 21 / 58 | 88 / 199 | 18,200 |
| `f6e6ff1c` | 64 s | 115 / 226 | 356 / 582 | 18,900 |
| `2ea5ae83` | 123 s | 74% succeeded | 65% | 13,400 |
| `f6e6ff1c` | not measured separately | 79% succeeded | 71% | 15,300 |

The newer build needs no more CPU time per operation. Whether its p99 is higher on a quiet host is open. [The journal](hot-path.md#the-peak-mix-before-and-after-poll-moderation-and-flow-control) has further runs.

## Moves and faults

One run each. The `demo` had 32 cores; [Storms](storms.md) has more runs with a silent server.
The large move and its generator had 20 cores of a busy machine.

| run | event | duration | p99 read / write, ms | longest stall |
|---|---|---|---|---|
| `demo`, 9 nodes, 12,000/s, `d6e84a2` | busiest server silent | 6 s | 16.3 / 45.8 | 89 ms native, 412 ms S3 |
| | 140,000 objects move, source killed halfway | 2.6 s | 5.9 / 22.1 | 16 ms native, 106 ms S3 |
| | hottest bucket (3,000 objects) moves | 0.22 s | 12.6 / 23.7 | 26 ms |
| `large-move.toml`, `51c0998` | 3 million objects move, source killed halfway | 45 s | 8.1 / 19.8; after the kill 8.7 / 21.4 | 33 ms |

The large move verified 6.1 million entries without a gap. On 16 cores, at an earlier commit, its p99 was 10.3 / 20.5 ms. [Storage](storage-benchmarks.md)
has the tail during compaction and scrubbing.

## Roofline

Limits of one core of this machine: a bare TCP server answers about 80,000 requests/s of 6.7 KB with one in flight per
connection (12.5 µs), 430,000 pipelined (2.3 µs), and 140,000 pipelined with a `pread` (7 µs). A Pebble insert takes 6 µs.

| work | least cost | roofline | measured | share |
|---|---|---|---|---|
| GET, one in flight | one request | 80,000 per core-second | 25,900 | 32% |
| PUT, one in flight | 4 requests served and 2 sent, 2 index rows on 3 copies: 111 µs | 9,000 | 4,220 | 47% |
| mix, one in flight | 94% and 6% of those | 54,000 | 18,160 | 34% |
| mix, multiplexed, without TLS | 7 µs per read, 50 µs per write | 104,000 | 21,100 with TLS, over all five rates | 20% |
| backfill of 1 KB objects | the [import rate](storage-benchmarks.md) of one store | 160,000/s | 67,000/s over the move | 42% |
| 6.7 MB PUT | 22 ms of CPU | 45 per core-second | 24.1 | 54% |

The roofline leaves out thread wake-ups, cache misses and the CPU time of fsync. Writing a response to a loopback socket,
which wakes the client, alone costs about 12 µs. Under multiplexed load, removing the
[read confirmation](../designs/read-confirmation.md) or the [write token](../designs/write-token.md) would save under a tenth
of the CPU time. [The journal](hot-path.md) has each optimization and the remaining costs.

## Baseline

Commit `8e802bb` is the first that runs the main job. The current generator cannot drive it, so each commit ran its own
`reelstore bench` on today's `workloads/closed-loop.toml` with a duration of 6 s, alternately, three times, unpinned on 32 cores.

| commit | mix per second | per server core-second |
|---|---|---|
| `8e802bb` | 37,800 (37,200-40,800) | 4,060 (3,780-4,270) |
| `9f4cbd5` | 69,400 (65,100-72,300) | 12,510 (11,850-13,040) |

The baseline's other figures:

| command | result |
|---|---|
| `reelstore demo` (cgo build) | 11,976/s on 8.7 server cores; p99 4.9 ms (reads) and 8.6 ms (writes); 288,000 objects move in 11.4 s with the source killed; the largest node used 638 MB |
| `go test ./test/acceptance -v -run TestManyBucketsRestartAndRecover -idle 15s` | 20,000 buckets on 6 nodes: rebooted and read in 9.4 s, and a restart does the same work; idle nodes use 2.4 to 3.5% of a core |
| `go test ./test/acceptance -v -timeout 30m -run TestMoveCompletesWhenTheBackfillSourceIsKilledHalfway -backfill-objects 3000000` | a move of 88 s with the source killed halfway |

The last two rows were measured shortly before that commit, at a background load average of 25 to 70. With all six nodes and
the test confined to 2 cores, commit `f3a96fc` serves every bucket 26.4 s (24.6-27.3) after a reboot (target: 30 s).

A start [recovers every source](../../docs/internals/rules.md#restarts) of the node. `go run ./benchmarks/restart --binary ./reelstore --buckets N` times that until `/readyz` passes,
on three nodes that each hold every partition. They shared three cores of a busy AMD EPYC; each range covers three runs.

| Partitions | One node restarts | All nodes restart |
|---|---|---|
| 70 | 0.14 to 0.21 s | 0.57 to 0.70 s |
| 4,000 | 5.4 to 6.2 s | 10.4 to 12.5 s |
