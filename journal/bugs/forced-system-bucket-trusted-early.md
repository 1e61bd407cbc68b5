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

**Tests.** `internal/testing/simulation/forced_system_reads_test.go`.

**A re-created name.** An independent model-run test of the fix got 404 for a bucket whose nodes were down, because the survivor held the deleted config
of an earlier bucket with that name. A deleted name now waits like an unknown one (`TestRecreatedBucketIsNotReportedMissingWhileItsNodesAreDown`).

## Nodes that the survivor did not know

Found by an independent model-run test of the fix. For about 0.1 s a revoked key worked, and could create another, if only nodes that had joined after the survivor's backup held the revocation.

**Cause.** The collection asked only registered nodes and the collector's own seeds.

**Fix.** A node that finds no quorum in the system bucket announces itself to the sources twice a second. Each source reports those nodes and its seeds to the collector,
once it has run for 2 s.

**Cost.** Up to ten small requests a second per node while the system bucket is down. A collection waits until each source has run for 2 s.

**Tests.** `internal/testing/simulation/unregistered_collection_test.go`.

## Nodes that were stopped

Found by a review.

| how it showed | fix |
|---|---|
| Lists omitted buckets and keys, a valid key got 403, and `key revoke` called it unknown. | They get 503 for as long as an unknown name does. |
| A restored survivor refused a revoked key before the recovery, and accepted it afterwards. | If no copy in the collection can confirm a key, the collector suspends the keys of earlier epochs. A refreshed copy ends that, as does the return or drain of every node. |
| After an interrupted `force-recover _system`, those requests also waited for the abandoned sources. | The survivor records them too, from its config history. |

**Cost.** Until a stopped node returns or is drained, no list of buckets or keys works. Without an intact copy, the drain needs `--secret-file`.

**Tests.** `internal/testing/simulation/unrestored_nodes_test.go`.

## What remains

**No fix exists if only nodes hold the entry that are unknown and unreachable** (now part of the [fault model](../../docs/reference/guarantees.md#executions-that-look-the-same); such nodes are [excluded](../designs/cluster-id.md)). Take two runs from the
same backup. In one, all other disks are destroyed at once. In the other, nodes first join, a key is revoked or a bucket created, and those nodes are then stopped or cut off.
The survivor and its destinations have the same disks and receive the same messages in both. In the first they must accept the backup's keys and list its buckets. So they do in the second.
Messages that take longer than the 2 s count as cut off; any other bound has the same limit.

Drained and abandoned nodes are not awaited either, because the operator has declared them lost.
