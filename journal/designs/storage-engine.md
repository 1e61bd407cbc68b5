# Storage engine

Problem: 45,000 durable puts a second, imports of 100,000 entries a second and a 2 s restart, with an index that a rebuild
reproduces exactly. All numbers come from a 32-core EPYC VM with a background load average of 20 to 100, so only
large ratios mean anything. The benchmarks are in `internal/storage`.

## One frame per group commit

A crash can persist the blocks of one write in any order. With a frame per transaction, a valid frame after an invalid one would
prove nothing. With a frame per fdatasync it proves corruption. That leaves the last frame ambiguous after a reboot, so an empty
frame follows it after 100 ms of idleness. Keeping a doubtful last frame and marking its entries as damaged was rejected: a torn,
unacknowledged version that no peer holds could never be repaired.

## Pre-written segments

`seglog.BenchmarkAppend`, one synced frame of 6.7 KB, three alternating runs:

| zeros written ahead | µs per commit |
|---|---|
| none | 787, 740, 822 |
| 256 KiB (chosen) | 369, 335, 357 |
| 1 MiB | 339, 319, 418 |

Zeros double the bytes written, so the writer added them only while the average frame was below 32 KiB (now 192 KiB). Recycling segments would
avoid that cost, but a growing store has nothing to recycle. It was not built.

## Bulk transfers

Latency of a 6.7 KB commit beside 32 writers of 1 MiB chunks, one run each:

| chunks go through | p50 | p99 | chunk throughput |
|---|---|---|---|
| `Update` (groups of up to 8 MiB) | 31 ms | 335 ms | 711 MB/s |
| `UpdateBulk` (4 MiB admitted at a time; chosen) | 3.0 ms | 11 ms | 1,102 MB/s |

Bodies are not copied under the append lock. Their checksums are computed there, in one pass: the running CRC32C at each block
boundary verifies any range of blocks, and the last value is the entry's checksum. A separate file for bulk bodies would isolate
small commits better on a slow disk. It was not built or measured.

## Lookups of absent keys

Importing 1.5 million entries, one run each:

| lookup before each put | entries/s | CPU per entry |
|---|---|---|
| `DB.Get` | 52,000 | 39 µs |
| in-memory Bloom filter of the keys of new sources (chosen) | 135,000 | 17 µs |

Wrong guess: that Pebble's Bloom filters make a miss cheap. `DB.Get` took 13 µs, under the append lock, much of it reading data
blocks: it does not use the filters of the last level. Entry lookups now use an iterator with `UseL6Filters`, which also reads the
live and tombstone ranges in one snapshot. That change was made together with the filter and was not measured alone. The largest
remaining cost of an import is Pebble's compaction, at 35% of the CPU.

The entry and body caches are a small CLOCK cache rather than otter. A fill must be refused if a write overlapped it, and a key must
bypass the cache while its batch commits, or a read could return an old entry after a scan had returned the new one. otter was not measured.

## Reads for a backfill

`ReadEntry` for each key evicted hot data. `ReadEntries` uses one iterator, fills no cache and reads neighboring bodies together. On
1 million objects, in one run, it took 12 µs per entry in feed order; `ReadEntry` of uniformly random keys took 39 µs.

## Compaction without resurrection

Only current rows and still-needed removals are appended again, so log order alone decides a rebuild. Removals also have index rows.
That lets a segment with damaged metadata be rewritten from the index, where otherwise one flipped bit would make the disk lost.

## CPU per write and per imported entry

Problem: the peak leaves about 25 µs per stored copy. With 256 writers on one core a put took 19 µs, but a commit has a fixed cost
of about 200 µs, and in the 94:6 mix few writes shared one. Everything below was measured on exclusive cores of a busy machine.

A C loop of 300 synced writes, one run, in µs of wall time / CPU time per write:

| write | 7 KB | 140 KB |
|---|---|---|
| append, fdatasync | 379 / 133 | 511 / 195 |
| into `fallocate` space | 318 / 105 | 415 / 157 |
| over zeros (kept) | 237 / 57 | 260 / 81 |
| over zeros, `O_DSYNC` | 231 / 63 | 242 / 79 |
| over zeros, `O_DIRECT` and `O_DSYNC` | 186 / 49 | 238 / 66 |

