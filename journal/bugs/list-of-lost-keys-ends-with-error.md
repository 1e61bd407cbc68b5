# The list of a forced promotion's lost keys ended with an error

Script `combinations/list-of-lost-keys-ends-with-error`, from an independent test of fbce5825. `watch --until-caught-up` printed every key and exited 1.

**Cause.** A partition of a handed-over bucket answers a complete round without changes with `WrongCluster`, which the watcher did not count as a catch-up.

**Fix.** It now does, and delivers a last batch before the error if it has not reported the catch-up yet. A standby ignores that batch, so the lag of one whose origin has been replaced keeps growing.

**Cost.** None.

**Test.** `TestWatchOfHandedOverOriginCatchesUp`.
