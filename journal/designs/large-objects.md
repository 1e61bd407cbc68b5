# Large objects

Problem: at `43d52c3` a 6.7 MB S3 PUT cost 98 ms of server CPU, of which MD5 needs 10, and the three copies wrote at 30% of the
disk's limit. A GET was 1.2 times as efficient as MinIO's, against a target of 2.

Figures are objects per server core-second, with 16 clients and three nodes on 6 or 7 CPUs of a busy machine. The same binary
varied by 25% within an hour, so only the two figures of one row compare. docs/reference/performance.md has the figures of a quiet machine.

## PUT

Roofline: MD5 10 ms, three socket transfers of about 3 ms, and three checksums and direct writes of about 1 ms: 22 ms.

| Change | Found by | Its own gain | Runs |
|---|---|---|---|
| `O_DIRECT` for frames of chunks | 53% of the profile allocated and cleared page cache | 9 to 19; 38 to 70 objects/s | 1 |
| 16 MiB of chunks in progress per store instead of 4 (now 24) | Three `dd oflag=direct` wrote 2,260 MB/s, but 1,290 to 1,480 with a sync per 4 MiB | 19 to 20; 70 to 91 objects/s | 1 |
| A source waits for chunks in flight | `serveFetchChunk` took 11% of a run without reads or faults | 17 and 18 to 21 and 23 | 2, alternating |
| Large socket calls bypass the scheduler too | `sysmon` took 6% | 21 and 23 to 22 and 23: within the noise | 2, alternating |
| Pooled buffers for received chunks | Allocation took 5% | 22 and 23 to 24 and 22: within the noise. Clearing fell from 3.6% to 1.1%. | 2, alternating |
| The coordinator does not repeat the frontend's checksum | | Not separated; one pass of six | |

An upload waits for two copies. Its entry then overtook the third copy's chunks, which travel on another connection, and after 20 ms
that source fetched them. So did anti-entropy. The slowest source thus received and queued each chunk twice, and stayed the slowest.
It now waits up to 400 ms while chunks keep arriving.

The writer copies a frame into an aligned buffer, which costs 3 to 5% and leaves the format unchanged. Aligned chunks would need
padding in the log and aligned buffers from the socket onwards.

**The cost of `O_DIRECT`:** the first read of a new object goes to the disk. The page cache that this read fills is also slower to
copy from: `pread` rose from 14% to 29% of a GET's profile, probably because read-ahead allocates smaller folios than a 1 MiB write.

The profile was then MD5 28%, sockets 29% and checksums 12%. A second pass:

| Change | Its own gain | Verdict |
|---|---|---|
| Reference-counted chunk buffers in the gateway, the client and the coordinator; no second checksum of a peer's chunk in the frontend | 20.7 (15.6-22.9) to 25.5 (23.5-26.8), three alternating runs. Quiet machine, with unrelated changes: 21.7 (20.4-22.3) to 27.0 (26.5-27.3). | Kept |
| A source coordinates its gateway's chunks, and hedges them only after 1 s | Quiet machine: 16.2, 26.0 and 26.0 to 25.8, 20.6 and 24.1, so none. p99 1,073, 696 and 199 ms to 170, 245 and 220. | Kept for its tail |
| MD5 of two uploads at once, interleaved in scalar assembly (`5221b63`). A chunk waited for a partner while it was being stored. | 25.5 to 29.0 (27.1-29.5), three alternating runs. The hash alone: 1,070 MB/s instead of 585. | Removed: it was our own assembly, and edited the serialized state of `crypto/md5` |
| The same in Go | The hash alone: 510 MB/s, or 820 with branches that keep the compiler from spilling registers | Not built |
| `minio/md5-simd` 1.1.2, with AVX-512 | The hash alone: 470, 535, 860 and 1,620 MB/s with 1, 3, 5 and 16 streams | Not built: a node has about five uploads, of which fewer hash at once |
| Loading each block's cache lines before its CRC32C | Uncached memory: 8.3 GB/s instead of 5.2. The store's checksums fell only from 7.7% to 6.4% of the profile. | Removed |