`O_DIRECT` saves little on a small frame, and sends the first read of each object to the disk. Rejected for small objects.

| change | its own gain | runs |
|---|---|---|
| Commit pacing | The writer's share of a node's CPU in the mix: 13.7% without, 11.7% at 1 ms, 7.0% at 2 ms. Throughput: within the noise. | 1 profile each |
| Pacing only on a busy node | Median put of 8 writers: 2.8 to 2.1 ms; conditional put 8.6 to 6.0 ms. 64 clients: no change. | 1; 3 alternating |
| A reused row list in place of a map, 128 KiB table writes, no cache fill by imports (not separated) | Import of 2 million: 18.6 to 16.9 µs; 8 to 2 allocations | 1, concurrently |
| Row blocks in place of Pebble's columnar blocks | Import 16.9 to 12.5 µs with an L0 threshold of 4, and 8.6 to 8.0 with 8. Uncached lookup 32 to 20 µs. Scan 1.7 to 2.6 million keys/s. | 1, concurrently |
| L0 compaction threshold 8 in place of 4 | Import 12.5 to 9.6 µs, lookups unchanged. 12, or a smaller base level, gained nothing more. | 1, concurrently |
| A replay looks up its keys in key order first | `Open` 0.66 to 0.51 s | 1 each |
| 2 MiB of zeros, for frames up to 256 KiB | **None:** PUT 14,400 (13,900-16,800) to 12,500/s (11,900-13,700). Not kept. | 3 alternating |
| The writer publishes groups of up to 256 rows itself | Against a limit of 24: PUT 12,400 (12,300-15,100) to 14,400/s, within the noise | 3 alternating |

`idmap` replaced `sync.Map`, which had 3% of the peak's profile and 6% with 10,000 sources. The entry cache took a quarter of the
budget from the body cache, because its miss costs 24 µs and that of a body one `pread`. Neither was timed alone.

Wrong guess: that ending the wait at the size of the largest recent group would make pacing free for a few closed-loop writers. In a
cluster they still lost 0.7 ms a round, hence the utilization threshold.

**Left:** a lookup that misses the entry cache takes 24 µs against a budget of 8. It searches the memtables and the filter of each
level, and reads and allocates one block. A hash index on disk would need one read. It was not built.

## The writes of the peak

Problem: the peak's writes and listings alone, 16,400 a second over TLS, took 4.3 cores, or 260 µs each. `perf`, kernel included:

| part | share |
|---|---|
| TCP and TLS | 22% |
| Pebble: memtable inserts, flushes, compactions | 8%, 1%, 5% |
| `pwrite` and `fdatasync` | 9% |
| listings (3% of these operations) | 6% |
| transactions | 5% |
| conditional writes (1.6% of these operations) | 4% |
| allocating and collecting bodies | 3% |
| anti-entropy | 2% |

The rest is flat. Most of the user time looks like cache misses: one memtable insert takes 2 to 4 µs, because the bodies evict the
skip list between two commits.

| change | its own gain | runs |
|---|---|---|
| Feed rows and source states are deferred, so a write makes one scattered insert instead of three | `PutGroups/size=24`: 28.5 to 25.9 µs. A listing saves one of its two seeks. | 1 each |
| `fallocate`, and zeros up to the next 256 KiB while frames are below 192 KiB | See the next table | 1, interleaved |
| `pwritev` in place of a copy | The copy had 1% of the profile. `PutGroups` showed nothing; its one body stays in the CPU's cache. | 1 |
| Pooled request bodies | Their allocation had 2% of the profile, and has 0.7% | 1 profile each |
| Records in the key filter and the entry cache | Their lookups had 0.9% of this profile and 3% of a reboot with 20,000 buckets, under the append lock | 1 profile each |
| Up to 60 updates or 5 ms per commit near saturation | Not separated. A commit's fixed cost is about 220 µs. | |
| All but the records together, 64 clients | Mix 12,190 (9,180-12,700) to 13,450 (12,590-13,890) per core-second. PUT 3,880 (2,670-4,000) to 3,940 (3,870-4,240) and the peak at 140,000/s 20,050 to 20,670, both within the noise. | 3 alternating |

