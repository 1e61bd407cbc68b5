# A second standby took the origin once that was detached

Script `combinations/second-standby-takes-detached-origin`, from an independent test of fbce5825. Its promotion waited without limit after the origin had handed over to the first standby, and completed after `bucket detach`. Both standbys accepted writes.

**Cause.** Neither the command nor the worker tested the origin's role, and a detached origin looked like one that had never handed over.

**Fix.** `promote`, `--force` and the worker refuse an origin that has handed over to another bucket. That alone misses a standby that is cut off until the detachment. So the origin counts its detachments in `Site.DetachCount`, and a fence requires the count from the last `replicate --from`.

**Cost.** One field of the config, set from cluster version 5. A forced promotion waits up to 1 s longer for an origin that does not answer. Two forced promotions without an origin still both succeed: their clusters do not know each other.

**Test.** `TestSecondStandbyIsNotPromoted`, `TestPendingPromotionEndsOnceOtherStandbyHasTakenOver`.