Hedges and the third copy outlive an upload's call, which is why the buffers count references. Releasing is optional, so every
failure path leaves its buffer to the collector.

Counting attempts showed that a tenth of the chunks were hedged to another coordinator. Each hedge that won made the dispatcher avoid
its own node, so another tenth went to a remote coordinator at once.

## GET

A throwaway server of 30 lines sent the same objects with each method, on 5 CPUs, one second per run. The machine's TCP uses BBR,
whose pacing sets a timer for each 64 KB, even on loopback, and a timer is costly in a virtual machine.

| Method | BBR, two series | CUBIC |
|---|---|---|
| `pread`, verify, `write` (chosen) | 289; 247 to 258 | 340 |
| `splice` into a pipe, which pins the pages; `pread` and verify; `splice` to the socket | 290; 236 | 411 |
| The same, verifying through a mapping | 274 | 416 |
| Verify a mapping and `write` from it | 246, where the first method had 261 | |
| `splice` without verification, as the bound | 340; 310 | 747 |

Wrong guess: that the two copies were the cost. The first pass over the bytes waits for memory, whichever it is, and the second
finds them in the processor's cache. With BBR, no method that verifies beats copying. With CUBIC `splice` gains 21%, but only
without TLS, and it needs a pipe per download, so it was not built. Choosing CUBIC for loopback clients would help only the benchmark.

| Change | Its own gain | Runs |
|---|---|---|
| 2 MiB of unsent bytes per socket instead of 128 KiB, for up to 48 downloads; raw system calls | 169 to 178 | 1 |
| The most popular chunks stay in the hot cache (64 MiB for 430 MB of objects, Zipf 1.0) | 196 and 197 to 226 and 230 | 2, alternating |

The second gains nothing with flat popularity.

### Size of a write

The throwaway server again, on 4 CPUs, one run of 0.7 s per cell. Each cell has BBR, then CUBIC.

| Method | 32 KiB | 65,483 bytes | 256 KiB | 1 MiB |
|---|---|---|---|---|
| `pread`, verify, `write` | 321; 304 | 364; 413 | 292; 397 | 321; 410 |
| `write` from memory, as for a cached chunk | 322; 359 | 358; 500 | 290; 499 | 371; 534 |
| Verify a mapping, `sendfile` | 286; 304 | 315; 402 | 220; 428 | 234; 477 |
| `sendfile` alone, the bound for zero-copy from a verified cache | 406; 528 | 340; 705 | 316; 745 | 312; 814 |

Under BBR, a write of one packet arms no pacing timer. The gateway therefore writes 44 KiB at a time if its sockets use BBR.
This helps only where the path is faster than the processor, as with a proxy on the same host. It was not measured on a real network.

| In the gateway, alternating runs | Result |
|---|---|
| Writes of 51 KiB instead of 256 | 208 and 212 to 244 and 246. With an MTU of 1,500: 175 and 176 to 209 and 222. |
| Writes of 60, 51, 43 and 32 KiB, medians of three | 205, 223, 227 and 222. MinIO had 139. |
| Reads and writes of 1 MiB | 214 and 238. Not kept: a stalled client would hold four times the memory. |
| 44 KiB on the quiet machine, where the generator uses 6.5 to 7.5 of its 8 processors | 149, 169 and 161 to 149, 177 and 185 |

Zero-copy cannot reach the target under BBR: its bound is 12% above the best copying method. Under CUBIC it would gain half on
cached chunks, without TLS. What is left: the kernel's send path 58%, `pread` 18%, checksums 5%.

### First read of a chunk

A download from the disk costs two to three times the CPU time of a cached one, partly because the kernel fills the page cache in 4 KiB
pages. Reading a range with `O_DIRECT` until it recurs made this worse through S3, which reads 256 KiB at a time and then has no
read-ahead: 87 and 127 objects a second instead of 265 and 244. The Go client, which requests whole chunks in parallel, had 203 and 176
instead of 114 and 158. Removed.
