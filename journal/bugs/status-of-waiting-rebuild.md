# The status of a waiting rebuild gave wrong advice

Found by an independent model-run test of forced recoveries.

**How it showed.** During a rebuild, one destination died and the survivor rebooted. The bucket waited, and its status said that the sources recover by themselves.
After a power cut with all nodes up, it advised another forced recovery, although they did.

**Cause.** `findRecoveryStep` considered only the old set, which is the survivor. R11 also needs evidence from the new set.

**Fix.** While the survivor is up and not lost, it considers the new set. It advises to start the destination or to confirm the survivor's disk.

**Why the bucket still waits.** A write may have been acknowledged by the survivor and the dead destination alone. If the survivor's disk was restored, replacing that
destination would lose it silently. Any bucket with one source down and another rebooted waits for this reason.

**Test.** The rebuilding cases of `TestDiagnoseNamesTheCommandThatEndsTheWait`.
