# The hot path

Problem: at the baseline (`8e802bb`) a GET cost 81 µs of server CPU against a roofline of 12.5, and the peak workload
collapsed to 25,500 operations/s with the default cache. All figures are from `benchmarks/compare`; docs/reference/performance.md has
the method. "Per core" means operations per server core-second.

## What the profiles showed

- Closed loop: flat. System calls 35%, the scheduler 13%, `context.WithDeadline` with its cancel 6%, allocation 6%. `perf`
  put 51% in the kernel, and 23% in `finish_task_switch` and the unlock after a wake-up. So wake-ups cost more than any
  function of ours.
- Peak: 25% in index lookups. A decoded row took about 500 bytes, so the default cache held a tenth of the keys.
- PUT: 8% in anti-entropy, which looked up in Pebble each row that had just been written.
- 6.7 MB GET: three checksum passes (14%), a copy (10%), and zeroing (7%) and collecting a fresh 1 MiB per chunk.

## Changes

| change | its own gain | runs |
|---|---|---|
| Reads without a worker: the connection's reader does the local read (`preadv2` with `RWF_NOWAIT`), the peer's reader answers, and the reply's reader responds | GET 11,975 to 14,352 per core; mix 8,862 to 9,922. Per second, 4 to 6% and within the noise. | 3, alternating |
| Releasing the processor before `fdatasync` | `GOMAXPROCS=1`: mix 23,700 (21,800-27,400) to 38,000/s (35,100-39,300), PUT 6,000 to 7,800/s. `GOMAXPROCS=3`: none. | 3, alternating, on a busy machine |
| Pointer-free entry cache that writes fill; lazy request deadline; reused loopback goroutines | Not separated. Together, against the baseline: GET 10,673 to 11,955 per core, mix 6,462 to 7,648, PUT 2,043 to 1,914. Anti-entropy left the top of the PUT profile. | 1 |
| S3 downloads read local chunks into one reused 256 KiB buffer | 6.7 MB GET 98 to 157 per core. 80% of what remains is system calls. | 1 each, in two invocations |
| 12 concurrent backfill batches instead of 4, on a large machine | Not separated. Copying went from about 45,000/s (800,000 objects, busy machine) to 56,000/s (3 million, quiet). | 1 each |
| One checksum pass less per stored chunk | Below the noise of the disk. | |
| Huge pages for the heap (`a072d8d`) | **None.** GET 14,862 per core without and 14,352 with; mix 9,895 and 9,922. | 3, alternating |

The read without a worker handles only the common case of R4, and anything else starts again on the ordinary path. The
simulation reaches it, and fails if its version comparison is removed. Its hedge timer belongs to the peer's queue and is
not stopped by an answer, so a busy node sets no timer per read.

## Wrong guesses

- Huge pages with the default cache. Plain map lookups were slow enough to suggest TLB misses, and a first single run showed 35% on the mix. Three
  alternating rounds showed nothing.
- `GOMAXPROCS`. GET per core was 19,790 with 1, 14,712 with 2 and 14,249 with 3, and 30% lower with 8 than with 3 in
  another invocation. But with 1, PUT fell to 2,760/s. That was not CPU: `fdatasync` kept the only processor, which led to the
  second change. The benchmark uses 3.
- The generator. With 24 processors, 40% of its time is the Go scheduler. With 8, GET rose from 74,700 to 82,800/s (one run).
  Every system gets 8.

## Second round: an event loop

After those changes a GET cost 54 µs, the mix 119 µs and the peak 84 µs, and no function dominated. Unless stated, the
figures below are 2 s runs on 3,000 objects, side by side, with the generator on 8 CPUs and other work on the rest of the machine.

