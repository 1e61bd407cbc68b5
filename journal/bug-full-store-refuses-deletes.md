# A full store refuses deletes of small objects (open)

**Found by** CI. `TestFullStoreDeletesAllItsSmallObjects` fills a store of 32 MiB with small objects under long keys, and deletes them all. It failed
72 of 200 runs, 24 at a time: one delete was refused three times in a row.

**Cause.** Not established. Each delete grows the index until a compaction merges it, so [the earlier fix](bug-disk-fills-for-good.md) is probably incomplete.

**State.** No further fix was tried. The test keeps its limit, and that check is an expected failure.
