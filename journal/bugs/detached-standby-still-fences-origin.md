# A detached standby still took its origin out of service

Script `combinations/detached-standby-still-fences-origin`, from an independent test of fbce5825. The origin was handed over after `bucket detach` had succeeded on the standby.

**Cause.** That of [the aborted promotion](aborted-promotion-hands-over.md).

**Fix.** A detachment withdraws the promotion by the same function. `promote` and `--force` also read the role within their update of the record, instead of before it.

**Cost.** A detachment needs the origin if a commit may be in flight. If that is lost, `--force` comes first.

**Test.** `TestAcknowledgedWithdrawalPreventsHandover`, `TestWithdrawalDuringCommitFailsOrReportsPromotion`.