| change | its own gain | runs |
|---|---|---|
| [Event loop](../designs/transport.md#event-loop), a further thread after 150 µs of a pass, a yield every 200 µs | **A loss.** GET 87,800-91,900 to 70,900-74,000/s | 2 |
| A further thread only after 300 µs, against 30 | GET 17,300 to 28,600 per core, and 84,500 to 92,500/s | 1 |
| Token, Put and Replicate without a worker; a slow confirmation is hedged without one | Mix about 51,000 to 69,000/s; PUT 13,700 to 20,400/s and 2,200 to 3,600 per core | 1 or 2, in different invocations with different object counts |
| One thread reads and confirms, a second writes to clients, and neither sleeps under load | GET 86,300 to 148,200/s, mix 62,800 to 99,900/s. It costs 6 to 9% per core. | 1 |
| The second thread ends when it finds its CPU shared | GET 136,700 (85,700-147,100) to 153,900/s (129,500-157,900) | 5 of 1 s, alternating |
| Huge pages, with a cache of 1 GiB and 500,000 objects | Peak steps: 18,700 (17,200-19,600) to 20,100 (19,800-20,900) per core; 40 MB more memory | 3, alternating, quiet machine |
| Up to 8 version batches in flight if each has 16 queries; peers are answered before clients are read | Peak mix at 110,000/s: a read's mean time in the node 7.0 to 2.9 ms, p99 39 to 15 ms | 1 each |
| No [poll moderation](real-machines.md) on loopback; pooled body buffers; one checksum pass less per copy | Not separated | |

A write without a worker differs from a read in one way. Once it has been sent it may be stored, so it cannot return to the
admission queue, whose refusal means that nothing was. After an unexpected reply it continues on a goroutine of its own.

**Why the mix ran at half the GET rate.** A PUT cost 450 µs, as much as eight GETs, so 6% of the operations were a third of
the work. In the mix they also shared few group commits, and each woke a worker five times. That work took the processors on
which reads waited for their confirmations.

**Why the threads spin.** A woken goroutine waited 65 µs on average for its thread. One thread per node is the cheapest,
at 27,000 to 34,000 GET per core, but it saturates at 28,000 to 35,000 a second. Threads that sleep between passes spent the
extra CPU on wake-ups: every start delay from 0 to 300 µs gave 79,000 to 97,000/s. Spinning for 50 µs gave 88,000, for 200 µs
106,000, and for 2 ms 162,000. So a node with three or more processors spins while writes to clients take a fifth of a
core. In the worst case it then uses two cores for half a core of work. A spinning thread yields its CPU to any other thread.

**These gains shrink with the data.** 3,000 objects fit the body cache. With the benchmark's 50,000, measured only at the end,
GET reached 95,000/s on one machine and 117,000 on another, and the mix 71,000 and 62,000. Per core, GET is where it was before
these changes, because spinning spends what the loop saved. Reads from the page cache on the first thread are the likely cause;
that was not profiled, and the code had other changes meanwhile.

### What failed

- Spinning hid Go's own sockets, which it polls only on an idle processor. Ending the second thread every millisecond fixed
  that, but GET fell from 157,000 (92,000-162,000) to 128,000/s (122,000-135,000). It now ends when no processor is idle.
- Postponing a client's hedge while the source answers its other requests. In three alternating runs the requests per
  operation at 130,000/s went from 1.08-1.20 to 1.07-1.08, and above capacity they stayed at up to 1.27. It also failed the
  window's test on a longer path. It was never merged.
- A ballast of 512 MB in the generator, together with `GOMAXPROCS=4` for the nodes, did not improve the tail.

## Third round: what the flat profile hid

The guess above, page cache reads on the first thread, was wrong: they were 2% of the profile at 50,000 objects. Counters of
the loop's time per phase showed both threads half idle. Unless stated, the figures are medians and ranges of three
alternating runs on a quiet machine, with 50,000 objects (closed loop, 1.5 or 2 s) or 210,000 (peak mix, 2 s per rate).

| problem | how it showed | change | gain |
|---|---|---|---|
| Spinning counted as CPU load, and a load hint outweighed the measured latency, so every 200 ms the clients turned to the idlest source together | GET used 5 cores instead of 6, and a node's leader slept 750 times a second | Spinning counts as idle; a CPU hint is bounded by the latency | Hints off, alone: GET 70,700 and 83,500 to 88,700 and 97,200/s (two runs, busy machine); mix unchanged |
| A peer's message waited for the leader's pass while the helper spun | A read spent 300 µs in the node | The helper polls and takes any due task; an idle leader writes to clients | With the row above: GET 121,000 (116,000-123,600) to 140,300/s (128,400-151,300); mix 84,200 to 100,300/s and 13,250 to 15,990 per core |
| With a backlog, one pass started thousands of reads. They exceeded the limit of confirmations and the hedge delays, and ran on workers | Goodput fell as the load rose | A client's turn ends after 32 requests | Of 180,000/s offered, 122,400, 128,000 and 179,800 succeeded before, and all in each run after |
| The generator's collections took 30 to 45 ms each second | `gctrace`, and its send lag | `compare --client-heap-gib` | Not separated. It changes the measurement, not the product. |
| The heap grew to five times the caches, and this VM's first touch of memory costs about 2.4 ms per MB | Page faults were 16 to 32% of the first seconds of a peak run | Garbage is sized by the scanned heap | 4 to 10% in later profiles; 285 instead of 397 MB resident in the mix |
| Overflowing buckets evicted 2% of the rows of an entry cache that was not full, and one miss sends a batch of queries to a worker | `serveVersions` in the profile | Two buckets per key | With the next row: GET 17,700 (16,600-18,200) to 19,500 (16,900-20,600) per core; nothing per second |
| About 18 allocations per read, two lookups per confirmation, a Go map in the body cache, workers for bodies above 32 KiB | Profiles | One state allocation, one lookup, open addressing, a limit of 128 KiB | See above |

### What failed in that round

| attempt | result |
|---|---|
| Always confirming with the same peer, to halve the messages | GET 141,800 against 140,300/s; mix 99,400 against 100,300 |
| Pipelining batches of 5 queries instead of 16 | GET 130,200/s, mix 99,400 |
| Spinning on the loop's mutex; a helper that stays on a shared CPU | GET 138,700 and 142,000/s; mix 102,800 and 100,500 |
| Spinning for 100 µs instead of 1 ms | Mix 66,700 against 80,600/s |
| Profile-guided optimization | Peak mix 22,050 against 22,240 per core |
| `GOMAXPROCS=4` | Read p99 at 150,000/s of 6.4, 9.2 and 33.5 ms, against 6.3, 11.5 and 16.5 |
| Eight nodes pinned to one core each, four to two, or three to about three | 144,000, 115,000 and 139,000/s at saturation, against 129,000 (one run each on a busy machine, before the limit per turn) |
| A time slice of 200 µs by `sched_setattr` | The number of context switches and the run queue delay did not change (one run) |

Kernel TLS, whose AES-GCM uses wider instructions than Go's, could not be tried: this kernel lacks it.

## What is left

Near saturation the peak mix costs about 37 µs per operation, and the target allows 30. These shares are from one profile with
1 million objects, at 130,000/s on a busy machine.

| part | share of the CPU time |
|---|---|
| The local read: entry cache 3%, page cache 7%, body cache, checksum, choice of the peer | 18% |
| Writing to clients and peers, of which AES-GCM 5% and the kernel 9% | 18% |
| Receiving, decrypting and admitting requests | 11% |
| Answering confirmations 5%, and completing the reads 6% | 11% |
| Writes, listings, compaction, the collector, the scheduler | 42% |

No function exceeds 5%. After AES-GCM the top entries look like cache misses; the machine has no hardware counters to confirm that.

The servers also get only 7 of their 8 cores. In a scheduler trace, a CPU was idle for 70% of the time during which a thread
waited on another, often for 1 to 3 ms. Pinning each node did not help.

## The peak mix before and after poll moderation and flow control

`70cded5` had a p99 of 64 to 76 / 156 to 169 ms at 130,000/s, ten times that of `763ea65` on another VM. To separate the machine from the code, two builds ran alternately, with the
command of `docs/reference/performance.md` and `--steps 100000,130000,160000 --max-objects 300 --duration 15s`. The host was contended, and the generator fell behind in every run.

| Build | Wait of the VM's CPUs for the host, s | Succeeded of 100,000/s | Of 130,000/s | Operations per core-second |
|---|---|---|---|---|
| `2ea5ae83` | 50, 235, 162 | all, 68%, 69% | 68%, 52%, 65% | 15,200; 12,200; 14,200 |
| `15e82269` | 266, 228, 122 | 63%, 74%, all | 42%, 61%, 79% | 14,700; 14,000; 16,200 |

The two runs that served 100,000/s had a p99 of 12.0 / 29.2 ms (old) and 11.4 / 28.4 ms (new). The results follow the host's contention, and show no difference between the builds.

A second, shorter series is in [Earlier runs](earlier-single-machine-runs.md#peak-mix). In its two pairs without failures the new build had the higher p99 (88 and 356 ms against 28 and 37, for reads at 130,000/s), and also the longer wait for
the host. So a regression of the tail is neither shown nor excluded. Both builds also pay for ordered writes, which `763ea65` did not have.

The runs of `70cded5` had `--steps 130000,160000,190000 --duration 15s`. Their read / write p99 at 130,000/s was 64 / 158, 76 / 169 and 74 / 156 ms. One served 160,000/s, at 113 / 297 ms; the other
two completed 101,100 and 105,500/s of it. Of 190,000/s they completed 112,100 to 120,500.

## The profile with ordered writes

**No regression of the CPU time since `2ea5ae83`.** Three alternating pairs on a quiet host, with `--steps 130000,160000 --max-objects 200 --duration 8s` for the peak mix:

| | `2ea5ae83` | `ffbbc8b0` |
|---|---|---|
| Peak mix per core-second | 19,160; 20,790; 20,380 | 20,800; 20,830; 20,610 |
| Read p99 at 130,000/s, ms | 12.7; 14.0; 17.7 | 28.3; 12.7; 42.8 |
| Read p99 at 160,000/s, ms | infinite; 54; 65 | 66; 47; 68 |
| Closed-loop mix per second | 82,300; 84,700; 82,600 | 86,700; 84,100; 86,000 |
| PUT per core-second | 3,120; 3,380; 3,090 | 3,330; 3,270; 3,150 |

The p99 at 130,000/s varies too much to exclude a difference: `ffbbc8b0` had 8.9, 20 and 42 ms in another series.

The peak mix at 24,000/s, with three nodes on 2 CPUs of a Xeon, by `perf record -C`:

| part | share of the CPU time |
|---|---|
| Starting a read, of which `preadv2` 4% | 14% |
| Writing to clients and peers, of which the kernel 8% and TLS 5% | 16% |
| Receiving and decrypting | 10% |
| Answering confirmations 5%, and completing their rounds 6% | 11% |
| The log, its fsync and the index | 12% |
| Tokens, puts, accepts and commit notices | 11% |
| Workers: listings, hedged and conditional requests, anti-entropy | 6% |
| The scheduler, polls and the rest | 20% |

Allocation is 7% across these. The largest function is `memmove`, with 3.9%. 160,000/s within the latency limits needs about a third less per operation, and no part offers that.
Once a backlog forms, the nodes serve 14,000 to 17,000 operations per core-second instead of 21,000, so a short stall near saturation can last for seconds.

A node with one processor at 300 operations a second spends 420 µs on each. Of that, 42% are system calls, half of them socket writes. The commit pipeline has 15%, the scheduler 10% and handshakes 3%.
No idle timer stands out.

None of these paid. The unchanged build had 67,700, 84,100 and 87,300/s of the closed-loop mix, and a second instance of it 66,800, 90,400 and 92,600.

| attempt | mix per second |
|---|---|
| No pacing of commits; an interval of 0.7 ms instead of 2 | 63,800, 83,300, 79,900; 63,500, 88,200, 84,900 |
| Pipelining batches from 8 queries on; from 64 | 71,300, 92,200, 84,800; 66,600, 92,700, 81,900 |
| A further thread after 100 µs | 52,700, 89,200, 84,500 |
| Huge pages with the default cache (`4f963f98`) | 71,500, 93,600, 103,200. I took that for a gain, but six further pairs ranged from 6% slower to 9% faster. Removed. |

At 145,000/s of the peak mix, no spinning, larger batches of queries and larger commits each failed requests or not from run to run, like the unchanged build. `GOMAXPROCS=5` without spinning failed in all three.
