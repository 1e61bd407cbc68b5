# The load generator

Figures are single runs on a shared 32-core machine unless stated otherwise. Those under "What failed" had a background
load average of 35 to 140.

## What failed
**Timeouts from the actual send time.** A generator that was behind sent old requests with fresh timeouts. A 30 s overload
run lasted 175 s and reported 12,800 operations/s from servers that had completed about 3,000 a second before the
overload. Now the timeout counts from the intended send time, and a request that is later than that is never sent.

**A cancellable context per worker.** It was meant to keep selects off one shared channel. But creating and cancelling it
locks the parent. Under a backlog 43,000 goroutines queued on that mutex, and the collector spent 60% of all CPU time in
`runtime.adjustsudogs` while it shrank their stacks. Requests now use no shared context and end by their timeout.

| 8 clients, 6.7 KB reads, TLS, generator on 16 cores | offered | completed |
|---|---|---|
| shared parent context | 120,000/s | 22,400/s; 120,000/s in a run that never built a backlog |
| shared parent context | 200,000/s | 20,500/s |
| no shared context | 120,000/s | 99,000/s |
| no shared context | 300,000/s | 185,700/s, then limited by a mutex in the dispatcher and by refusals |

**Fewer pacers that wake at most every 250 µs**, to batch socket writes. Tried only while the context bug dominated, so
nothing is known about it; not kept.

## Unstable goodput near saturation
**Problem.** Offered slightly more than it could send, the generator completed a fraction of its best rate. In a profile of
such a run, 56% of the time went to page faults, mostly for new goroutines and their requests. A pacer woke by a runtime timer,
which runs ahead of the network poller. So starting requests had priority over reading responses, up to `max_outstanding`.

A pacer now wakes through a timerfd and starts at most 128 requests each time, so its backlog costs no memory. Each pacer also
has its own clients, and reuses the last idle goroutine. These three changes were not measured apart.

| 4 cores, almost only reads | offered | completed | cores | read p99 |
|---|---|---|---|---|
| before | 80,000/s | all | 3.5 | 44 ms |
| after | 80,000/s | all | 3.1 | 15 ms |
| before | 160,000/s | 62,000/s | 3.9 | |
| after | 160,000/s | 127,000/s | 3.9 | |
| after, batches of 32 | 160,000/s | 118,000/s | 3.9 | |
| after, four processes of one core | 160,000/s | 160,000/s, 1.5 s late | 4.0 | |

`peak.toml` with 105,000 objects, the generator on 12 cores and the servers on 20, in thousands completed of 265,000 a second.
Each series alternated its two versions on an otherwise idle VM. Runs marked * lost 12 to 70 CPU-seconds to the host's other tenants.

| series | version | one process | four processes |
|---|---|---|---|
| 1 | before | 103\*, 165, 174 | 73\*, 231, 265 |
| 1 | after | 235\*, 265, 265 | 227\*, 265, 265 |
| 2 | after | 69\*, 214\*, 151\* | 208\*, 265\*, 265\* |
| 2 | after, with pooled bodies and operations | 229\*, 171\*, 232\* | 244\*, 201\*, 265\* |

In series 2 a saturated generator's requests also failed as "overloaded". Whether the client's window or the servers refused them is not known.

## Where the time goes
`BenchmarkRead` (drawing a request, verifying 6.7 KB, recording it) takes 2.7 to 3.3 µs. At 265,000 a second, one process
uses 43 µs per operation, and four use 36 to 38 µs. The profile is flat: 15% system calls, 11% allocation, 6% decryption, 6% scheduler.

| option | gain | kept |
|---|---|---|
| Pooled response bodies | 2 to 6% in three pairs of runs; they were two thirds of the allocated bytes | Yes, because collections show as latency |
| Pooled operations, channels and timers in `dispatch` | +19%, +11%, -8% | No |
| One event loop for 8 clients | None | No |
| One event loop for 6,000 clients at 4,000/s | 0.5 cores instead of 0.7 | From 1,000 clients on |
| `--tick 3ms` at 900/s | 13% less CPU time, and 1.7 ms more median latency | As a flag |

