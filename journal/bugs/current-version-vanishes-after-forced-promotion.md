# The current version vanishes at the first put after a forced promotion

**Fixed.** An independent test of fbce5825 found it, with the script `connectors/current-version-vanishes-after-forced-promotion`.
The promoted bucket served and tagged a version, which its key's next put did not keep.

**Cause.** The standby stored the tombstones of removed rows before the head, which waited for a large row. One was that of its
own current version.

**Fix.** R22. `importHead` stores them after the head, and only if the origin still has that head. Otherwise the watch brings
them. Sparing only the held head's row would not do, because an overlapping copy can store another head.

**Cost.** One read of the origin for a head that skips a delete. Until the tombstone arrives, the standby can show a deleted
version under a newer head.

**Test.** `TestCurrentVersionOfForcedPromotionSurvivesNextPut`.
