# A second forced recovery from an old backup can undo a write of an earlier release

Open. Found by an independent model-run test of [the survivor's sync](bug-forced-recovery-discards-reachable-writes.md).

**Symptom.** 2fac5f8 lost a key in a forced recovery, and then acknowledged a conditional PUT of it. After the upgrade, only a move's destination held that write.
A second forced recovery, from a backup that preceded the first, reported the write as kept. GET returned the backup's content.

**Cause.** The recovery adopts the backup's rows, whose timestamps sort above that PUT, so the sync does not import it.

**Status.** No fix has been attempted. One would have to replace a row by a lower version, and only if the row came from the backup. A survivor with an empty disk keeps the write.

**Test.** `TestSyncedWriteReplacesRowOfEarlierEpoch`, an expected failure.
