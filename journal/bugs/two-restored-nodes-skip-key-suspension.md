# Two restored nodes confirmed a revoked key after a forced recovery of `_system`

Found by an independent model-run test of restores.

**Symptom.** The survivor and another source of one of its buckets were restored from files to before a revocation, whose holders were down. After `force-recover _system`,
the revoked key created an admin key.

**Cause.** The signs of a restore stop counting once a node has a voter. The forced config made the survivor one, so the two copies confirmed each other, and no key was suspended.

**Fix.** A voter of a system bucket that has had a forced recovery does not count for that rule. While that bucket has a quorum, it confirms the keys itself.

**Test.** `TestKeysAreSuspendedIfSurvivorAndItsPeerAreRestored`.