A C loop of 150 synced frames, in µs of CPU time per frame, on a busy machine:

| write | 30 KB | 70 KB | 160 KB | 400 KB |
|---|---|---|---|---|
| append | 281 | 324 | 385 | 571 |
| into `fallocate` space (chosen above 192 KiB) | 249 | 288 | 326 | 435 |
| and zeros to the next 64 KiB | 182 | 258 | 294 | 423 |
| and zeros to the next 256 KiB (chosen) | 170 | 218 | 261 | 430 |
| over 2 MiB of zeros written with `O_DIRECT` | 172 | 226 | 255 | 400 |
| into 2 MiB folios of the page cache | 419 | 617 | 557 | 1,382 |

`O_DIRECT` over zeros took a third to a half of an append's CPU time at 160 KB. It stays rejected, because the first read of each
object on each copy would go to the disk.

The deletion of a feed row is not deferred. The first draft did that, but `readAhead` takes a feed row in the index as proof that
an entry is current. Deferring the entries too would save 2 to 3 µs a copy, but every scan would have to merge them. It was not built.

The key filter used to start empty after 8 million keys, which three nodes reach after 9 minutes of the peak. It is now rebuilt at
a larger size in the background. That follows from reading; no run was that long.

**Wrong guess:** that the commit limits the PUT rate of 64 clients. No pacing, 12 updates per commit, and a separate publisher for
every group gave 16,100, 15,900 and 15,200/s against 16,250 (five alternating rounds, ranges of ±15%). The event loop takes about 0.9
of a core on each node, mostly in socket calls.

## Listing after many deletes

The first page after 1 million deletes in key order took 0.9 s, because the iterator steps over each deletion and each deleted row.

| option | result |
|---|---|
| manual compaction of the range | not built: it rewrites whole tables, so it would lag by tens of thousands of deletes |
| range deletions | not built: the range must be proven empty inside the commit |
| empty ranges in memory, found by probing around one deletion in 64 | 12.4, 10.2 and 2.2 ms for three pages in a row |
| and probing each deletion next to a known range (chosen) | 3.5, 2.6 and 1.7 ms |

## The tail during background work

`BenchmarkTail` showed a read p99 of 14.6 ms during log compaction. The last `close` of a deleted segment frees its 64 MiB, and it ran
under the mutex of the open files. With the close before the unlink, the p99 is 4.0 ms (one run each).

While all its processors are busy, the Go runtime polls the network and preempts every 10 ms (`sysmon` and `forcePreemptNS` in
`runtime/proc.go`). Compactions therefore wait for a pipe that they have just made readable, which forces a poll. Not timed alone.

The peak's read p99 of 150 to 360 ms at low rates coincided with two things in a profile divided by seconds:

- The heap grew towards five times the caches, and the first touch of its huge pages took up to 28% of the CPU time. See
  [the hot path](../measurements/hot-path.md).
- A compaction of level 0 took a whole core for about a second. All three nodes have the same writes, so they compact at about the
  same time. With a pause of 4 ms after each millisecond, it takes 0.18 of a core. The pause shrinks as sublevels pile up.

The pause gains little when the nodes are close to saturation anyway. 13,000 writes and listings a second on five cores of a busy
machine, three alternating runs while the index grew from 140,000 to 800,000 keys:

| index compaction | read p99 of the worst 2 s, ms | read p99, ms | write p99, ms |
|---|---|---|---|
| without the pause | 63, 122, 162 | 45, 82, 106 | 57, 87, 103 |
| with it (chosen) | 50, 87, 131 | 39, 61, 103 | 54, 79, 119 |

**Left:** in those runs an operation still cost 300 to 330 µs, against the 150 that the peak allows. Each compaction of level 0 rewrites
all feed rows, although they only grow at the end, because they lie between the entries of their sources. A table of their own would
halve the rows compacted, and needs a migration of the index.

Log compaction moved 1 MiB per frame, looked each entry up again under the append lock, and flushed the index for each deleted
segment. `Tail/compaction` with 40,000 objects on two cores, three alternating runs each:

