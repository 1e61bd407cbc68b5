# A refused forced recovery left the child of a split fenced

Found by an independent model-run test of forced recoveries during splits.

**How it showed.** `force-recover` was refused because a child's node was down, and the operator started all nodes. Later the proposed survivor alone went down, and
the split committed. The child's keys got 503, although its three sources were up.

**Cause.** The command had fenced two child sources. They continued the split, and then waited for the survivor to install its commit.

**Fix.** A fenced source aborts its split instead, by R2. That needs the parent's quorum, and ends the fence with the child. The placer repeats a requested split.
The command cannot lift its fences itself, because a concurrent command with the same survivor relies on them.

**Cost.** The split copies its keys again.

**Test.** `TestRefusedForcedRecoveryLeavesNoFence`.

## A commit that was chosen before the abort

A review found that such a child still waited for the survivor, with the status `ok`. Only the survivor knew whether it had installed a forced config.

**Fix.** After its checks, the command records an override in the directory and reads the child's config again. A fenced source that cannot reach the survivor
records that config and then reads the override. Both use quorums (R4), so one sees the other: the command leaves the child its keys, or the source stays fenced.
A fenced child is reported as `waiting`, with the survivor's name.

**Cost.** One permanent record for each split that a forced recovery ends.

**Limit.** If the command has passed its checks and its survivor then fails, the child waits, because the survivor may hold the forced config.
An earlier release records no override, so finish its forced recovery before the upgrade.

**Tests.** `TestFencedChildServesWithoutSurvivorOfRefusedRecovery`, `TestForcedRecoveryKeepsChildThatEndedItsFences` and `TestFencedChildIsReportedAsWaiting`.
