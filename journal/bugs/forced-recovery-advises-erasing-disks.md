# `force-recover` advises erasing disks that hold other buckets

Found by an independent model-run review of the runbook.

**Symptom.** The command's warning, and the runbook for `_system`, told operators to erase the data directories of the abandoned nodes. That destroys two copies of every other bucket that those nodes share.

**Cause.** The advice dates from when old sources that returned served the old config.

**Fix.** Both now say that those nodes must be stopped rather than cut off.

**Test.** `TestFailedSurvivorSyncNeedsExplicitSurvivor`.
