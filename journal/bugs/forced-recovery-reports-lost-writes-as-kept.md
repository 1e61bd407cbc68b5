# `force-recover --survivor` reports discarded writes as kept

Found by an independent model-run test of the operator's tools.

**Symptom.** The named survivor could not sync from a running intact copy, because its disk was nearly full. The statement and the result both said that
the writes of that copy are kept. 29 of 80 objects were lost.

**Cause.** `--survivor` gives up what [the sync](forced-recovery-discards-reachable-writes.md) does not copy. The statement did not depend on that option, and the sync's error was dropped.

**Fix.** The statement for a named survivor says that the rest is lost, and the result has the sync's error.

**Test.** `TestFailedSurvivorSyncNeedsExplicitSurvivor`.
