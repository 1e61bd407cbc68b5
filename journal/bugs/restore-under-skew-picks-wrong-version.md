# With one wrong clock, a restore deleted keys or kept the overwrite

**Found** by an independent test of fbce5825, with the script `suspected/restore-under-skew-picks-wrong-version`.

**Symptom.** With a clock that was 60 s off, `restore --at` exited 0 and chose the wrong version of each key that its node had written.

**Cause.** A version had the date of its coordinator's wall clock.

**Fix.** Every write is dated by the cluster's time, in both directions. Versions that an earlier release has dated keep their dates.

**Cost.** See [the design](../designs/cluster-time.md).

**Test.** `TestOneWrongClockDoesNotChangeRestore`, `TestOneWrongClockChangesNoDate`.
