# The upgrade did not restore the directory after an earlier release's forced recovery

Found by an independent model-run test of upgrades.

**Symptom.** 2fac5f8 had forced a recovery of `_system` from a survivor that lacked a bucket and a key. After the upgrade, half of the nodes gave 404 for the bucket,
the key could not be revoked, and CreateBucket forked the bucket.

**Cause.** That release raised no epoch, so the nodes never wrote their entries back.

**Fix.** A system config with epoch 0 and a version above 1,000,000 descends from such a recovery. Its sources choose a successor with the epoch of a forced recovery, and reads of
the directory wait for that.

**Cost.** The waits of a forced recovery follow the upgrade once. The nodes that the old recovery abandoned must run or be drained.

**Not covered.** Both sides of the old recovery wrote in epoch 0. If it already changed a lost record, the higher version won on all nodes, until [forks were detected](../designs/earlier-forks.md).
A [reused name](upgrade-keeps-reused-name.md) needed a further fix.

**Test.** `TestDirectoryIsRestoredAfterForcedRecoveryOfEarlierRelease`.
