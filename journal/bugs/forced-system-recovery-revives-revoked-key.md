# A forced recovery of `_system` from a backup revived a revoked key

Script: `suspected/forced-system-recovery-revives-revoked-key`. Found by an independent model-run test of fbce5825.

**How it showed.** Two of three nodes were destroyed, and the third was restored from before a revocation. After `force-recover _system`, the revoked admin key created buckets.

**Cause.** Keys were suspended only while some stopped node could still bring a revocation back. Destroying or draining the last such node counted as proof that there was none.

**Fix.** Keys are suspended whenever no copy in the collection can confirm them. Only a node with a proven copy, or the new command `key confirm`, ends that. The statement of the recovery and each refusal name the command. No stored format changes; a node of fbce5825 still ends a suspension by the old rule.

**Cost.** A reboot cannot be told from a restored image. So if a single rebooted disk remains, all earlier keys get 503 until the operator confirms them. That includes the last node of three, which restarts once it has lost its heartbeat partners (R18). So they do if the other holders stop during the recovery and return after reboots.

**Tests.** `TestKeysStaySuspendedUntilConfirmedIfNoNodeHoldsTheRevocation`. `TestKeysAreSuspendedWhileOnlyStoppedNodesCanHoldRevocations` expected that drains, or the return of rebooted nodes, end the suspension. It now confirms the keys, and requires in both cases that the revoked key stays revoked. `TestRightsOnLostBucketDoNotPassToReusedName` and `TestListsAndUnknownKeysAreUnavailableWhileNodesHaveNotRestored` reboot every node, and so confirm the keys too, as does `TestForceRecoverRebuildsTheSystemBucketOnUnregisteredNodes`.
