# A forced recovery of the system bucket forked names and keys

**Found by** independent model-run tests of reconfiguration and of the operator's tools.

**Symptom.** After `force-recover _system` from a survivor that had missed a creation, the name could be created again, and
nodes served two different buckets under it. A key that the survivor had missed worked on some nodes and could not be revoked.
Lost config records were never written again, because the sources remembered them as recorded.

**Cause.** A node's copy of the directory only advances. Nothing reconciled it with a system bucket that had lost entries.

**Fix.** Once per epoch, each node compares its copy with the system bucket and writes back what that lacks. A write of the
new epoch sorts above every lost one, so a late write-back undoes nothing. Updates of the directory wait until all reachable
nodes have finished. If a name is reused all the same, because every node that knew it was down, the new bucket starts 10^9
versions higher, and the earlier bucket's sources seal it.

**A first version of the fix lost data.** It deleted the earlier bucket. An independent model-run test of the fix showed that a name
is also free for about a second while nodes that the survivor never knew are up: CreateBucket calls deleted 29 to 36 of 100 buckets
with their objects. Now no name changes for 15 s, and a bucket with objects is never deleted.

**The earlier bucket then stayed sealed,** out of reach of every request, and blocked the drains of its nodes. Two changes end that.

- Each node records in the system bucket that it has written its entries back. No bucket is created until every registered node has,
  is draining or removed, or is a source of the system bucket that the recovery abandoned. So a stopped node keeps its buckets' names.
- If an operator has given up all nodes of a bucket, or no reachable node knew them, the name can still be taken. Both buckets were
  then acknowledged under one name, so one must yield. When the earlier one's sources return, they reopen it as `NAME-recovered-HASH`.
  Each partition refuses a request that names a config from before that, so a stale client looks the old name up again.

The renaming is a config change and needs a quorum: such a bucket stays out of reach until two of its sources have returned.

**A new key could lack its right on a restored name.** `key create` chose the generation before it waited for the nodes to write back.
It now does so afterwards (`TestNewKeyHasRightOnRestoredName`).

**Rights passed to the reused name.** Both buckets had generation 0, so a key for the earlier one could read and write the later one.
Generations now start 10^9 higher in each epoch (`TestRightsOnLostBucketDoNotPassToReusedName`). A key that was issued before the recovery
for a bucket that is created after it must therefore be issued again, unless it creates that bucket itself.

**Rejected.** Discarding the copies also ends the fork, but destroys acknowledged names and revocations that the cluster still has.

**Cost.** After such a recovery each node scans the directory once, and updates fail as unavailable for up to 30 s while a
node that answers has not finished. Creations wait for 15 s, and are refused while a node has been down since the recovery, until it is drained.

**Tests.** `TestForcedSystemRecoveryRestoresEntriesFromCopies`, `TestBucketWhoseNameWasLostYieldsToLaterBucket`,
`TestNameIsNotFreeRightAfterForcedSystemRecovery`, `TestBucketKeepsItsNameWhileItsNodesAreDown`,
`TestCreationDoesNotWaitForAbandonedSystemSources` and `TestBucketWhoseNameWasTakenIsRenamed`.
