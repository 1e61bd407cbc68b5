# `bucket split --parts` failed on keys with a long common prefix

**Found by** an independent model-run test of reconfiguration.

**Symptom.** With a prefix of 300 bytes, `--parts 1000` failed with `inline body has ... bytes`.

**Cause.** All points were stored as JSON in one directory entry of at most 256 KiB.

**Fix.** The points are compressed, so 4,096 of them fit with a common prefix of 1,000 bytes. Points are the shortest
separators, so only keys that share long prefixes in small groups can still exceed the entry. The record then holds every second, fourth or
further point, and the requested count. Once those serve, the placer's node samples again and adds the next points, unless the record has changed
or been cancelled. A request is refused only while the outstanding points of earlier ones fill the entry.

**Tests.** `TestSplitRecordHoldsPointsWithLongCommonPrefix`, `TestSplitRecordOfDiskFormat2Decodes`, `TestSplitWithLongPointsProceedsInStages`.
