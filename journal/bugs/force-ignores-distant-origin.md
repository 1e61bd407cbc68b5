# A second standby was forced although its origin answered

Script `force-ignores-distant-origin`, from a review of the fix for [second standbys](second-standby-takes-detached-origin.md). With a round trip of 250 ms to an origin that had handed over, `promote --force` opened a second standby. Both accepted writes.

**Cause.** The check of the origin had a timeout of 1 s, and a command on a new connection takes several round trips.

**Fix.** The check has the 5 s of every other step of a handover. If it fails, the command leaves the fence to the worker.

**Cost.** None for a silent origin, which delays the command by 5 s instead of 6.

**Test.** `TestForcedPromotionWaitsForSlowAnswerOfOrigin`.
