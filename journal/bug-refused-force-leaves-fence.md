# A refused forced recovery left the child of a split fenced

Found by an independent model-run test of forced recoveries during splits.

**How it showed.** `force-recover` was refused because a child's node was down, and the operator started all nodes. Later the proposed survivor alone went down, and
the split committed. The child's keys got 503, although its three sources were up.

**Cause.** The command had fenced two child sources. They continued the split, and then waited for the survivor to install its commit.

**Fix.** A fenced source aborts its split instead, by R2. That needs the parent's quorum, and ends the fence with the child. The placer repeats a requested split.
The command cannot lift its fences itself, because a concurrent command with the same survivor relies on them.

**Cost.** The split copies its keys again.

**Limit.** If the commit is chosen before the abort, the child still waits for the survivor, which may have installed a forced config. Its status was `ok`; it is now `waiting` and names the survivor.

**Tests.** `TestRefusedForcedRecoveryLeavesNoFence` and `TestFencedChildIsReportedAsWaiting`. `TestFencedChildServesWithoutSurvivorOfRefusedRecovery` shows the limit, for which no fix has been tried.
