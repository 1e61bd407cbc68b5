# The deletion of a split bucket had a data race

Found by CI.

**Symptom.** The race detector reported `listUnderSeal` in the servers of `test/promises`. The deletion could have recorded a time before its last tombstone.

**Cause.** The concurrent listings of the partitions raised one variable without a lock.

**Fix.** A mutex guards it.

**Test.** `test/promises` with `-race`, which reported it 24 times in one run.
