# A full store refused deletes of small objects

**Found by** CI. `TestFullStoreDeletesAllItsSmallObjects` fills a store of 32 MiB with small objects under long keys, and deletes them all.
In 5 of 24 runs, one delete was refused three times in a row.

**Cause.** A delete adds two large rows to the index, and deletes two. Pebble selects compactions by the sizes of the levels, so the replaced
rows stayed, and the index grew faster than the log shrank. A compaction of the index then ran out of space, and so did each retry.

**Fix.** On a nearly full disk, each round of maintenance merges up to eight tables with many deletions into the last level, if their output fits.
In 35 runs of that workload no delete was refused, and at least 4.2 MiB stayed available; deletes need 2.5 MiB.

**Failed attempt.** A base level of a quarter of the size, with fewer relocations, failed 11 of 20 runs.

**Cost.** More compactions of the index while a disk is nearly full. It was not measured.