On one core, a collection of a main-job shard's 130 MB lasted 0.12 s and came every 15 s, which is close to 1% of the time.
Runs of over a minute therefore get a 256 MB ballast. One-core virtual machines with a user-space network tunnel were 30 to 70%
busy at 600 to 770 operations a second, and had a send lag p99 of 2 to 61 ms.

## Splitting a run
Collecting every history does not scale, and a history without other shards' writes cannot be checked. So each key is
written by one shard, whose own history decides durability. Reads of other shards' keys need the merged histories of the
run phase. A summary of those reads was considered, but it needs a record per distinct key, about as much as the history.

## Preload and read-back
**Problem.** Every shard owned every N-th key of every bucket, so no two requests shared a packet. On 75 servers that are limited
by packets, 6 million objects took 637 s.

| option | outcome |
|---|---|
| One shard loads a bucket with values that all can compute, and all overwrite it as before | Not built. The loader's read-back would have to be reconciled with other shards' writes, so no history would decide durability alone. |
| A shard owns whole buckets, and overwrites only there | The hottest bucket would get 1/N of its overwrites. |
| The same, with popular and large buckets divided so that shards own equal shares of the popularity | Built. The checker is unchanged. |

A shard sends 128 requests at a time to one source, without hedges. With 30 nodes and 12 shards on loopback, TCP segments per
object fell from 8.0 to 1.0 in the preload, and from 2.9 to 0.3 in the read-back. On 70 one-core servers with 30 shards, 6 million
objects loaded in 197 s and were read back in 91 s.

**Stale writers missed the outgoing copy** in 3 of 12 small runs, once clients preferred their open connections. A stale client
whose pool can hold all nodes now stays connected to removed sources; then none of 12 runs missed it.

## The tail of the preload
**Problem.** On [450 servers](../measurements/full-size.md), the preload ended with 120 s at 20 to 50 uploads a second and shard, while most servers were idle.

**The generator caused it,** as far as an emulation shows. A pipeline stayed with one random source, also after refusals. A slow server answers its peers first, so all
pipelines that had drawn it ended last, although the other two copies were idle. The Go client would have left that server. No server code changed.

`benchmarks/run-tunneled` emulated three one-core servers on a 32-core VM, with four of its cores. Three shards of eight pipelines loaded 48 buckets of 2,850 objects.
Four busy loops shared the first server's core to make it slow. Figures are the seconds of each run. The variants mostly alternated, but the chosen one ran beside a slow server ten minutes after the old one.

| the pipeline | one slow server | no slow server |
|---|---|---|
| stays with its source (before) | 35.5, 39.1, 45.9, 54.7 | 21.0, 21.8, 18.9, 24.6, 19.3 |
| leaves one whose latency exceeds 250 ms and twice that of another | 22.9, 21.4, 25.0 | 24.6, 21.9, 26.7, 24.9 |
| the same with four times (chosen) | 27.4, 23.5, 24.5 | 21.3, 23.9, 22.4 |
| takes the next source after a refusal | 25.3 | |
| does so also after an answer that took 1 s | 32.1 | |
| is routed as usual | 30.0 | |
| stays, and the servers skip a lagging copy from a backlog of 2 MiB, not 64 | 64.6 | |
| leaves after a refusal, with those servers | 34.2 | |

The chosen rule takes 0.57 times as long beside a slow server, and 1.07 times without one, which is within the spread of the runs. The other variants were never committed.

Wrong guesses: that the hottest buckets were last, and that the peers' backlog to the slow server held up its own requests. The smaller backlog made the tail longer, probably
because fewer requests timed out, and a timeout had freed a pipeline. That run looked most like the real one: for 40 s each shard stored 200 to 400 objects a second,
and two servers were under 25% busy. The last row shows why a refusal does not suffice as the signal: the slow server refused nothing in the tail.

## Coordination
Each shard used to plan the events from its own lookup of all configs, and assumed the declared times of external faults. A kill
halfway through a backfill has no such time. Now shard 0 publishes the plan and the measured times in a bucket of the store
under test, which needs no other channel between the machines. Each shard still lists all configs once, in 20 requests.

A shard's summary of 300 s took 238 KB compressed. With eight latency values per power of two in each second it takes 116 KB.

