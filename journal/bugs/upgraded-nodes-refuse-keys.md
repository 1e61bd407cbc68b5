# Upgraded nodes refused all keys until the system bucket had a quorum

Found by an independent model-run test of upgrades.

**Symptom.** `_system` had no quorum after the upgrade. A healthy bucket on other nodes gave 503, and `cluster status` said that a disk may have been restored.

**Cause.** Earlier releases recorded no refresh of their copy of the directory, so each copy counted as never filled.

**Fix.** At its first start, a copy with access keys counts as refreshed if the mark proves its disk current. A node that reboots during the upgrade still needs another
node, because it cannot be told from a restored backup of the earlier release.

**Test.** `TestUpgradedNodesConfirmKeyWithoutSystemBucket`.
