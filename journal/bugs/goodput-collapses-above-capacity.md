# goodput falls to zero just above the capacity, where packets are expensive

An independent test of fbce5825 found it. The script is `overload/goodput-collapses-above-capacity`.

**Kind:** outage.

**Trigger:** the set-up of `benchmarks/run-tunneled`: three nodes share one CPU, and each packet costs it 100 µs. 2,000 phones and 5 app servers with default options, and no retries of their own, send 94% reads and 6% puts of 6.7 KB. The load rises by 15% every 3 s until the goodput is below 90% of it. The best step is the *capacity*. The load then stays at 1.3 times the capacity for 20 s. It needs root, `/dev/net/tun` and three CPUs.

**Expected:** a goodput of at least 40% of the capacity in every 5 s.

**Got:** a capacity of 800 to 1,000 operations a second, and then a goodput of 0, for up to the whole 20 s. Packets rise from 2,700 to 9,000 a second, with 700 dials and 2,000 retransmissions a second. After the load has fallen to 30% of the capacity, the goodput can stay at 0 for another 9 s.

**Repeated:** 3 of 3; the control passed 1 of 1, and `servers` 2 of 2.

**Control:** at 0.6 times the capacity, every request succeeds. With the argument `servers`, the five app servers alone overload the same tunnels by the same factor, and keep 84 to 94% of their capacity. So the tunnels permit a pass.

**Cause:** as in `journal/measurements/credits-and-rounds.md`. The backlog forms in the network, before admission sees a queue. A phone whose answer is late hedges and dials (`internal/access/dispatch/dial_budget.go:29`), and a handshake costs several requests' packets. The accept filter (`internal/transport/rpc/accept_pacer.go:36`) acts only after a packet has been paid for. Once the backlog exceeds TCP's retransmission timeout and then the request timeout, no packet is useful.

**Fix:** a saturated node measures the transit delay that its clients and peers share. Above 30 ms it filters dials and throttles connections, and above 60 ms it refuses requests. [The design](../designs/network-congestion.md) has the alternatives and the costs. With unchanged clients, the script kept 100, 107 and 69% of the capacity.

**Tests:** `congestion_test.go` in `internal/flow/overload` and `internal/serving/admission`, `TestDialShareFollowsTheCongestion` and `TestCongestionFiltersDialsUntilItEnds`.
