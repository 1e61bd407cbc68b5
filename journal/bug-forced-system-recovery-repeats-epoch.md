# A forced recovery of `_system` can repeat an epoch

Found by an independent model-run test of forced recoveries from backups. Fixed for the epoch that the upgrade raises. Open for a backup that precedes a forced recovery.

**Symptom.** The survivor is restored from a backup that precedes an earlier forced recovery of `_system`, or the upgrade that
[raised the epoch](../internal/reconfig/legacy_force.go) after one. All nodes that know that epoch are down during `force-recover _system`. When they return,
they write nothing back. Nodes answer 503 for every key ("have not restored the directory"), and a restart does not help. After a drain of
the named nodes, a key that was revoked after the backup is accepted, and later keys and buckets are unknown.
Both runs in which the intact nodes ran during the command passed.

**Cause.** `ForceRebuild` takes the survivor's epoch plus 1, which is already used. `hasRestoredEntries` is then true on the returning
nodes, from their own record and their own copy of `restored-node/`. Two forced recoveries from one backup also give two configs the same version.

**Fix.** If the survivor's config shows an earlier release's forced recovery, `ForceRebuild` skips the epoch that the upgrade raises for it.
A backup from before a forced recovery shows no such sign.

**Untried design.** Derive the version and the epoch from the clock. The survivor then needs another rule to decide between concurrent commands,
which now propose the same version. An epoch has only 24 bits in an entry's version, which is 194 days in seconds.

**Tests.** In `internal/simulation`, `TestSystemRecoveryFromBackupSkipsEpochOfUpgrade` fails without the fix.
`TestSecondSystemRecoveryFromOneBackupRestoresRevocation` shows the open case as an expected failure.
