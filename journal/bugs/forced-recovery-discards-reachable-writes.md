# A forced recovery discarded writes that a running node held

Suspected by an independent model-run test of recovery, and reproduced in the simulation through the admin API.

| how it showed | cause | test, which failed without the fix |
|---|---|---|
| One partition has lost two sources. Another has one down and one rebooted, and needs only `node confirm-disk`. The command rebuilds both, and loses a write of the rebooted source that the survivor has not copied yet. | It selects every partition without a quorum. | `TestForcedRecoveryKeepsWritesOfLaggingIntactMajority` |
| The destination of a scheduled move holds a write that the only remaining source has missed. The command keeps that source, and refuses the destination as `--survivor`. | A pending source is no candidate. | `TestForcedRecoveryKeepsBackfilledCopy` |

Anti-entropy needs no quorum, so the first case loses nothing once the two sources have caught up (`TestForcedRecoveryKeepsWritesOfIntactMajority`).
No source pulls from a pending one, so waiting does not help in the second.

**Fix.** Before the forced config, the survivor applies the feed of every running copy that is not lost, pending or not. That is an ordinary sync (R8) under the old config, so
no quorum rule changes. If it fails, the partition is not forced, unless `--survivor` names its survivor. Choosing the pending copy as the survivor was rejected: counts of
objects do not show which copy is newer, and each may hold writes that the other lacks.

**Cost.** The command takes up to a minute longer. A copy that is suspended (R11) serves no feed, and is skipped.
