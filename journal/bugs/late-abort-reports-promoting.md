# An abort after the commit did not report the promotion

Script `late-abort-reports-promoting`, from a review of the fix for [aborted promotions](aborted-promotion-hands-over.md). The worker's node was killed after the origin had committed. `promote --abort` then opened the standby, but exited 0 with the state `promoting` and without its warning.

**Cause.** A standby is described as `promoted` only once a worker has removed its record.

**Fix.** An abort that finds the handover committed returns the state `promoted`.

**Cost.** None.

**Test.** `TestAbortAfterCommitReturnsPromotedState`.
