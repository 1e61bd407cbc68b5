# The death of one of three nodes at 65% load takes the goodput to zero

An independent test of fbce5825 found it. The script is `overload/node-death-collapses-survivors`.

**Kind:** outage.

**Trigger:** three nodes with one CPU each, on the tunnels of `benchmarks/run-tunneled` with 300 µs a packet. 4,000 phones and 5 app servers with default options, and no retries of their own, raise their load until the CPUs are 65% busy (about 700 operations a second). One node is killed, and the load stays constant. It needs root, `/dev/net/tun` and four otherwise idle CPUs.

**Expected:** the two others serve that load, as they do in the control. The script asks for half of it, from 10 to 25 s after the kill.

**Got:** no request succeeds for about 30 s, after which service returns by itself. Dials rise from 60 to 1,800 a second.

**Repeated:** 3 of 3; the control passed 1 of 1. At 55% load, the survivors served every request.

**Control:** the node is killed without load, and the load then rises to the same rate over 30 s. Two nodes serve all of it.

**Cause:** every phone that used the dead node dials at its next request, outside any budget (`internal/access/dispatch/dial_budget.go:35`). Those handshakes take the survivors' spare capacity. Answers are then late, so the other phones hedge and dial too, and [the same loop](goodput-collapses-above-capacity.md) sustains itself below the capacity.

**Fix:** a node whose network is congested drops most dials in the kernel, and lets handshakes have the capacity that requests leave. [The design](../designs/network-congestion.md) has the costs. With unchanged clients, 84 to 100% of the requests succeeded in the first 10 s, and 98 to 100% in the next 15 s, in three runs.

**Tests:** `TestDialShareFollowsTheCongestion` and `TestCongestionFiltersDialsUntilItEnds`.
