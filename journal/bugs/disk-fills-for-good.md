# Disks filled for good

Found by an independent model-run test of the storage engine.

**How it showed.** About 4,000 conditional writes with keys of 1,000 bytes filled a disk of 64 MiB that held 3.8 MiB of objects. A node
whose `disk_capacity` had been lowered below its size refused deletes and config changes. A node with a capacity of 64 MiB occupied up to 80
MiB, and refused deletes after 10 to 25% of its small objects.

**Cause.** A removal was kept, and counted as live, while any older segment existed. Above the capacity no write class had space, not even
compaction. The ballast and the output of index compactions did not count against the capacity. Deletes grow the index until it is
compacted, but a compaction rewrote more than a small disk's reserve, and had a higher floor than the deletes.

**Fix.** Each operation records which segments hold earlier operations on its key, and a removal becomes garbage once they are gone. A store
that starts above its capacity gets an overdraft of one headroom, which shrinks with it. The ballast yields to the capacity, and tables of
the index are charged as they are written and deleted. The index's levels scale with the reserve, and its compactions may use the space of
deletes.

**Cost.** 2 to 6 bytes for each operation in the log and the index. A disk under 50 GiB flushes and compacts its index more often. On a full
disk, deletes and config changes can be refused while a compaction of the index runs. Removals that format 1 or 2 wrote are kept as before.

On a busy machine, deletes still outran the compactions in 2 of 3 runs. So a nearly full store now delays each flush for up to 1 s while a
compaction runs, which slows its commits.

**Tests.** `reclamation_test.go` in `internal/storage`.

A first version kept one index row for two removals of one key in one segment, so a rebuild could restore the first row. An independent model-run
test of the fix showed that in a unit test. The row's key now includes the segments that the removal covers (`TestTwoRemovalsOfOneKeyInOneSegment`).
