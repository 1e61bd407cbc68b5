# A revoked key worked just after a forced recovery of the system bucket

Found by an independent model-run test of the operator's tools.

**How it showed.** The survivor was restored from before a revocation. For about 0.3 s it accepted the key, and answered 404 for an existing bucket,
although three running nodes held both entries.

**Cause.** Only updates of the directory waited until the nodes had written their entries back. Reads and refreshes trusted the rebuilt bucket at once,
also those of the configs and node records on which R12, splits and drains decide.

**Fix.** `readItem` and `Refresh` wait for an entry which records that the reachable nodes have written back in this epoch. The system bucket's sources
write it, and after 5 s any node does. They fail as if the bucket were down, which every caller handles. An unknown name is unavailable, not missing,
for as long as its creation would be refused.

**Cost.** After a forced recovery, directory reads wait about 1 s, 2 s more per round with a silent node, and up to 30 s for a node that answers but cannot write back.
A revocation that no reachable node holds is unknown until such a node returns.

**Tests.** `internal/simulation/forced_system_reads_test.go`.

**A re-created name.** An independent model-run test of the fix got 404 for a bucket whose nodes were down, because the survivor held the deleted config
of an earlier bucket with that name. A deleted name now waits like an unknown one (`TestRecreatedBucketIsNotReportedMissingWhileItsNodesAreDown`).
