# A sweep is still skipped if its source crashes after the peers' poll

**Open.** An independent test found it. [`clocks/sweep-skipped-after-owner-crash`](../../test/knownissues/testdata/clocks/sweep-skipped-after-owner-crash/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Promise.** lifecycle.md#rules: a partition is swept about a minute after its settings change, also while a source is down.
**Trigger.** Rules are set. n3 is killed after n1 and n2 have polled, and before its own poll. By the code, a crash during a sweep does the same.
**Result.** 7 and 3 of 15 buckets are not swept 70 s after the crash (2 of 2). The control, in which n3 is killed before all polls, passes.
**Cause.** `expiry/sweeper.go`, `sweepDuePartitions`, records a turn as finished if its owner answered one probe. The next turn is up to 8 hours later.
**Suggested fix (not tried).** Record only own sweeps. That costs a probe per peer and minute, and extra sweeps at each restart.