## The preload of a large bucket
**Problem.** A rehearsal with a million thumbnails on 45 local servers (4 cores in all, one run) loaded all of them into one partition. The placer
proposed the first split 8 s after the preload had ended, presumably because a copy lagged until then. That split took 71 s, so it reached
into the measured load. The thumbnails' move waited for it, the backfill source was never killed, and the run did not count. At full size three
servers would take all 3 million objects, and four generations of splits would follow.

| option | outcome |
|---|---|
| `partitions = 16` in the workload | Not built. Only the cluster's policy may split buckets in the main job. |
| Load up to the limit, wait for the split, and repeat | Not built. The splits would copy 2.25 million objects while most machines wait. |
| Load a 300th under a 300th of the limit, and restore the limit (`--split-early`, chosen) | The policy made 4 partitions in 4 s. The thumbnails' move took 21 s instead of 76 s, and the run counted. |

The preload and the read-back of a split bucket now have a pipeline for each partition. Both changes together took the preload from 92 to 85 s, which the
4 cores bound, and the read-back from 49 to 26 s.

## Garbage collection on a generator of its own
`benchmarks/run-distributed` sets `GOGC=off` and a memory limit of half the machine. The preload touches that memory, and a collection 3 s before the measured load
frees it. The summary counts the collections of each shard; the rehearsals had none during the load.

## A sample of the histories
A shard's history of the main job has over a million operations, and those of 100 shards cannot be collected. Uploaded keys are used by one shard only, and the
overwrites and deletes are under 1% of the operations, so every sample has all of those. Reads may then be dropped freely. I first meant to select keys by a hash,
but the hottest key alone has 1% of all reads. Exchanging the reads through the store would allow more of them, and was not built.

## A shard of the main job
One generator with the full size's share (20,000 buckets, 10 app servers, 790 other clients, 2,650 operations a second) used 0.5 cores and 3.3 GB, and collected no garbage during the load.
Its profile is flat: 45% system calls, 27% scheduler, 5% allocation. Its send lag p99 of 7.8 ms came with nine servers on the same four cores. So the shards that fell behind on 270 servers
probably met collections or steal, and the table of generators now shows both.

**A wrong setup.** `GOGC=off` and `GOMAXPROCS` in the environment of `bench` also reach the nodes that it starts. They grew to 15 GB each, and that measurement of the peak was void.

## Standby pacers
**Problem.** On 270 servers, 7 of 30 generators had a send lag p99 above 10 ms, and those with the most had 30 to 35% steal. One timer and one polling thread
started every request, so a suspension of either's virtual processor delayed them all.

To emulate steal, each thread was pinned to one of four cores, and a real-time process took each core for a mean of 12 ms in every 110 ms. One shard offered
2,650 operations a second to three local nodes for 10 s, on a busy machine. The variants alternated.

| option | send lag p99, ms | read p99, ms | cores |
|---|---|---|---|
| One pacer | 32, 26, 23 | 38, 33, 27 | 0.39 to 0.46 |
| Two standby threads that wake every 4 ms | 5.0, 4.9, 6.4 | 26, 40, 36 | 0.46 to 0.54 |
| The same, with the event loop from 500 clients on (chosen) | 6.0, 5.6 | 18, 20 | 0.45 to 0.47 |

The emulation suspends the cores independently. A host that suspends all of a machine's processors at once defeats the standbys.

I first expected fewer threads to help. Without the emulation, and with 120 nodes on the same six cores, `GOMAXPROCS` of 4, 2 and 1 had 11,400, 7,300 and 2,800 context
switches a second, but a send lag p99 of 2.3, 4.3 and 31 ms (one run each).

## Sizing the generator

On an AMD EPYC VM with TLS on. The report says if the generator fell behind; its lag is then part of every latency.

| load | generator | send lag p99 |
|---|---|---|
| `peak.toml` with a tenth of the objects, `--processes 4`, on 12 cores | 9.5 to 10.7 cores. It completed 265,000/s in 4 of 6 runs, and 208,000 and 227,000/s on a busy host. | 10 to 41 ms in those 4 |
| `retry-storm.toml --processes 13 --rate 10000 --warmup 36s --no-events` (80,000 clients), on 6 cores | 2.3 cores | 0.8 ms |
