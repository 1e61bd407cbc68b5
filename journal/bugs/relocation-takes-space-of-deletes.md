# Compaction on a full disk can take the space of deletes

Found by repeating `TestIndexCompactionWithoutSpaceIsPostponed`, in about 1 of 100 runs.

**How it showed.** Another program had filled the disk, and the store held long keys without bodies. After a log compaction, deletes
were refused, and were still refused six minutes later.

**Cause.** A relocation writes its rows to the index again, which its space check ignores. A segment that was 95% live added more to
the index than it freed, and the index compaction that would remove the old rows then had no space for its output.

**Failed attempt.** Skipping such segments while deletes are still accepted made that test fail more often.
A second attempt skipped a segment whose metadata exceeded its garbage, unless the relocation left space for deletes and an index compaction.
The test below then passed 30 of 30 runs, but the first test met a refused delete in all 30.

**Fix.** The second attempt, with the floor of write-backs. Its refused deletes were right: a tombstone of an object without a body frees
nothing, and the first test wrote them until the index had no space. That test now lets them use the space of compaction, and is no longer skipped.

**Test.** `TestCompactionOfNearlyLiveSegmentLeavesSpaceForDeletes`. Both tests passed 40 of 40 runs.