| variant | read p99, ms | write p99, ms | duration, s |
|---|---|---|---|
| before (six runs) | 3.0-4.6 | 13-19 | 1.8-2.5 |
| one lookup, one flush per 16 segments | 2.6-3.4 | 13-18 | 1.9-2.3 |
| and 256 KiB with a pause of 4 ms (chosen) | 1.8-2.0 | 8.9-13 | 8.0-8.3 |

## Restart and reboot

| change | its own gain | runs |
|---|---|---|
| A replay looks up its keys on 8 goroutines | `Open` on four cores: 0.71 to 0.50 s | 1 each, of 4 restarts |
| The index is also flushed after 8,192 frames | Not measured. After a power loss, the replay of small frames read up to 512 MiB, or 3 s at 176 MB/s. | |

The recovery of 20,000 buckets after a reboot, with six nodes on two cores, has a flat profile. Storage takes about a fifth of it.
With the records in memory, and the other changes of that time, it went from 27.9 (25.9-34.5) to 26.4 s (24.6-27.3), in three
alternating runs on a quiet machine. On a busy machine both versions took 38 s or more.

## Assumptions about fsync and Pebble

| assumption | source | result |
|---|---|---|
| fdatasync persists a new file size, but not a new directory entry | fsync(2) of Linux | holds; the directory is synced when a segment is created or deleted |
| `FALLOC_FL_KEEP_SIZE` leaves the file size, and fdatasync persists the metadata needed to read a frame in such blocks | fallocate(2), fsync(2) | holds; Pebble preallocates its WAL in the same way |
| `vfs.File.SyncData` reaches the medium | Pebble's `vfs/default_*.go`, Go's `fd_fsync_darwin.go` | fdatasync on Linux, `F_FULLFSYNC` on macOS |
| `runtime.entersyscallblock` and `exitsyscall` stay linkable | `runtime/proc.go`: "Do not remove or change the type signature" | `go:linkname` is kept |
| memtables are flushed in order | `DB.flush1` flushes a prefix of the queue | holds |
| `DisableWAL` is sound | its comment says "untested" | rests on our crash tests; the log can rebuild the index |
| a cloned iterator has the same snapshot | `Iterator.Clone` | holds |
| a table is synced before it is closed, so a buffer may lie below Pebble's | `vfs/syncing_file.go` | holds if `SyncTo` never reports a full sync |
| rot in the footer of a table with row blocks gives no wrong answer | `TestRotInAProductionTableIsRebuilt` | holds for one flipped bit in each byte |

## What Pebble v2.1.7 does, from its source and from failing tests

| behaviour | found by | answer |
|---|---|---|
| panics if the fsync of its directory fails, also in background goroutines | write-error test | `indexFS` fails the store instead |
| creates an empty WAL despite `DisableWAL`; the next `Open` waits for a flush that it retries forever on a failing disk | write-error test (hang) | the file is removed before `Open` |
| its default compaction scheduler polls every 100 ms, and leaks a goroutine if `Open` fails | synctest | the variant without polling |
| ignores a MANIFEST from the first damaged record on; it can then keep its tables but restart its sequence numbers | index-rot test, during a mutation run | tables without a visible checkpoint force a rebuild |
| expects `Fatalf` not to return, and would retry a flush whose MANIFEST record may be durable | source | no new index file after a failure; rebuild at the next start |
| iteration does not read filter blocks, so a scrub by iteration missed rot in them | index-rot test, seed 43 | `ValidateBlockChecksums` on each table |
| retries a failed flush at once and for ever | source (`DB.flush`) | after a failure, creating a table fails only after 100 ms |
| the writer of row blocks pools channels, which synctest forbids | a fatal error in tests | simulated stores keep columnar blocks |
| records a stack trace per table iterator under `-race` | a run of 300 seeds that did not finish in 10 minutes | race builds run one seed by default |

## Do the tests fail when they should?

| mutation | caught by |
|---|---|
| no fdatasync | `TestCrashAtAnyWriteKeepsAcknowledgedUpdates` and others |
| removals are not carried forward | the same |
| bodies of the last frame are not verified | nothing at first; now `TestTornBodyDiscardsTheWholeUpdate` |
| a removal that holds the source's head is dropped | nothing at first; now `TestHeadSurvivesCompactionOfARemovedEntry` |
| no index flush before a segment is deleted | nothing: `Open` notices the missing segment and rebuilds, so only the restart time suffers |
