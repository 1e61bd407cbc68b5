# The upgrade trusted a restored copy of the directory

Found by an independent model-run test of upgrades. It was a regression of [an earlier fix](upgraded-nodes-refuse-keys.md).

**Symptom.** A node was restored to before a revocation, started under 2fac5f8 while `_system` had no quorum, and was upgraded. It accepted the revoked admin key,
also after `force-recover _system`.

**Cause.** The earlier release's start wrote a mark. The upgrade counted each copy with a valid mark as refreshed, although a mark covers only its own incarnation.

**Fix.** The copy must also hold the node's own record with the current incarnation, which only a quorum of `_system` can have stored.

**Cost.** A node that has not reached `_system` between its last reboot and the upgrade needs another node to confirm a key.

**Test.** `TestRestoredNodeRefusesRevokedKeyAfterUpgrade`.
