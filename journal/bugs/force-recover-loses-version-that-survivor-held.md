# A forced recovery loses an old version that its survivor held

**Fixed.** An independent test found it, with the script `operator/force-recover-loses-version-that-survivor-held`. All three copies
held a version. One lagged while the key got new ones, and became the survivor. The version was gone.

**Cause.** Only a quorum stores a head's archive row. The lagging source took a later head over its only copy of that version.

**Fix.** Before a source accepts or stores a head, it archives the one that it holds, if that version is noncurrent under the new head
and it lacks the row. That is a transaction of its own, because it needs the body. It is skipped if the body is damaged, the disk is
full or the config changes, since a quorum has the row.

**Cost.** Two lookups in memory for each accept and each commit of a key with older versions. If those miss, the request leaves the
non-blocking path. Not measured.

**Test.** `TestForcedRecoveryKeepsVersionOfSurvivorsReplacedHead`.
