# A survivor's backup undoes a write that followed an earlier release's forced recovery

Found by an independent model-run test of upgrades.

**Symptom.** 2fac5f8 rebuilt a bucket from an empty survivor, and acknowledged a conditional PUT. After the upgrade, the survivor was restored from a backup that preceded the recovery.
The key went back to its old content, and 19 lost objects returned.

**Cause.** That recovery left the epoch at 0, and the [check of a backup](backup-undoes-writes-after-forced-recovery.md) compares only epochs.

**Fix.** In epoch 0, a jump of the config version by `forcedVersionGap` counts as a later epoch.

**Test.** `TestBackupOfSurvivorDoesNotReviveObjectThatEarlierReleaseLost`.
