# A move missed a later `--at` of its drain or rebalance

Found by a review of [an earlier fix](cancelled-move-outlives-placer.md).

**How it showed.** In a simulation, one source had accepted a drain's move when the placer crashed. `node drain --at +1h` saw no move and succeeded.
That source then finished the proposal (R2), and the move switched at once.

**Cause.** The destination read the command's record, but could not tell an outdated time from one that an operator or a repair had set.

**Fix.** Such a move starts with the flag `InheritsSchedule`, which a command or the placer clears when it reschedules the move. While the flag is set,
the destination gives the move the time in the record. The flag uses the move's `Fingerprint`, which is unused until the commit, so configs keep their encoding.

**Cost.** No further read before a switch. The destination may postpone a move that a repair needs; the placer's next pass advances or aborts it.
Moves that an earlier release started lack the flag.

**Tests.** `TestMoveFollowsPostponedDrainAfterPlacerCrash` and `TestMoveFollowsPostponedRebalanceAfterPlacerCrash`.
