# A second restore of one backup kept the feed cursors

Found by an independent model-run test of the operator's tools.

**Symptom.** A backup was restored into an empty directory, and later extracted over the directory. The node was ready with 58 of 100
objects. After the same on all three nodes, one at a time, 42 objects were lost.

**Cause.** A cursor is valid while it has the disk's `DamageCount`. The restore reset that to 0, and the damage raised it to 1 again, which
the cursors in the surviving later segments had too. The recovery skipped the rows that they covered.

**Fix.** The count rises by a random amount below 2^48. That also covers the directory's mirror and the trimming after a split.

**Test.** `TestRestoresOfOneBackupHaveDifferentDamageCounts`.
