# The hot path

Problem: at the baseline (`8e802bb`) a GET cost 81 µs of server CPU against a roofline of 12.5, and the peak workload
collapsed to 25,500 operations/s with the default cache. All figures are from `benchmarks/compare`; docs/performance.md has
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

- Huge pages (removed again; `a072d8d` holds them). Plain map lookups were slow enough to suggest TLB misses, and a first single run showed 35% on the mix. Three
  alternating rounds showed nothing. They were not compared with a cache above 256 MiB; if that shows nothing either, remove them.
- `GOMAXPROCS`. GET per core was 19,790 with 1, 14,712 with 2 and 14,249 with 3, and 30% lower with 8 than with 3 in
  another invocation. But with 1, PUT fell to 2,760/s. That was not CPU: `fdatasync` kept the only processor, which led to the
  second change. The benchmark uses 3.
- The generator. With 24 processors, 40% of its time is the Go scheduler. With 8, GET rose from 74,700 to 82,800/s (one run).
  Every system gets 8.

## What is left

- The peak needs 30 µs per operation and takes 84. No item dominates: socket writes 10%, allocation 11%, TLS 9%, the log 10%,
  `pread` 6%. Response buffers that return to a pool, and fewer copies around TLS, are the next steps, and would not close the gap.
- Near saturation, hedges raise the requests per operation from 1.07 to 1.28, which prolongs each backlog.
- A backfill looks up every key of the second source's feed, at random, in Pebble: 29% of the destination's CPU. The
  source spends 42% finding the rows to send. A feed row that pointed into the log would remove the latter.
- The first page after 1 million deletes takes 0.9 s; after 200,000 it took 9 to 15 ms. The likely cause is Pebble stepping
  over deletion markers that it has not compacted yet. It was not profiled.
