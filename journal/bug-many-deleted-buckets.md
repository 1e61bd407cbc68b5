# Many deleted buckets stalled compaction, and keep memory

**Found by** an independent model-run test.

## Compaction (fixed)

**Cause.** Each round of maintenance sweeps all dropped sources before it compacts. The sweep committed one range deletion per source and then
opened an iterator, for which Pebble fragments all range deletions of the memtable again.

**Fix.** One update covers up to 4,096 rows and sources.

| dropped sources | sweep before | after |
|---|---|---|
| 2,000 | 0.66 s | 9 ms |
| 8,000 | 10.0 s | 55 ms |
| 16,000 | 17.5 s | 118 ms |

Each figure is one run of a store on an in-memory filesystem. The 250,000 cycles of the first report were not repeated.

**Test.** `TestSweepOfManyDroppedSourcesIsLinear` in `internal/storage`.

## Memory (open)

**Measured.** 8,000 cycles of creation and deletion on three processes grew one node's sampled heap by 101 MB, of which 66 MB are the bounded
caches of the store. The registry's `Replica`, its state and its config, and the directory's items each take a part of the rest: `Replica` alone 0.5 KB per cycle.

**Cause.** A node keeps the last config of each bucket for good (R10), and holds all of them in memory. `replica.Open` loads them again, so a restart frees none.

**Not tried.** Evicting the replica of a deleted bucket and reading its record on demand. `GetReplica` would have to read the disk on a miss,
`Install` must still refuse the bucket's earlier configs, and the directory's copy needs the same change.

**Test.** `TestDeletedBucketsLeaveMemory` in `internal/simulation`, an expected failure.

## Garbage collection at 150,000 buckets (open, not reproduced)

By a reading of the code, the live heap then reaches the soft memory limit that the server sets, and Go's collector runs continuously. A higher
`cache_size` would not help once the cache is full, but a higher `GOMEMLIMIT` should. Raising the limit with the live heap was drafted and never
run, because it would also let a loaded node pass its memory bound.
