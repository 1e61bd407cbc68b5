# CPU time of large objects

Problem: after the work in [Large objects](../designs/large-objects.md), a 6.7 MB S3 PUT served 0.8 times as many objects per server core-second as
MinIO, and a GET 1.4 times. The requirements are 1.1 and 1.5, and the target is 2 for both.

Unless stated, figures are objects per server core-second from `benchmarks/compare`: three nodes on 8 CPUs of a quiet AMD EPYC VM, 16 clients,
no TLS, one figure for each of three alternating runs of 2 s. Profiles come from 5 CPUs of a busy one.

Two traps in measuring:

- The virtual disk falls to about 480 MB/s, or 24 uploads a second, after a burst. That is probably a rate limit, and the cause of the slow single
  runs that the earlier entry could not explain. Idle time and wake-ups then weigh more, so a slow run costs about a tenth more per upload.
- `perf record -p` with `cpu-clock` arms a timer at each context switch. That tripled the share of `finish_task_switch`. `perf record -C` does not.

## Roofline

One core hashes 680 to 780 MB/s of MD5, computes 26 GB/s of CRC32C on bytes in its cache and 5 to 9 GB/s on others, and copies 8 to 15 GB/s.

| PUT | Least, ms | Before | After |
|---|---|---|---|
| MD5 for the ETag, once | 9 | 9 | 9 |
| Three socket transfers: five copies of the bytes in the servers | 3 | 11 | 10 |
| CRC32C, once on each node | 0.8 | 4.5 | 1.3 |
| Three direct writes, and their fsyncs | 1.3 | 4.5 | 4 |
| 21 chunk rows, the entry, scheduling, idle work | 1.5 | 9 | 8 |
| Sum | 15.6 | 38 | 32 |

The last two columns apply the profiles' shares to 9 ms of MD5. MinIO needs 24 to 30 ms. It hashes the same MD5, but runs as one process, so it
has only one of the five socket copies. Twice MinIO is 12 to 15 ms, below this roofline: it needs a faster MD5.

A GET needs one copy into the socket, 0.6 ms. A chunk that is not in the hot cache adds a `pread` and a CRC32C, 0.9 ms. It takes about 5 ms. Two thirds
of that are the kernel's send path, which on loopback includes the client's TCP input.

## PUT

| Change | Its own gain | Verdict |
|---|---|---|
| Each node checksums a chunk once, in steps of 256 KiB while it arrives. Requests with a short last chunk use pooled buffers. | 21.2, 23.4, 22.1 to 27.3, 28.6, 28.6. CRC32C fell from 11% to 3.4% of the profile. | Kept |
| The disk reads a chunk from its receive buffer, without the staging copy (`68b3096`) | 26.7, 28.2, 34.4: within the noise | Removed |
| The same, with the buffers in 8 MiB slabs of huge pages | 29.4, 32.7, 30.9 | Not built: one live buffer pins a slab, and the Go client shares the pools |
| `SO_RCVLOWAT` of 256 KiB while a chunk arrives, on top of that | 27.6, 24.5, 30.4 | Not built |
| `minio/md5-simd` 1.1.2, instead of that | 25.0, 25.9, 29.6 | Not built |
| Writes of 44 KiB to peers, as the gateway makes under BBR | None in one profile | Not built |
| MD5 on the goroutine that receives, while the bytes are in its cache | None in one profile | Not built |

The first row also had the padding that is described under GET. A second series, with each system alone and the disk at full speed, gained less: 20.9, 26.7, 25.6 to
20.9, 28.6, 28.6, of which the first pair ran on a contended host. MinIO had 25.5 to 38.3, with a median of 36. **The PUT stays at about 0.8 times MinIO, below the requirement.**

**Checksums.** There were four passes, all after the bytes had left the processor's cache, and three of them under the store's append lock.
Now the goroutine that reads the socket computes the block checksums, and the request carries them to the store. They apply only to the
very memory that they were computed from. Each remote source still compares what it has received with the sender's checksum. The gateway's own source shares
its buffer and its checksums; a quorum always includes another node, which verifies that buffer.

