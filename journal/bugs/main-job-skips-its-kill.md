# The main job skipped its kill

**Found by** the run on 18 servers in [the full-size measurement](../measurements/full-size.md). There is no script.

**How it showed.** The backfill source was never killed, and the run did not count.

**Cause.** The plan names the node to kill before the load starts. The placer then moved that copy to the node that was to be paused. A node that
received the copy inherited the fault only if it had none of its own, so nobody injected it. A move to the planned destination skipped the kill too,
because the later request counted as a repetition.

**Fix.** The planned node is always the one that fails, so the faults stay on different nodes of one zone. Shard 0 first moves the copy back if it has left.
It then writes the config's version to the control bucket, so that the inject phase does not interrupt an earlier move. The inheritance is deleted.

**Cost.** In such a run the move and the kill come later, by the duration of the move back. The inject phase needs a shard 0 of this build or a later one.

**Test.** `TestInterruptedMoveLeavesThePlannedNodeAfterTheCopyHasMovedAway` in `internal/tools/workload`. In a rehearsal with 18 servers,
`bucket move` put the copy on the node to be paused. It was moved back, and the planned node was killed at 52% of the backfill.
