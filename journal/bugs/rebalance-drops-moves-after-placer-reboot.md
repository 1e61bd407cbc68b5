# A rebalance dropped its remaining moves when the placer rebooted, and reported success

Script: `maintenance/rebalance-drops-moves-after-placer-reboot`. Found by an independent model-run test of fbce5825.

**How it showed.** `cluster rebalance` exited 0, and half of the buckets still had two copies in one zone.

**Cause.** The next placer planned again at once, and so without the node that was down and its buckets. The command took the missing record for success. Aborted moves, impossible moves and a cancellation also ended in success.

**Fix.** The next placer plans once no node is down and no bucket is degraded, or after `dead_timeout`. From cluster version 5 on, the end of a rebalance stores a result before it deletes the record. The command fails if that result names a cancellation, skipped moves, or partitions that the second plan left out.

Storing the plan would need a record of unbounded size. A dry run after the end would fail whenever the request rates have changed.

**Cost.** One directory write for each rebalance. After a takeover, an unrelated outage delays the rest by up to `dead_timeout`, and an unrelated drain makes the command report an incomplete rebalance.

**Tests.** `internal/control/placer/rebalance_lifetime_test.go`, `TestWaitForRebalanceReportsOnlyItsOwnFailure`.
