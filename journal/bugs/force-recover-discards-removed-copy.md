# `force-recover` discarded writes that a running former source held

An independent test of the operator's tools found it. A source had missed 20 uploads, a move of another committed, and the two current copies were destroyed within `discard_grace`. The recovery lost all 20, although the removed source still ran with a complete copy.

It also emptied a bucket whose last copy was on a node that had been replaced while it was down.

**Cause.** The survivor looked at nodes outside the config only in a second recovery.

**Fix.** It syncs from every running node that still has a removed copy, and such a node serves its feed only to a survivor. In a partition that has been forced before, only the copy of the last move counts, because any other may hold rows that the earlier recovery has lost.

Test: `TestForcedRecoveryKeepsWritesOfRemovedCopy`.
