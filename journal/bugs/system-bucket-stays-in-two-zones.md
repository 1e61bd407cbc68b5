# The system bucket stayed in two zones

Found by an independent model-run test of the operator's commands.

**How it showed.** After a zone had been dead and returned, `cluster rebalance` left three of the system bucket's five sources in one zone.

**Cause.** The plan left out the system bucket because of its size, and so also its zones.

**Fix.** The plan starts with the moves that spread the system bucket evenly over the zones. Its size still does not count.

**Cost.** None measured.

**Tests.** `TestRebalanceSpreadsTheSystemBucketOverTheZones`.
