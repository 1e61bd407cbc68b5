# An upgrade with reboots suspended all access keys

Found by an independent model-run test of upgrades. It was a regression of [an earlier fix](upgrade-keeps-forked-directory.md).

**Symptom.** 2fac5f8 had forced a recovery of `_system`, and the abandoned nodes were down but not drained. After an upgrade in which all machines rebooted, each key got 503.

**Cause.** The upgrade raises the epoch, which starts a collection. No rebooted copy of disk format 2 counts as refreshed, so the collection suspended the keys,
although the sources of `_system` had recovered intact.

**Fix.** A source whose history shows that the epoch was raised, not forced, writes the end of the suspension with its entries. The collection then starts none.

**Not covered.** A revocation that the earlier release's recovery lost, and that only stopped nodes hold, takes effect when one of them starts, as in an upgrade without reboots.
Lists and creations of buckets still wait until the abandoned nodes run or are drained.

**Test.** `TestUpgradeWithRebootsSuspendsNoKeyAfterEarlierForcedRecovery`.
