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
