# After two fast clocks, one fast clock dates all writes

**Open.** An independent test found it. [`clocks/corrected-majority-keeps-fast-dates`](../../test/knownissues/testdata/clocks/corrected-majority-keeps-fast-dates/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Promise.** versioning.md#restore: one wrong clock shifts the cluster's time by at most 100 ms.
**Trigger.** n1 is 10 minutes fast. n2 is too for 15 s, and is corrected 60 s before the writes.
**Result.** `restore --at NOW` exits 0 and gives 12 of 12 keys a delete marker (2 of 2; the versions remain). The control passes. fbce5825 deletes 5 of 12.
**Cause.** `clustertime/clock.go`, `resistStepBack`, keeps `datingOffset` without a time limit while the fastest clock confirms it.
By the code, that lasts until the last clock is corrected or the dating node restarts.
**Suggested fix (not tried).** Follow a median that returns to the offset from before the last forward step. Simply removing the rule lets two slow clocks expire objects early.
