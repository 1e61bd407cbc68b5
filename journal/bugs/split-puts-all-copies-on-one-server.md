# `bucket split` put all copies of a partition on one server

Script: `maintenance/split-puts-all-copies-on-one-server`. An independent test of `fbce5825` found it.

**Cause.** A child may use no node of its parent, so a zone with one node is closed to it. Only automatic splits compared the result with the parent.

**Fix.** `placement.Spread` is the one measure of zones and hosts. `FindChildNodes` refuses a child with less than its parent, so every split does, and `bucket split` names the cause at once. `bucket move --to` refuses to put all copies on one server while another is available. `cluster status` counts the partitions below the possible spread, and is `degraded` if copies needlessly share a server. The extra witnesses of a node's checkpoints are on other hosts if there are two.

**Cost.** A requested split is refused where it used to give up a zone or a host.

**Not changed.** A repair still gives up a zone if no live node of it has room, and a forced recovery prefers nodes without an old copy even in a used zone. Both keep data that the alternative would risk, and the status shows the result.

Tests: `TestChildKeepsTheZonesAndHostsOfItsParent`, `TestMoveMayNotPutAllCopiesOnOneHost`, `TestStatusShowsCopiesThatNeedlesslyShareAServer`.
