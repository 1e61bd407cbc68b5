# A rule of 30 days deleted objects that were a minute old

**Found** by an independent test of fbce5825, with the script `suspected/slow-clock-expires-fresh-objects`.

**Symptom.** One clock was 40 days slow during some puts. The bucket's first rule then deleted the objects that this node had dated.

**Cause.** Only a bucket with rules consulted other clocks for a write's date.

**Fix.** Every write is dated by the cluster's time, which its node samples in the background.

**Cost.** See [the design](../designs/cluster-time.md).

**Test.** `TestWrongClocksExpireNoObjectEarly`, `TestWritesReadNoClocksWhileBackgroundSamples`.
