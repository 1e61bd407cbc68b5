# Hedges on busy machines

**Problem.** On [270 servers](../measurements/time-table.md), requests beside a silent or killed server had 2 to 3 times the p99 of the others, and stalls of 1.1 s.

**The stalls are not the events'.** Every second around the events had a stall of 0.4 to 1.7 s, and the latencies of 729,000 sampled operations fall off smoothly, with no mode at a timeout.
The 15 servers with the least idle time had 51% steal, and 3.3% slow requests against about 0.5%. A partition with two copies left cannot avoid such a server, and every hedge adds to its queue.

**Method.** `TestReportBusyHostLatencies` simulates 24 one-core nodes at the main job's load and mix of clients. A message costs 165 µs at each end, and hosts stall the nodes with the
measured distribution of steal. An app server uses each node every 4 s, as in a cluster of 900. It has no packets, pacing, admission queue, dials between nodes or stalls of clients.
Its median and p99 were 9 / 22 and 121 / 223 ms, against the real 12.5 / 26 and 131 / 239. **Nothing below has run on real machines.**

```sh
go test ./internal/testing/simulation -run TestReportBusyHostLatencies -v -busy-seed 1
```

## The budget

A caller raises its hedge delay until only 2% of its requests are answered between one and four such delays, up to 120 ms. A silent or much slower server therefore spends nothing.
On quiet machines the delay stays low. Read / write p99 in ms, geometric means of seeds 1 to 4:

| variant | all requests, no fault | beside a silent node | its longest request | messages' share of a core |
|---|---|---|---|---|
| before | 121 / 223 | 366 / 1,057 | 1,780 | 52% |
| budget of clients and forwarders | 106 / 161 | 214 / 472 | 1,117 | 47% |
| budget of coordinators | 109 / 182 | 315 / 902 | 1,360 | 48% |
| **both** | 102 / 155 | 169 / 311 | 572 | 44% |
| both, at 4% | 103 / 156 | 185 / 377 | 698 | 45% |
| clients never hedge before 120 ms | 117 / 167 | 203 / 323 | 641 | 45% |

The read p99 beside the silent node was 270 to 642 ms by seed before, and 156 to 174 ms after.
A token bucket was not built: it would be empty when a node falls silent.

## Hints of steal

Load hints last 2 s, so a client of a large cluster rarely has one. Steal lasts for minutes. A node with 12% or more now reports it in every reply, and for 30 s a client or forwarder prefers
another source that it is connected to. With the budgets, a longer warm-up and `-busy-rate` 335 and 420, at which the nodes are about as busy as the real ones were before:

| rate | hints | all requests, no fault | beside a silent node | its longest request | failures |
|---|---|---|---|---|---|
| 335 | without | 112 / 160 | 187 / 344 | 669 | 0 |
| 335 | **with** | 97 / 146 | 159 / 231 | 402 | 0 |
| 420 | without | 135 / 218 | 356 / 825 | 1,324 | 36 |
| 420 | **with** | 115 / 178 | 192 / 300 | 604 | 0 |

An [earlier attempt](../measurements/tail-latency.md#what-did-not-pay) to route around stalls gained little on real machines with less steal. The hint is absent on such machines.

## Reports to a slow node

On 270 servers, each sent 6.5 reports a second that a peer was slow, all to the few saturated machines, which ignore them while they are loaded. A node now declines the reports that it does not need,
and their senders pause for about 6 s. With 100 reporters that is under a sixth of the reports. The gain in latency is unmeasured.

## What did not pay

| variant | all requests, no fault | beside a silent node |
|---|---|---|
| Clients prefer the third copy while a cell source is silent; without the budgets | 121 / 218 | 391 / 1,190 |
| A peer is slow from 2.5 times the median latency, not 4; with the budgets | 97 / 143 | 164 / 272 |
| The same with the hints of steal, at a rate of 335 | 97 / 134 | 177 / 271 |
| A cost of steal of up to 24 ms, not 14, at 335 | 98 / 143 | 158 / 220 |
| Coordinators avoid a cellmate with steal too; all know the true steal, at 335 | 101 / 161, against 97 / 142 | 150 / 216, against 147 / 226 |
| A hedge waits two more budget delays while its first node is needed for a quorum, at 420 | 115 / 175 | 201 / 282 |
| The budget's delay replaces a higher estimate | No run ended within 3 minutes, probably in a storm of hedges. | |

I expected the silent node's cellmates to saturate. They gained about 10 points of CPU time at most, and the slow partitions were those whose other copies had a high steal.
Cutovers and splits of empty buckets added little in three runs with both changes: their read p99 was 86 to 141 ms, against 81 to 128 ms before them. The policy splits the partitions of overloaded
servers, which may explain the real 428 ms. The simulation has no backfill.

**What remains.** A partition with two copies left waits for the slower one. When that was the node with 55% steal, the read p99 was 407 ms. Only a third copy would help.

The budget does not prevent [the collapse where packets are the bottleneck](../measurements/credits-and-rounds.md#where-packets-are-the-bottleneck). With 6,000 phones, three tunneled nodes on one core served
2,000 operations a second, and none after 2 s at 2,500 (one run). A phone has too few answers to raise its delay in time.
