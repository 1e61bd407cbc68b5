# A forced recovery can discard writes that a running node holds

Open. Suspected by an independent model-run test of recovery, and reproduced in the simulation through the admin API.

| how it shows | cause | test, an expected failure |
|---|---|---|
| One partition has lost two sources. Another has one down and one rebooted, and needs only `node confirm-disk`. The command rebuilds both, and loses a write of the rebooted source that the survivor has not copied yet. | It selects every partition without a quorum. | `TestForcedRecoveryKeepsWritesOfLaggingIntactMajority` |
| The destination of a scheduled move holds a write that the only remaining source has missed. The command keeps that source, and refuses the destination as `--survivor`. | A pending source is no candidate. | `TestForcedRecoveryKeepsBackfilledCopy` |

Anti-entropy needs no quorum, so the first case loses nothing once the two sources have caught up (`TestForcedRecoveryKeepsWritesOfIntactMajority`).
No source pulls from a pending one, so waiting does not help in the second.
