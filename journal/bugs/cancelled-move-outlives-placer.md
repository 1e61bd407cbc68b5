# A move of a cancelled drain went on after its placer had crashed

Found by a review of [an earlier fix](stale-placer-restarts-cancelled-moves.md).

**How it showed.** In a simulation, one source had accepted a drain's move when the placer crashed. `--cancel` saw no move and succeeded. That source then
finished the proposal (R2), and the move committed. A rebalance had the same flaw.

**Cause.** Only the proposing placer compared its moves with a command that had overlapped them.

**Fix.** A drain derives the ID of the incoming source, as a rebalance does, so a config shows which command started its move. Before the switch, the
destination records the config and then reads that command's record (R4). The cancellation writes the record and then reads the configs, so one of the two
aborts the move. A pending source also watches its node's copy of the record, so a scheduled move ends within seconds. An abort of a pending source is safe at any time.

**Cost.** One or two reads of the system bucket for each such move. If a drain is cancelled after its node has died, its pending moves start again as repairs.

**Limit.** Moves that a drain of an earlier release started have random IDs, and are aborted only by `--cancel` itself.

**Tests.** `TestMoveOfCancelledDrainIsAbortedAfterPlacerCrash` and `TestMoveOfCancelledRebalanceIsAbortedAfterPlacerCrash`.
