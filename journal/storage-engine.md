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

Zeros double the bytes written, so the writer adds them only while the average frame is below 32 KiB. Recycling segments would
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

## What Pebble v2.1.7 does, from its source and from failing tests

| behaviour | found by | answer |
|---|---|---|
| panics if the fsync of its directory fails, also in background goroutines | write-error test | `indexFS` fails the store instead |
| creates an empty WAL despite `DisableWAL`; the next `Open` waits for a flush that it retries forever on a failing disk | write-error test (hang) | the file is removed before `Open` |
| its default compaction scheduler polls every 100 ms, and leaks a goroutine if `Open` fails | synctest | the variant without polling |
| ignores a MANIFEST from the first damaged record on; it can then keep its tables but restart its sequence numbers | index-rot test, during a mutation run | tables without a visible checkpoint force a rebuild |
| expects `Fatalf` not to return, and would retry a flush whose MANIFEST record may be durable | source | no new index file after a failure; rebuild at the next start |
| iteration does not read filter blocks, so a scrub by iteration missed rot in them | index-rot test, seed 43 | `ValidateBlockChecksums` on each table |
| records a stack trace per table iterator under `-race` | a run of 300 seeds that did not finish in 10 minutes | race builds run one seed by default |

## Do the tests fail when they should?

| mutation | caught by |
|---|---|
| no fdatasync | `TestCrashAtAnyWriteKeepsAcknowledgedUpdates` and others |
| removals are not carried forward | the same |
| bodies of the last frame are not verified | nothing at first; now `TestTornBodyDiscardsTheWholeUpdate` |
| a removal that holds the source's head is dropped | nothing at first; now `TestHeadSurvivesCompactionOfARemovedEntry` |
| no index flush before a segment is deleted | nothing: `Open` notices the missing segment and rebuilds, so only the restart time suffers |
