# A forced recovery of the system bucket forked names and keys

**Found by** independent model-run tests of reconfiguration and of the operator's tools.

**Symptom.** After `force-recover _system` from a survivor that had missed a creation, the name could be created again, and
nodes served two different buckets under it. A key that the survivor had missed worked on some nodes and could not be revoked.
Lost config records were never written again, because the sources remembered them as recorded.

**Cause.** A node's copy of the directory only advances. Nothing reconciled it with a system bucket that had lost entries.

**Fix.** Once per epoch, each node compares its copy with the system bucket and writes back what that lacks. A write of the
new epoch sorts above every lost one, so a late write-back undoes nothing. Updates of the directory wait until all reachable
nodes have finished. If a name is reused all the same, because every node that knew it was down, the new bucket starts 10^9
versions higher, and the earlier bucket's sources seal and delete it.

**Rejected.** Discarding the copies also ends the fork, but destroys acknowledged names and revocations that the cluster still has.

**Cost.** After such a recovery each node scans the directory once, and updates fail as unavailable for up to 30 s while a
node that answers has not finished. The objects of a bucket whose name was reused are deleted.

**Tests.** `TestForcedSystemRecoveryRestoresEntriesFromCopies`, `TestBucketWhoseNameWasLostYieldsToLaterBucket`.
