# `TestWeeklyMove` depended on the host's free disk space

Found by CI on a busy machine.

**How it showed.** After the rebalance, one node was 13% from the mean. The test allows 10%.

**Cause.** A rebalance weights nodes by capacity, and the test expects equal shares. Its nodes share one disk, whose free space other programs changed between their measurements.
With a tenth of the disk allocated and freed in a loop, 3 of 4 runs failed, two with the same figure.

**Fix.** The nodes of the rebalance tests have a fixed `disk_capacity`. The assertions are unchanged, and 4 of 4 such runs passed.
