# Two clocks that jumped ahead emptied buckets

**Found** by an independent test of fbce5825, with the script `suspected/two-fast-clocks-expire-all-objects`.

**Symptom.** Two of three clocks jumped 40 days ahead. The next sweep deleted every object under a rule of 30 days.

**Cause.** The sweep took the second latest clock for the time.

**Fix.** A sweep counts only the age that its node has measured on the monotonic clock.

**Cost.** See [the design](../designs/cluster-time.md).

**Test.** `TestWrongClocksExpireNoObjectEarly`, `TestStepsAndDowntimeAddNoAge`.