**Wrong guess:** that the staging copy was pure waste. A direct write from 4 KiB pages pins each page and needs a descriptor for it, and the virtual disk
takes 254 per request. Writes of 4 MiB with an fdatasync each, four runs:

| Source of the write | MB/s | CPU time per MiB, µs |
|---|---|---|
| 4 KiB pages | 920 to 1,150 | 117 to 247 |
| A copy into huge pages (chosen) | 2,100 to 2,200 | 113 to 145 |
| Huge pages | 2,000 to 2,950 | 60 to 66 |

**MD5.** `minio/md5-simd` is the only multi-stream library for Go that we found, and its last release is from 2021. In MB per CPU second, on a
processor where `crypto/md5` has 778:

| Streams | 1 | 3 | 4 | 5 | 8 | 16 |
|---|---|---|---|---|---|---|
| `md5-simd` | 434 | 709 | 929 | 972 | 1,544 | 2,110 |

A node has about five uploads here, and they rarely hash at the same instant: the profile had 19% in the library's scalar routine and 8% in its server, against 25%
for `crypto/md5`. Five streams in lockstep would save at most 2 ms. Assembly of our own gained 14% earlier, and the project keeps none.

### Two changes that gained, and were removed

At `ffbbc8b0`, on a Xeon, an upload took 34 ms: MD5 32%, receiving from sockets 18%, sending to peers 13%, the staging copy 12% and CRC32C 4%. 1.1 times MinIO there is 25 ms.

| Change | Its own gain | Why it was removed |
|---|---|---|
| MD5 of up to eight uploads in AVX-512 lanes (`248520ed`). A chunk stays queued until it has been stored, and whoever then needs its hash takes the queued chunks of other uploads along. | Xeon, 3 CPUs: 31.5 (29.7-32.7) to 40.5 (29.5-40.6). The hash alone has 645 MB/s with one stream, and about 720 per stream with 2 to 8. | It is assembly of our own. |
| Direct writes from the receive buffers, with `MADV_HUGEPAGE` on each buffer (`ee067bfd`) | With huge pages on the whole heap: 22.7, 24.2, 28.0 to 30.3, 29.2, 32.1. On the buffers alone: 26.1, 28.3, 28.6, against 26.2, 26.9, 26.1 after the removal, on another host. | A huge page makes the unused part of a buffer resident. A node with 2,000 stalled transfers peaked at 441 to 531 MB instead of 413 to 448, and its bound is 513. |

Both together had 44.5 (36.0-47.1) on the Xeon, beside MinIO's 31.8 (30.0-35.7). So the requirement is within reach of a multi-stream MD5 that is fast with three streams, which `md5-simd` is not.
`klauspost/crc32` disables its AVX-512 path for CRC32C, so it offers nothing. Of several systems in one invocation, only the first gets the disk's full speed.

## GET

Nothing here changed the GET. It has 1.5 to 1.6 times MinIO's rate per core-second when it runs alone, and had 1.3 directly after a run of PUTs.

| Change | Runs | Verdict |
|---|---|---|
| None; MinIO had 131, 132 and 132 | 210, 205, 212 | |
| At most 128 KiB unsent per socket, instead of 2 MiB | 204, 203, 215 | Not built |
| At most 512 KiB | 207, 196, 208 | Not built |
| Padding each chunk in the log to a 4 KiB boundary, in a second series | 180, 198, 205 with it; 191, 220, 168 without | Removed |
| Hot chunks in a memfd, sent by `sendfile` | 234, 233, 240 | Not built: it applies only to plain HTTP and to the 64 MiB of hot chunks, and needs a descriptor for each |

## Small objects in the gateway

In a profile of 6.7 KB S3 GETs, the gateway's own code has about a fifth of the CPU time: the signature 4.3%, the route 1.9%, the rest of the
request's head 3.7%, the response's headers 4.4%, and fasthttp about 5%. Its socket calls have 16%, and the scheduler 22%. In a PUT the gateway has 7%.
The one outlier was the regular expression for the bucket's name: 531 ns and an allocation, now 74 ns.
